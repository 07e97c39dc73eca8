"""Headless Chromium with a client certificate, driven through its DevTools socket."""

import asyncio
import base64
import itertools
import json
import os
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import aiohttp
import pytest

from farspan.sim.federation import Federation
from farspan.transport.authority import browser_bundle
from tests.support.site import eventually

PATIENCE_S = 300.0  # a wait may cover a whole job, on a machine that is many times overloaded

needs_browser = pytest.mark.skipif(
    not all(map(shutil.which, ("chromium", "certutil", "pk12util")))
    and not os.environ.get("FARSPAN_NEEDS_BROWSER"),  # set by CI, which must not skip them
    reason="needs Debian's chromium and libnss3-tools",
)


class Page:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse):
        self.errors: list[dict] = []  # uncaught exceptions and blocked content
        self._socket = socket
        self._numbers = itertools.count(1)

    async def send(self, method: str, **params) -> dict:
        number = next(self._numbers)
        await self._socket.send_json({"id": number, "method": method, "params": params})
        while (message := await self._socket.receive_json(timeout=PATIENCE_S)).get("id") != number:
            source = message.get("params", {}).get("entry", {}).get("source")
            if message.get("method") == "Runtime.exceptionThrown" or source == "security":
                self.errors.append(message)
        return message.get("result", {})

    async def evaluate(self, script: str):
        answer = await self.send("Runtime.evaluate", expression=script, returnByValue=True)
        return answer.get("result", {}).get("value")

    async def count(self, selector: str) -> int:
        return await self.evaluate(f"document.querySelectorAll({json.dumps(selector)}).length")

    async def texts(self, selector: str) -> list[str]:
        return await self.evaluate(
            f"[...document.querySelectorAll({json.dumps(selector)})].map((e) => e.textContent)"
        )

    async def click(self, selector: str) -> None:
        await self.evaluate(f"document.querySelector({json.dumps(selector)}).click()")

    async def open(self, url: str) -> None:
        """Nothing of the page before is left on return."""
        await self.evaluate("window.isLeft = true")
        await self.send("Page.navigate", url=url)
        await self.until("!window.isLeft && document.readyState === 'complete'")

    async def until(self, script: str):
        """Wait until the script's value is true, and return it."""
        for _ in range(int(10 * PATIENCE_S)):
            if value := await self.evaluate(script):
                return value
            await asyncio.sleep(0.1)
        shown = await self.evaluate("document.body.innerText")
        raise AssertionError(f"never true: {script}\nerrors: {self.errors}\nthe page:\n{shown}")

    async def shows(self, selector: str, text: str) -> str:
        """Wait until such an element contains the text, and return all of that element's."""
        return await self.until(
            f"[...document.querySelectorAll({json.dumps(selector)})].map((e) => e.textContent)"
            f".find((text) => text.includes({json.dumps(text)}))"
        )

    async def screenshot(self, name: str, width: int = 1280, height: int = 1300) -> None:
        """Give the window that size. The picture is kept if $FARSPAN_SCREENSHOTS names a folder."""
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        await self.send("Emulation.setDeviceMetricsOverride", **size)
        if folder := os.environ.get("FARSPAN_SCREENSHOTS"):
            picture = (await self.send("Page.captureScreenshot"))["data"]
            Path(folder, f"{name}.png").write_bytes(base64.b64decode(picture))


def _install_keys(home: Path, federation: Federation) -> None:
    """Import each site's certificate and trust its authority, as an operator would."""
    (store := home / ".pki" / "nssdb").mkdir(parents=True)
    commands, choice = [["certutil", "-N", "--empty-password"]], {}
    for site in federation.sites:
        bundle, authority = home / f"{site}.p12", federation.layout.authority(site)
        authority.issue_profile(profile := home / f"{site}.toml", f"at-{site}", ["submitter"])
        bundle.write_bytes(browser_bundle(profile, "test"))
        commands.append(["certutil", "-A", "-n", site, "-t", "C,,", "-i", authority.ca_file])
        commands.append(["pk12util", "-i", bundle, "-W", "test"])
        for node in federation.nodes(site):  # this answers the dialog that picks a certificate
            own = {"setting": {"filters": [{"SUBJECT": {"CN": f"at-{site}"}}]}}
            choice[f"https://{federation.address(site, node)},*"] = own
    for command in commands:
        subprocess.run([*command, "-d", f"sql:{store}"], check=True, capture_output=True)
    settings = {
        "profile": {"content_settings": {"exceptions": {"auto_select_certificate": choice}}}
    }
    (home / "Default").mkdir()
    (home / "Default" / "Preferences").write_text(json.dumps(settings))


@asynccontextmanager
async def browse(home: Path, federation: Federation) -> AsyncIterator[Page]:
    """A blank page, in a browser that may call any site. Its scripts must raise no error."""
    _install_keys(home, federation)
    flags = [
        "--headless",
        *["--no-sandbox"] * (os.geteuid() == 0),  # root cannot have one
        "--no-first-run",
        "--disable-component-update",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--remote-debugging-port=0",
        f"--user-data-dir={home}",
    ]
    browser = subprocess.Popen(
        ["chromium", *flags, "about:blank"],
        env=os.environ | {"HOME": str(home)},
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        port_file = home / "DevToolsActivePort"
        port, *_ = await eventually(
            lambda: port_file.exists() and port_file.read_text().split(), PATIENCE_S
        )
        async with aiohttp.ClientSession() as session:
            tab = await (await session.put(f"http://127.0.0.1:{port}/json/new")).json()
            async with session.ws_connect(tab["webSocketDebuggerUrl"], max_msg_size=0) as socket:
                page = Page(socket)
                await page.send("Runtime.enable")
                await page.send("Log.enable")
                yield page
                assert page.errors == []
    finally:
        os.killpg(browser.pid, signal.SIGKILL)
        browser.wait()
