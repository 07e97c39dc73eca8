"""Runs the `farspan` command against a simulated federation, as its users do."""

import json
import subprocess
import sys

FARSPAN = [sys.executable, "-m", "farspan.cli"]
TIMEOUT_S = 300


class Terminal:
    """Someone with one role at one site."""

    def __init__(self, federation, site, role):
        self._profile = federation.profile(site, role)

    def __call__(self, *words, code=0):
        """What the command prints, which is an error's description unless `code` is 0."""
        line = [*FARSPAN, *map(str, words), "--profile", str(self._profile), "--json"]
        done = subprocess.run(line, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert done.returncode == code, f"{words}: {done.stderr}"
        return json.loads(done.stdout)
