"""The site's secret, from which its noise and masks derive. It never leaves the site."""

import secrets

from farspan.keystream import KEY_BYTES, Key
from farspan.sitelog.host import Host
from farspan.sitelog.table import keep_first


class Secret:
    """Drawn before the site's first job, and kept in the site log."""

    def __init__(self, host: Host) -> None:
        self._config = host.config
        self._table = host.log.table("secret", list[bytes], bytes, [], keep_first)

    async def establish(self) -> None:
        """Call it on the leader, before any node needs the key."""
        if not self._table.state:
            await self._table.propose(secrets.token_bytes(KEY_BYTES))

    @property
    def key(self) -> Key:
        """The same at all of the site's nodes."""
        if (seed := self._config.rehearsal_seed) is not None:
            return Key.for_rehearsal(seed, self._config.site)
        return Key(self._table.state[0])
