"""A site may use the parts of a byte cap that the others leave."""

import pytest

from farspan.border.exchange import Exchange
from farspan.errors import Refused
from tests.jobs.stage import on_stage

CAP_BYTES = 10_000_000


@pytest.mark.parametrize("share", [0.85, 0.97])
@on_stage()
async def test_one_site_may_send_most_of_the_cap_and_no_more(stage, monkeypatch, share):
    put = Exchange.put

    async def padded(exchange, name, payload):
        padding = int(share * CAP_BYTES / 4) * (exchange._host.config.site == "c")
        return await put(exchange, name, payload + bytes(padding))  # two rounds, to two sites

    monkeypatch.setattr(Exchange, "put", padded)
    await stage.submit(cap_bytes=CAP_BYTES)
    if share < 0.9:
        assert share * CAP_BYTES < (await stage.wait()).wan_bytes <= CAP_BYTES
    else:
        with pytest.raises(Refused, match="would pass the job's byte cap"):
            await stage.wait()
