"""A running `perdure dashboard`, and headless Chromium on it."""

import contextlib
import json
import os
import shutil
import tempfile
import urllib.error
import urllib.request

import pytest
from conftest import PATIENCE_S, eventually
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
         "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
         "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--disable-dev-shm-usage",
         "--window-size=1280,1000")


@contextlib.contextmanager
def dashboard(site, *options):
    """Gives the address that it prints. It must last until it is told to stop."""
    with site.start("dashboard", "--port", 0, *options) as command:
        try:
            yield command.stdout.readline().strip()
        finally:
            command.terminate()
        assert command.wait() == 0, command.stderr.read()


class Browser(webdriver.Chrome):
    """It can resolve no name, so a page that needed the internet would fail."""

    def __init__(self, home):
        """All that it writes is under `home`, which must be short enough to hold a socket."""
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in FLAGS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        env = {"PATH": os.environ["PATH"], "HOME": home, "TMPDIR": home}
        super().__init__(service=Service(shutil.which("chromedriver"), env=env), options=options)

    def texts(self, selector):
        """Each match's text, with single spaces. They are read at one instant."""
        texts = self.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".map(found => found.innerText ?? found.textContent)", selector)
        return [" ".join(text.split()) for text in texts]

    def wait_for(self, selector, *wanted):
        """Waits until the matches, taken together, show each of these texts."""
        eventually(lambda: all(text in " ".join(self.texts(selector)) for text in wanted),
                   f"{selector} to show {wanted}")

    def element(self, selector):
        return eventually(lambda: self.find_elements("css selector", selector), selector)[0]

    def complaints(self):
        """Errors of scripts, and whatever the page's policy blocked."""
        return [entry for entry in self.get_log("browser") if entry["source"] != "network"]


@pytest.fixture
def browser():
    with tempfile.TemporaryDirectory() as home, Browser(home) as opened:
        yield opened
        assert opened.complaints() == []


def fetch(url, path, method="GET", **headers):
    """The status and the body. The token in `url` is sent, if it has one."""
    base, _, token = url.partition("#token=")
    request = urllib.request.Request(base + path, method=method,
                                     headers={"Authorization": f"Bearer {token}", **headers})
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def api(url, path):
    status, body = fetch(url, f"api/{path}")
    assert status == 200, body
    return json.loads(body)
