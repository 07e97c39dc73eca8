"""Adds streams to a direct connection, once it has shown that one is too few."""

import logging

from farspan.border.handshake import FAILURES, Connected, Handshake
from farspan.border.meter import Payer
from farspan.border.rate import LONG_TRIP_S, Rate
from farspan.border.requester import Requester
from farspan.border.streams import MAX_STREAMS
from farspan.transport import sockets

BBR_STREAMS = 4
WINDOW_BYTES = 1_200_000  # in flight, from which a stock host's buffers may be what limits a stream

logger = logging.getLogger(__name__)


def streams_wanted(connection: Requester, rate: Rate) -> int:
    """Short bursts do best on one stream. The other site's hosts are taken to be like this one."""
    if (bytes_per_s := rate.sustained_bytes_per_s) is None or rate.round_trip_s < LONG_TRIP_S:
        return 1
    if not sockets.has_bbr():
        return MAX_STREAMS
    # Several BBR streams overrun a link that one fills, so each needs evidence from both ends.
    count = len(connection.channel.streams)
    narrow = connection.channel.narrow and bytes_per_s * rate.round_trip_s > count * WINDOW_BYTES
    return min(count + narrow, BBR_STREAMS)


async def widen(connection: Requester, address: str, handshake: Handshake, payer: Payer) -> None:
    """Add one stream. The connection works without it, so a failure is only logged."""
    try:
        with await sockets.connect(address) as sock:
            outcome = await handshake.run(sock, payer)
    except FAILURES as error:
        logger.info("cannot add a stream to site %s: %s", connection.sender.peer, error)
    else:
        if isinstance(outcome, Connected):
            connection.join(outcome)
