#!/usr/bin/python3
"""A site with a proxy is backed up and restored, and the steps that `restore` prints are followed
in their order: name the database, rebind, start. Right: they give a running site. If the advice
names `--except`, the rest of the site is started before the rebind, as it is with CONTROL=1."""

import time

from operator_case import CONTROL, TMP, main, need, perdure, said, use, verdict


def body():
    url = f"host={TMP}/no-database"  # Nothing connects, so no database need run.
    perdure("up", "--nodes", 4, "--proxy", url, timeout=100)
    perdure("backup", "backup")
    perdure("down")
    file = use("restored") + "/site.toml"
    advice = said(perdure("restore", "backup"))
    text = open(file).read()
    need('"?"' in text, text)
    open(file, "w").write(text.replace('"?"', f'"{url}"'))
    if CONTROL or "--except" in advice:
        perdure("up", "--except", "proxy-0", timeout=100)
    began = time.monotonic()
    rebind = (
        perdure("server", "rebind", "proxy-0", check=False, timeout=100)
        if "rebind" in advice
        else None
    )
    took = time.monotonic() - began
    up = perdure("up", check=False, timeout=100)
    verdict(
        up.returncode == 0,
        (f"rebind gave {rebind.returncode} after {took:.0f} s: {said(rebind)} " if rebind else "")
        + f"Then up gave {up.returncode}: {said(up)}",
    )


main(body)
