"""Backs a site up, and restores it. The nodes read and write the store themselves."""

import os
import re
import secrets
from collections.abc import Callable
from pathlib import Path
from urllib.parse import parse_qsl, unquote

from farspan.backup.api import (
    S3,
    Backup,
    BackupRequest,
    Location,
    Progress,
    Reached,
    Report,
    RestoreRequest,
)
from farspan.client.connection import Connection, url
from farspan.errors import BadInput

LIST_TIMEOUT_S = 300.0

_URL = re.compile(
    r"(?P<scheme>[A-Za-z][A-Za-z0-9+]*)://(?:(?P<access_key>[^/@:]*):(?P<secret_key>[^@]*)@)?"
    r"(?P<path>[^?]*)(?:\?(?P<query>.*))?",
    re.DOTALL,
)
_URL_SETTINGS = "region", "endpoint_override", "scheme"

Place = str | os.PathLike[str]
OnProgress = Callable[[Progress], None]


def locate(place: Place) -> Location:
    """A folder, or an S3 URL with pyarrow's settings. The `AWS_` variables supply the rest."""
    text = os.fspath(place)
    if not text:
        raise BadInput("the folder or URL of the backups is empty")
    if not (found := _URL.fullmatch(text)):
        return Location(path=str(Path(text).absolute()))
    if found["scheme"] == "file":
        return Location(path=unquote(found["path"]))
    if found["scheme"] != "s3" or not found["path"].partition("/")[0]:
        raise BadInput("backups go to a folder, or to s3://BUCKET or s3://BUCKET/PREFIX")
    settings = dict(parse_qsl(found["query"] or ""))
    if unknown := sorted(settings.keys() - set(_URL_SETTINGS)):
        raise BadInput(f"the URL has {unknown[0]}; it may set {', '.join(_URL_SETTINGS)}")
    defaults = {
        "region": _variable("REGION", "DEFAULT_REGION"),
        "endpoint_override": _variable("ENDPOINT_URL_S3", "ENDPOINT_URL"),
    }
    if found["access_key"] is None:
        defaults["access_key"] = _variable("ACCESS_KEY_ID")
        defaults["secret_key"] = _variable("SECRET_ACCESS_KEY")
        defaults["session_token"] = _variable("SESSION_TOKEN")
    else:
        settings |= {name: unquote(found[name]) for name in ("access_key", "secret_key")}
    return Location(path=found["path"].rstrip("/"), s3=S3(**defaults | settings))


def _variable(*names: str) -> str | None:
    return next(filter(None, (os.environ.get(f"AWS_{name}") for name in names)), None)


class BackupsClient:
    """Every method needs the admin role. A folder must be shared by all nodes, at the same path."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def back_up(
        self,
        place: Place,
        *,
        keep_days: float | None = None,
        verify: bool = False,
        on_progress: OnProgress | None = None,
    ) -> Report:
        """Store all that the site has acknowledged, uploading only the files that are new.

        `keep_days` then prunes older backups. `verify` also reads back the files that are already
        stored, and replaces damaged ones.
        """
        request = BackupRequest(location=locate(place), keep_days=keep_days, verify=verify)
        return self._follow("backups", request, on_progress)

    def restore(
        self,
        place: Place,
        *,
        backup: str | None = None,
        key_file: str | Path | None = None,
        trusted: bool = False,
        on_progress: OnProgress | None = None,
    ) -> Report:
        """Fill empty nodes from a backup, by default the newest.

        `key_file` is the key of the authority or of a node, as it was at the backup. It is needed
        only if no node has one of those, and it stays on this machine. `trusted` also accepts a
        backup that the site has not signed, such as one of release 0.7.0 or earlier.
        """
        opened, public = self._open_with(Path(key_file), place, backup) if key_file else ({}, b"")
        request = RestoreRequest(
            location=locate(place), backup=backup, keys=opened, public_key=public, trusted=trusted
        )
        return self._follow("restores", request, on_progress)

    def restore_in_place(self) -> dict[str, Reached]:
        """Declare that the nodes have started from earlier copies of their data folders."""
        return self._connection.call("POST", url("restores"), dict[str, Reached])

    def stored(self, place: Place) -> list[Backup]:
        """This site's finished backups, oldest first."""
        return self._connection.call(
            "POST", url("backups"), list[Backup], json=locate(place), timeout_s=LIST_TIMEOUT_S
        )

    def _open_with(
        self, key_file: Path, place: Place, name: str | None
    ) -> tuple[dict[str, bytes], bytes]:
        """The keys of the backups that it opens, and its own public key."""
        from farspan.transport import keys

        private, backups = keys.load_private(key_file), self.stored(place)
        opened = {b.name: key for b in backups if (key := keys.open_slot(b.slots, private))}
        wanted = next((b for b in reversed(backups) if name in (None, b.name)), None)
        if wanted and not wanted.trouble and wanted.name not in opened:
            raise BadInput(f"{key_file} is the wrong key for {wanted.describe_keys()}")
        return opened, keys.public_bytes(private.public_key())

    def _follow(self, kind: str, request: object, on_progress: OnProgress | None) -> Report:
        """Each request returns within seconds. Repeating it also moves the work to a new leader."""
        path = url(kind, secrets.token_hex(8))
        while True:
            progress = self._connection.call("PUT", path, Progress, json=request)
            if progress.failure:
                raise progress.failure.rebuild()
            if progress.report:
                return progress.report
            if on_progress:
                on_progress(progress)
