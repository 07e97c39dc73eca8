"""Prints what each second of a job waited for, at each site.

    python benchmarks/critical_path.py [--least 0.05] [--site NAME] MANIFEST.json ...

A manifest is that of `farspan fit`, or a version's as one site keeps it.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

GROUPS = (
    "computing", "disk", "site network", "event loop", "link bytes", "round trips", "other site",
    "replay", "unexplained",
)  # fmt: skip


def show(site, phases, job_seconds=None, least_s=0.05):
    """`phases` is a site's timeline, as plain dictionaries."""
    print(f"{site:12}{'wall':>7}", *(f"{group:>12}" for group in GROUPS))
    whole = Counter()
    for phase in phases:
        whole.update(phase["critical_path_s"])
        show_line(phase["name"], phase["wall_s"], phase["critical_path_s"])
    wall_s = sum(phase["wall_s"] for phase in phases)
    show_line("all", wall_s, whole)
    if job_seconds is not None:
        print(f"  submission, plan and commit: {job_seconds - wall_s:.2f}")
    details = (f"{kind} {s:.2f}" for kind, s in whole.most_common() if ":" in kind and s > least_s)
    print("  " + "; ".join(details))


def show_line(name, wall_s, seconds):
    groups = Counter()
    for kind, spent_s in seconds.items():
        groups[kind.partition(":")[0]] += spent_s
    print(f"{name:12}{wall_s:7.2f}", *(f"{groups[group]:12.2f}" for group in GROUPS))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("manifests", nargs="+", type=Path)
    parser.add_argument("--least", type=float, default=0.05, help="seconds that a detail must have")
    parser.add_argument("--site", help="show only this one")
    options = parser.parse_args()
    for path in options.manifests:
        manifest = json.loads(path.read_text())
        for site, phases in manifest["timeline"].items():
            if options.site in (None, site):
                show(site, phases, manifest.get("seconds"), options.least)


if __name__ == "__main__":
    main()
