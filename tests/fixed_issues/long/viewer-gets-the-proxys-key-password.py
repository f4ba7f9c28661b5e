#!/usr/bin/python3
"""Right: a viewer's folder has no password, and a site.toml with one is closed to other users. Or
the site refuses such a URL. The proxy's URL has libpq's `sslpassword`, which unlocks the key of its
client certificate. CONTROL=1 has no such password. """

import os

from operator_case import CONTROL, TMP, case, main, need, perdure, said, use, verdict


@main
def run():
    use("site")
    url = (
        f"host={TMP} user=books sslcert={TMP}/client.crt sslkey={TMP}/client.key"
        + " sslpassword=hunter2" * (not CONTROL)
    )
    done = perdure("up", "--nodes", 1, "--proxy", url, check=False)
    if done.returncode:
        need("password" in done.stderr, said(done))
        verdict(True, "it was refused: " + said(done))
    perdure("key", "viewer", TMP + "/viewer")
    leaks = ["the viewer's site.toml"] * ("hunter2" in open(TMP + "/viewer/site.toml").read())
    own = case.SITE + "/site.toml"
    leaks += ["the site's site.toml, whose mode lets all read it"] * (
        "hunter2" in open(own).read() and bool(os.stat(own).st_mode & 4)
    )
    verdict(not leaks, "the password is in " + (" and in ".join(leaks) or "no open file"))
