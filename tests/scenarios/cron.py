"""Runs the manual's cron line as cron would, at each site of a simulated federation."""

import json
import os
import re
import subprocess
import sys
import zlib
from pathlib import Path

from tests.engine.harness import tastes
from tests.scenarios.commands import TIMEOUT_S

MANUAL = Path(__file__).parents[2] / "docs" / "deployment.md"
ITEMS, USERS = 300, 150
QUICK_LOOKS = f"""#!{sys.executable}
import runpy
from farspan.cli import nightly
nightly.LOOK_S = 0.5
if __name__ == "__main__":
    runpy.run_module("farspan.cli", run_name="__main__")
"""
SCHEDULE, LINE = re.search(
    r"^((?:[\d*]+ ){5})(.*farspan nightly .*)$", MANUAL.read_text().replace(r"\%", "%"), re.M
).groups()


def write_date(folder, now="$NOW"):
    """A `date` for which it is that time."""
    (date := folder / "date").write_text(
        '#!/bin/sh\n[ "$1" = -u ] && export TZ=UTC && shift\n'
        '[ "$1" = -d ] && relative=$2 && shift 2\n'
        f'exec /bin/date -d "{now} $relative" "$@"\n'
    )
    date.chmod(0o755)


class Cron:
    """Each site's export and scheduler. Every night brings new users."""

    def __init__(self, federation, folder):
        self.federation, self.folder = federation, folder
        self.rows = {site: {} for site in federation.sites}  # by night
        (folder / "bin").mkdir()
        write_date(folder / "bin")
        (command := folder / "bin" / "farspan").write_text(QUICK_LOOKS)
        command.chmod(0o755)
        for site in federation.sites:
            (folder / site).mkdir()
            authority = federation.layout.authority(site)
            authority.issue_profile(folder / f"{site}.toml", "nightly", ["loader", "submitter"])

    def export(self, site, night):
        rows = tastes(USERS, ITEMS, groups=6, seed=zlib.crc32(f"{site} {night}".encode()))
        self.rows[site][night], entries = rows, rows.tocoo()
        lines = zip(entries.row, entries.col, entries.data, strict=True)
        text = "".join(f"{site}-{night}-{user},song{item},{n:g}\n" for user, item, n in lines)
        (draft := self.folder / f"{site}-{night}").mkdir()
        (draft / "part.csv").write_text("user,item,count\n" + text)
        draft.rename(self.folder / site / night)

    def start(self, site, night, options="", model="tastes"):
        """At 02:00 UTC on the next day. Of an option that is given twice, the last counts."""
        line = LINE.replace("/data/clicks", str(self.folder / site)).replace(" tastes", f" {model}")
        folders = self.folder / "bin", os.environ["PATH"]
        environment = os.environ | {
            "PATH": ":".join(map(str, folders)),
            "FARSPAN_PROFILE": str(self.folder / f"{site}.toml"),
            "NOW": f"{night} 02:00Z tomorrow",
        }
        line = f"{line.replace('farspan nightly', 'exec farspan nightly')} --json {options}"
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(line, shell=True, env=environment, **pipes)

    def run(self, site, night, options="", model="tastes", code=0):
        found, printed, said = finish(self.start(site, night, options, model))
        assert found == code, said
        return json.loads(printed)


def finish(command):
    """Its exit code, what it printed, and what it said."""
    try:
        printed, said = command.communicate(timeout=TIMEOUT_S)
    finally:
        command.kill()
    return command.returncode, printed, said
