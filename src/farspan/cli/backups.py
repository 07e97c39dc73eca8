"""The commands that back a site up and restore it, and that move a node's data folder."""

from pathlib import Path
from typing import Annotated

from msgspec.structs import astuple
from typer import Argument, Option, Typer

from farspan.backup.api import Backup, Progress, Reached, Report
from farspan.cli.common import (
    ConfigArgument,
    JsonOption,
    ProfileOption,
    connect,
    note,
    show,
    table,
)
from farspan.cli.deploy import node_app, site_app
from farspan.cli.progress import Steps
from farspan.client.backups import BackupsClient, OnProgress
from farspan.config import load_node
from farspan.errors import BadInput
from farspan.jobs.api import iso_time
from farspan.units import describe_bytes, describe_count

app = Typer()

SHOWN_LOADS = 5  # of each dataset
URL_HELP = "A folder that all nodes share, or s3://BUCKET/PREFIX."
Url = Annotated[str, Argument(help=URL_HELP)]

NEXT_STEPS = """\
Repeat the later loads (with --replay), erasures, readmissions and quarantines, in their old order.
Then run `farspan site resume --reloaded`, or `--accept-loss` to go on without the loads."""


@site_app.command()
def backup(
    url: Url,
    keep_days: Annotated[
        float | None, Option(min=0, help="Delete backups older than this. Default: keep all.")
    ] = None,
    verify: Annotated[
        bool, Option("--verify", help="Read back what is stored, and replace damaged files.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Make an encrypted backup of this running site. Only new files are uploaded."""
    with Steps(quiet=as_json) as steps:
        client = BackupsClient(connect(profile))
        report = client.back_up(url, keep_days=keep_days, verify=verify, on_progress=_shown(steps))
    made = report.backup
    lines = [
        f"backup {made.name} of site {made.site} has {_amount(made.files, made.size_bytes)}",
        f"uploaded {_amount(report.moved_files, report.moved_bytes)}",
        *([f"pruned {', '.join(report.pruned)}"] if report.pruned else []),
        f"Keep a copy of keys/{made.site}/ elsewhere: only those keys open the backup.",
    ]
    _show_report(report, as_json, lines)


@site_app.command("backups")
def list_backups(url: Url, profile: ProfileOption = None, as_json: JsonOption = False) -> None:
    """List this site's finished backups, oldest first."""
    backups = BackupsClient(connect(profile)).stored(url)
    text = table(["backup", "time", "release", "size", "note"], list(map(_row, backups)))
    show(backups, as_json, text if backups else "there is no backup of this site")


@site_app.command()
def restore(
    url: Annotated[str | None, Argument(help=URL_HELP)] = None,
    name: Annotated[
        str | None, Option("--backup", help="One that `site backups` lists. Default: the newest.")
    ] = None,
    key: Annotated[
        Path | None, Option(help="The authority's key file, if the nodes' keys have changed.")
    ] = None,
    trusted: Annotated[
        bool, Option("--trusted", help="Accept an unsigned backup, as of release 0.7.0 or earlier.")
    ] = False,
    in_place: Annotated[
        bool, Option("--in-place", help="Declare that the nodes were restored from snapshots.")
    ] = False,
    profile: ProfileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Fill this site's empty nodes from a backup. If it is interrupted, run it again."""
    if in_place == (url is not None) or (in_place and (name or key or trusted)):
        raise BadInput("give either the URL of the backups, or --in-place alone")
    connection = connect(profile)
    client = BackupsClient(connection)
    if url is None:
        datasets = client.restore_in_place()
        lines = [f"site {connection.site} is restored in place", *_next_steps(datasets)]
        show(datasets, as_json, "\n".join(lines))
        return
    with Steps(quiet=as_json) as steps:
        report = client.restore(
            url, backup=name, key_file=key, trusted=trusted, on_progress=_shown(steps)
        )
    used = report.backup
    first = f"restored site {used.site} from backup {used.name}, of {iso_time(used.time_us)}"
    _show_report(report, as_json, [first, *_next_steps(report.datasets)])


@node_app.command()
def adopt(config: ConfigArgument, site: str, node: str) -> None:
    """Declare that a stopped node's data folder was moved.

    Otherwise the site may mistake the copy for a restore from an old snapshot.
    """
    from farspan.jobs import restores
    from farspan.node import folder
    from farspan.sitelog.store import log_path

    own = load_node(config, site, node)
    if not log_path(own.data_dir).exists():
        raise BadInput(f"{own.data_dir} has no site log; move the node's folder there first")
    with folder.claimed(own):
        restores.adopt(own.data_dir)
    note(f"node {node} will take {own.data_dir} as its own, and check its files when it starts")


def _next_steps(datasets: dict[str, Reached]) -> list[str]:
    """The operator goes by these ids, and so by no clock."""
    lines = []
    for name, (loads, batch, bar) in ((name, astuple(each)) for name, each in datasets.items()):
        last = f", ending with {', '.join(loads[-SHOWN_LOADS:])}" if loads else ""
        lines.append(f"dataset {name} has {describe_count(len(loads), 'load')}{last}")
        lines += [f"  its last batch from a program is {batch}"] * bool(batch)
        lines += [f"  its last erasure or readmission is {bar}"] * bool(bar)
    return [*lines, NEXT_STEPS]


def _shown(steps: Steps) -> OnProgress:
    def show_progress(progress: Progress) -> None:
        done, total = progress.done_files, progress.total_files
        share = done / total if total else 0.0
        steps.show(progress.phase, share, f"{share:.0%} of {total} files" if done < total else "")

    return show_progress


def _show_report(report: Report, as_json: bool, lines: list[str]) -> None:
    for text in report.notes:
        note(text)
    show(report, as_json, "\n".join(lines))


def _row(backup: Backup) -> list[object]:
    remark = backup.trouble or ("the site had an unsettled loss" if backup.unsettled else "")
    size = describe_bytes(backup.size_bytes)
    return [backup.name, iso_time(backup.time_us), backup.release, size, remark]


def _amount(files: int, size_bytes: int) -> str:
    return f"{describe_bytes(size_bytes)} in {describe_count(files, 'file')}"
