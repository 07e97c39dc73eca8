"""Reads and ignores the table in which earlier releases kept the days of other sites' erasures."""

from typing import Any

from farspan.sitelog.host import Host


def ignore_erasure_days(host: Host) -> None:
    host.log.table("erasure_days", Any, Any, None, lambda *_: None)
