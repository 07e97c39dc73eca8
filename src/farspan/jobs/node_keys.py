"""Opens sealed secrets with whichever of the site's nodes has a key for them."""

from contextlib import suppress

from farspan.concurrency import together
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.transport import keys
from farspan.transport.api import Method, Slot

UNSEAL: Method[list[Slot], list[bytes]] = Method("jobs.unseal", list[Slot], list[bytes])


def serve(host: Host) -> None:
    key_file = host.config.key_file
    host.rpc.serve(UNSEAL, lambda slots: host.io(keys.open_with_node_keys, slots, key_file))


async def unseal(host: Host, slots: list[Slot]) -> set[bytes]:
    """The secrets that the nodes which are up can open."""
    found = set[bytes]()

    async def ask(node: str) -> None:
        with suppress(Unavailable):
            found.update(await host.call_while_up(node, UNSEAL, slots))

    await together(map(ask, host.log.live()))
    return found


def authorities(host: Host) -> dict[bytes, str]:
    """The public keys of the site's authority, each with its holder as a slot names it."""
    own = host.rpc.identity.authorities[host.config.site]
    return {keys.public_bytes(each.public_key()): "the authority" for each in own}
