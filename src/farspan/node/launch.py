"""Starting a node in a fresh interpreter, where it can pin its arithmetic before numpy loads."""

import os
import sys
from pathlib import Path
from typing import NoReturn


def become_node(config: Path, site: str, node: str, zone: str | None) -> NoReturn:
    """Replace this process with the node, keeping its process id."""
    command = [sys.executable, "-P", "-m", "farspan.node", str(config.absolute()), site, node]
    os.execv(sys.executable, command if zone is None else [*command, f"--zone={zone}"])
