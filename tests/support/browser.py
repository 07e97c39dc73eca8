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

from farspan.transport.authority import browser_bundle
from tests.support.site import PATIENCE_S, eventually

MISSING = [tool for tool in ("chromium", "certutil", "pk12util") if not shutil.which(tool)]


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

    async def click(self, selector: str) -> None:
        await self.evaluate(f"document.querySelector({json.dumps(selector)}).click()")

    async def shows(self, selector: str, text: str) -> None:
        """Wait until the element contains the text."""
        script = f"document.querySelector({json.dumps(selector)})?.textContent"
        for _ in range(int(10 * PATIENCE_S)):
            if text in (seen := await self.evaluate(script) or ""):
                return
            await asyncio.sleep(0.1)
        raise AssertionError(f"{selector} shows {seen!r}, without {text!r}; errors: {self.errors}")

    async def screenshot(self, path: Path, width: int = 1280, height: int = 1100) -> None:
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        await self.send("Emulation.setDeviceMetricsOverride", **size)
        path.write_bytes(base64.b64decode((await self.send("Page.captureScreenshot"))["data"]))


def _install_keys(home: Path, profile: Path, authority: Path) -> None:
    """Import the certificate and trust the authority, as an operator would."""
    (store := home / ".pki" / "nssdb").mkdir(parents=True)
    (bundle := home / "client.p12").write_bytes(browser_bundle(profile, "test"))
    for command in (
        ["certutil", "-N", "--empty-password"],
        ["certutil", "-A", "-n", "site", "-t", "C,,", "-i", authority],
        ["pk12util", "-i", bundle, "-W", "test"],
    ):
        subprocess.run([*command, "-d", f"sql:{store}"], check=True, capture_output=True)
    choice = {"*,*": {"setting": {"filters": [{}]}}}  # answers the dialog that picks a certificate
    settings = {
        "profile": {"content_settings": {"exceptions": {"auto_select_certificate": choice}}}
    }
    (home / "Default").mkdir()
    (home / "Default" / "Preferences").write_text(json.dumps(settings))


@asynccontextmanager
async def browse(home: Path, profile: Path, authority: Path, url: str) -> AsyncIterator[Page]:
    _install_keys(home, profile, authority)
    flags = [
        "--headless",
        "--no-sandbox",  # which root cannot have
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
        port, *_ = await eventually(lambda: port_file.exists() and port_file.read_text().split())
        async with aiohttp.ClientSession() as session:
            tab = await (await session.put(f"http://127.0.0.1:{port}/json/new")).json()
            async with session.ws_connect(tab["webSocketDebuggerUrl"], max_msg_size=0) as socket:
                page = Page(socket)
                await page.send("Runtime.enable")
                await page.send("Log.enable")
                await page.send("Page.navigate", url=url)
                yield page
    finally:
        os.killpg(browser.pid, signal.SIGKILL)
        browser.wait()
