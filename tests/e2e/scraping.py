"""Reads the metrics of a site's parts."""

import urllib.request

from conftest import PATIENCE_S


def get(url, *handlers, **headers):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *handlers)
    with opener.open(urllib.request.Request(url, headers=headers), timeout=PATIENCE_S) as response:
        return response.read().decode()


def metrics_url(site, name):
    return f"http://{site.parts()[name]['address']}/metrics"


def scrape(site, name):
    samples = (line.rsplit(" ", 1) for line in get(metrics_url(site, name)).splitlines())
    return {key: float(value) for key, value in samples if not key.startswith("#")}
