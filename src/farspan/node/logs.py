"""Logs as one JSON object a line, on standard error."""

import datetime
import logging
import os

import msgspec

LEVEL_VARIABLE = "FARSPAN_LOG_LEVEL"
_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Whatever a call passes as ``extra`` becomes fields of its line."""

    def __init__(self, site: str, node: str) -> None:
        super().__init__()
        self._origin = {"site": site, "node": node}

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        line: dict[str, object] = {
            "time": time.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._origin,
            "logger": record.name,
            "message": record.getMessage().encode(errors="backslashreplace").decode(),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            line["error"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line, enc_hook=str).decode()


def configure(site: str, node: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(site, node))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("farspan").setLevel(os.environ.get(LEVEL_VARIABLE, "info").upper())
    logging.captureWarnings(True)
