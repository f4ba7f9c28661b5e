"""Starts a site at another time of day."""

import struct

from conftest import BUILD

DAY_S = 86400
LAB_PRELOAD = BUILD / "bin/libperdure-lab-preload.so"


def up_later(site, seconds):
    """Starts the site with a wall clock that has moved on by so much."""
    assert LAB_PRELOAD.exists()
    dials = site.work / "dials"
    dials.write_bytes(struct.pack("q", seconds).ljust(4096, b"\0"))
    site.run("up", env={**site.env, "LD_PRELOAD": LAB_PRELOAD, "PERDURE_LAB_DIALS": dials})
