#!/usr/bin/python3
"""Twelve busy workers fit four nodes of 256 MiB, with the reserve for a lost rack. A rack is lost,
and all twelve go on working on the other three. They have no upgrade points, so a release of the
same size is applied with `kill_after`. Right: it is rolled out, or the workers keep the old one;
all twelve work a minute later. CONTROL=1 loses no rack."""

import time

from field_fleets import (
    CONTROL,
    SITE,
    apply,
    fleet_file,
    fleet_state,
    logs,
    members,
    need,
    perdure,
    say,
    until,
    up,
    verdict,
)

BODY = """
table = bytearray(os.urandom(1 << 20)) * 44
while True:
    print("working")
    time.sleep(0.5)
"""
up()
perdure("down")
text = open(SITE + "/site.toml").read().replace('\ndir = "."', '\ndir = "."\nmemory_mib = 256')
open(SITE + "/site.toml", "w").write(text)
perdure("up")
apply("one", BODY, count=12)


def working():
    before = {name: len(logs(name)) for name in members()}
    time.sleep(3)
    return [name for name in before if len(logs(name)) > before[name]]


time.sleep(12)
need(len(working()) == 12, f"the fleet does not fit: {perdure('ps').stdout}")
if not CONTROL:
    perdure("down", "--only", "node-3")
    time.sleep(10)
    need(
        until(lambda: len(working()) == 12, 40),
        f"the fleet does not fit three nodes: {perdure('ps').stdout}",
    )
applied = perdure(
    "apply",
    fleet_file("two", BODY, count=12, rollout={"kill_after": 1}),
    "--wait",
    "--timeout",
    60,
    check=False,
    timeout=90,
)
now = working()
say(perdure("ps").stdout)
verdict(
    len(now) == 12,
    f"`apply --wait --timeout 60` gave {applied.returncode}, and {len(now)} of 12 work. {fleet_state()}",
)
