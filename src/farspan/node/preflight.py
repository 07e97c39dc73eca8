"""Checks a machine before its node starts: keys, disk, memory, ports, and every other node."""

import email.utils
import errno
import http.client
import os
import shutil
import socket
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from typing import Literal

from msgspec import Struct

from farspan.config import NodeConfig, machine_memory_bytes, split_address, usable_cores
from farspan.disk import missing_second_disk, write_durably
from farspan.errors import FarspanError, Unavailable
from farspan.node.folder import check_label
from farspan.node.status_problems import CERTIFICATE_NOTICE_DAYS, DAY_S, LOW_DISK_BYTES
from farspan.transport.identity import IS_REVOKED, ROTATE_ADVICE, Identity
from farspan.transport.sockets import CONNECT_TIMEOUT_S, has_bbr, listen
from farspan.units import describe_count

SLOW_SYNC_S = 0.1
CLOCK_WARNING_S = 3.0
PROBE_THREADS = 32

Verdict = Literal["ok", "warning", "failed"]
Finding = tuple[Verdict, str]


class Check(Struct, frozen=True):
    subject: str
    verdict: Verdict
    detail: str


def preflight(config: NodeConfig) -> list[Check]:
    """A node that is not running yet is a warning, since some node has to start first."""
    checks = [
        _run("keys", partial(_keys, config)),
        _run("disk", partial(_disk, config)),
        _run("machine", partial(_machine, config)),
        _run("port", partial(_port, config)),
        _run("links", _links),
    ]
    if config.health_listen:
        checks.insert(-1, _run("health port", partial(_health_port, config, config.health_listen)))
    if checks[0].verdict == "failed":
        return checks
    identity = Identity(config)
    probes = {
        f"{site}/{node}": partial(_reach, identity, site, node, address)
        for site, nodes in {config.site: config.nodes, **config.peers}.items()
        for node, address in nodes.items()
        if (site, node) != (config.site, config.node)
    }
    checks.insert(1, _run("authorities", partial(_authorities, identity)))
    with ThreadPoolExecutor(PROBE_THREADS) as threads:
        return checks + list(threads.map(_run, probes, probes.values()))


def _run(subject: str, check: Callable[[], Finding]) -> Check:
    try:
        return Check(subject, *check())
    except (FarspanError, OSError) as error:
        return Check(subject, "failed", str(error))


def _keys(config: NodeConfig) -> Finding:
    days = (Identity(config).me.expires_s - time.time()) / DAY_S
    renew = f"`farspan credentials renew CONFIG {config.site} {config.node}` makes a new one"
    if _others_can_read(config.key_file.stat()):
        return "warning", f"other users can read {config.key_file}; set its mode to 600"
    if days < CERTIFICATE_NOTICE_DAYS:
        return "warning", f"the certificate or its authority expires in {days:.0f} days; {renew}"
    return "ok", f"valid for {days:.0f} days; trusts {', '.join(config.sites)}"


def _others_can_read(key: os.stat_result) -> bool:
    """Kubernetes leaves a secret to root, and lets the node read it through its group."""
    through_group = key.st_uid == 0 and os.geteuid() != 0
    return bool(key.st_mode & (0o037 if through_group else 0o077))


def _authorities(identity: Identity) -> Finding:
    expires, site = min(
        (max(authority.not_valid_after_utc for authority in trusted), site)
        for site, trusted in identity.authorities.items()
    )
    days = (expires.timestamp() - time.time()) / DAY_S
    if days >= CERTIFICATE_NOTICE_DAYS:
        return "ok", f"all are valid until {expires:%Y-%m-%d}"
    tense = "expired" if days < 0 else "expires"
    return "failed" if days < 0 else "warning", (
        f"the authority of site {site} {tense} on {expires:%Y-%m-%d}; {ROTATE_ADVICE}"
    )


def _disk(config: NodeConfig) -> Finding:
    check_label(config)
    if cause := missing_second_disk(config.data_dir):
        return "failed", cause
    probe = config.data_dir / "preflight"
    started_s = time.monotonic()
    write_durably(probe, bytes(4096))
    sync_s = time.monotonic() - started_s
    probe.unlink()
    free_bytes = shutil.disk_usage(config.data_dir).free
    verdict: Verdict = "warning" if sync_s > SLOW_SYNC_S or free_bytes < LOW_DISK_BYTES else "ok"
    return verdict, (
        f"{config.data_dir} has {free_bytes / 1e9:.1f} GB free; "
        f"a durable write took {sync_s * 1000:.0f} ms"
    )


