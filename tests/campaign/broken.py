"""Shows that each validator catches a broken build: python -m tests.campaign.broken [NAME ...].

Each build is a copy of the source with one plausible mistake, and gets an ordinary campaign.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import farspan

SOURCE = Path(farspan.__file__).parent


class Mistake(NamedTuple):
    validator: str
    file: str
    right: str
    wrong: str
    policy: str = "open"


MISTAKES = {
    "shards-ignore-the-cutoff": Mistake(
        "saved",
        "rows/service.py",
        "self._shards.shard(cut, index, count)",
        "self._shards.shard(replace(cut, cutoff_us=cut.cutoff_us + 10**6), index, count)",
    ),
    "rounds-end-too-soon": Mistake(
        "accurate",
        "algorithm/coordinator.py",
        "    return not unmet\n",
        "    return True\n",
    ),
    "a-restored-site-goes-unnoticed": Mistake(
        "losses_are_declared",
        "jobs/history.py",
        "remembered.epoch < self.offered.epoch",
        "remembered.epoch <= self.offered.epoch",
    ),
    "publishes-before-the-commit": Mistake(
        "whole",
        "jobs/participant.py",
        "blocks, site.state.void_numbers(definition.model))\n",
        "blocks, site.state.void_numbers(definition.model))\n"
        "        await site.versions.publish(order.model.name, definition.version)\n",
    ),
    "shards-follow-the-stored-size": Mistake(
        "resumed",
        "algorithm/snapshot.py",
        "tiles = shards(count).tiles",
        "tiles = shards(count := guess << (self._source.size_bound[0] > facts[0])).tiles",
    ),
    "a-late-site-brings-no-rows": Mistake(
        "complete",
        "jobs/transitions.py",
        "min(command.cutoff_us or entry.time_us, entry.time_us)",
        "1 if command.age_us > 10**6 else entry.time_us",
    ),
    "the-home-always-grants-bytes": Mistake(
        "contained",
        "jobs/byte_cap.py",
        "return cap_bytes - sites * (RESERVE_BYTES + LAST_WORD_BYTES)",
        "return 10 * cap_bytes",
    ),
    "latest-needs-no-leader": Mistake(
        "latest_never_goes_back",
        "versions/reads.py",
        "if not (known and known.published):",
        "if number is not None and not (known and known.published):",
    ),
    "a-retry-loads-again": Mistake(
        "retries_act_once",
        "rows/state.py",
        "receipt = self.receipts.get(batch_id)",
        "receipt = None",
    ),
    "cancelling-always-succeeds": Mistake(
        "jobs_end_once", "jobs/service.py", "if outcome and outcome.committed:", "if False:"
    ),
    "catching-up-is-bad-input": Mistake(
        "errors_are_explicit",
        "node/credentials.py",
        "raise Unavailable(log.trouble()",
        "raise BadInput(log.trouble()",
    ),
    "lost-copies-stay-lost": Mistake(
        "heals",
        "rows/service.py",
        'host.log.while_leader("rows.repair", Repairer(store, timing).run)',
        "pass",
    ),
    "the-home-dates-a-job": Mistake(
        "windows_are_whole",
        "jobs/calendar.py",
        "return most_us if behind else min(logged_us, most_us)",
        "return logged_us",
    ),
    "a-correction-goes-unseen": Mistake(
        "reruns_are_right",
        "jobs/renewal.py",
        "return lost or cut is None or await site.rows.differs_from(cut)",
        "return lost or cut is None",
    ),
    "a-rollback-stays-at-its-site": Mistake(
        "rollbacks_reach_every_site", "jobs/service.py", "        Choices(site)\n", ""
    ),
    "a-lost-site-forgets-its-exposure": Mistake(
        "exposure_is_kept",
        "jobs/catch_up.py",
        "bool(site.state.history.open_loss()))",
        "False)",
        "private",
    ),
}


def build(mistake: Mistake, folder: Path) -> None:
    """Copy the package into `folder`, with its compiled kernels, and make the mistake there."""
    path = shutil.copytree(SOURCE, folder / SOURCE.name) / mistake.file
    text = path.read_text()
    if text.count(mistake.right) != 1:
        raise ValueError(f"{mistake.file} no longer has {mistake.right!r} exactly once")
    path.write_text(text.replace(mistake.right, mistake.wrong))


def caught(name: str, faults: int, seed: int) -> bool:
    mistake = MISTAKES[name]
    with tempfile.TemporaryDirectory(prefix="farspan-broken-") as folder:
        build(mistake, Path(folder))
        options = ["--faults", str(faults), "--seed", str(seed), "--folder", f"{folder}/record"]
        options += ["--policy", mistake.policy]
        done = subprocess.run(
            [sys.executable, "-m", "tests.campaign", *options],
            env=os.environ | {"PYTHONPATH": folder},
            capture_output=True,
            text=True,
        )
    findings = dict(re.findall(r"^(\w+): BROKEN .*\n +(.*)", done.stdout, re.MULTILINE))
    if mistake.validator in findings:
        print(f"{name}: caught by {', '.join(findings)}\n    {findings[mistake.validator][:200]}")
    else:
        print(f"{name}: MISSED by {mistake.validator}\n{done.stdout}{done.stderr}")
    sys.stdout.flush()
    return mistake.validator in findings


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.campaign.broken", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(MISTAKES))
    parser.add_argument("--faults", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--at-once", type=int, default=2)
    options = parser.parse_args()
    names = options.names or list(MISTAKES)
    with ThreadPoolExecutor(options.at_once) as pool:
        return int(
            not all(list(pool.map(lambda n: caught(n, options.faults, options.seed), names)))
        )


if __name__ == "__main__":
    sys.exit(main())