def _machine(config: NodeConfig) -> Finding:
    detail = (
        f"{describe_count(config.threads, 'thread')} on {usable_cores()} cores; a budget of "
        f"{config.memory_bytes / 1e9:.1f} GB out of {machine_memory_bytes() / 1e9:.1f} GB"
    )
    if config.memory_bytes > machine_memory_bytes():
        return "failed", detail
    if config.failpoints:
        return "warning", f"{detail}; fail points are on, which is for tests only"
    return "warning" if config.threads > usable_cores() else "ok", detail


def _is_free(address: str) -> bool:
    try:
        listen(address).close()
    except Unavailable as error:
        if getattr(error.__cause__, "errno", None) != errno.EADDRINUSE:
            raise
        return False
    return True


def _port(config: NodeConfig) -> Finding:
    if _is_free(config.listen):
        return "ok", f"{config.listen} is free"
    verdict, words = _reach(Identity(config), config.site, config.node, config.address)
    if verdict == "failed" and IS_REVOKED not in words:
        return "failed", f"another program listens on {config.listen}"
    return "ok", f"this node is already serving on {config.listen}"


def _health_port(config: NodeConfig, address: str) -> Finding:
    """Its answers do not say whose they are, so they count only while the main port is taken."""
    serving = not _is_free(config.listen)
    if _is_free(address):
        if serving:
            return "warning", f"nothing listens on {address}; restart the node to open it"
        return "ok", f"{address} is free"
    if not serving or _probe(address, "/livez") != http.client.OK:
        return "failed", f"another program listens on {address}"
    if _probe(address, "/readyz") != http.client.OK:
        return "warning", f"{address} answers: live, but not ready; see `farspan node health`"
    return "ok", f"{address} answers: live and ready"


def _probe(address: str, path: str) -> int | None:
    """The answer's status, if there is one."""
    link = http.client.HTTPConnection(*split_address(address), timeout=CONNECT_TIMEOUT_S)
    with closing(link), suppress(OSError, http.client.HTTPException):
        link.request("GET", path)
        return link.getresponse().status
    return None


def _links() -> Finding:
    if has_bbr():
        return "ok", "connections to other sites use BBR"
    return "warning", (
        "BBR is not available, so long links that lose packets will be slower; the systemd unit "
        "loads it, and so does `sudo modprobe tcp_bbr`"
    )


def _reach(identity: Identity, site: str, node: str, address: str) -> Finding:
    """Any HTTP answer proves that each end trusts the other's authority."""
    host, port = split_address(address)
    link = http.client.HTTPSConnection(
        host, port, timeout=CONNECT_TIMEOUT_S, context=identity.client_context(site)
    )
    try:
        link.connect()
        found = identity.caller(link.sock.getpeercert(binary_form=True)).name
        started_s = time.monotonic()
        link.request("GET", "/v1/health")
        answer = link.getresponse()
        date, body = answer.headers["Date"], answer.read()
        round_trip_s = time.monotonic() - started_s
    except ssl.SSLCertVerificationError as error:
        return "failed", f"{address} is not trusted as a node of {site}: {error.verify_message}"
    except socket.gaierror as error:
        return "failed", f"the name {host} does not resolve ({error.strerror})"
    except ConnectionRefusedError:
        return "warning", f"nothing listens on {address} yet"
    except (ssl.SSLError, ConnectionError, http.client.HTTPException):
        return "failed", f"{address} ended the handshake; does it have this site's certificate?"
    except OSError as error:
        return "failed", f"cannot reach {address} ({error}); is the port open in the firewall?"
    finally:
        link.close()
    if found != node:
        return "failed", f"{address} is node {found}"
    if IS_REVOKED.encode() in body:
        return "failed", (
            f"{address} says that this node's certificate {IS_REVOKED}; "
            "give it a new one with `farspan credentials renew`"
        )
    offset_s = email.utils.parsedate_to_datetime(date).timestamp() - time.time()
    if abs(offset_s) > CLOCK_WARNING_S:
        return "warning", f"its clock is {offset_s:+.0f} s from this machine's"
    return "ok", f"{address} answered in {round_trip_s * 1000:.0f} ms"
