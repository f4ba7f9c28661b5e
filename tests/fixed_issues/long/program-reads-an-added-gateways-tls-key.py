#!/usr/bin/python3
"""A gateway with a certificate is added to a running site, by the steps and with the paths of
gateway.md. The site has a user of its own, and the key has mode 0600. A program with no grants then
opens the private key. Right: it cannot read it. CONTROL=1 restarts the whole site first."""

import subprocess
import sys
import time

from gateway_case import CONTROL, attempt, case, need, part, perdure, sh, verdict

need(case.NOBODY, "this needs root")
sh(
    "mount", "-t", "tmpfs", "-o", "uid=65534,gid=65534,mode=755", "none", "/mnt"
)  # Programs have a private /tmp and /var/tmp.
case.SITE = SITE = sys.modules["failover_site"].SITE = "/mnt/site"
case.site_user.update(case.NOBODY)
perdure("up", "--nodes", 4)
subprocess.run(
    "mkdir tls && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=stand-in -keyout tls/key.pem -out tls/chain.pem && chmod 600 tls/key.pem",
    shell=True,
    cwd=SITE,
    check=True,
    capture_output=True,
    **case.NOBODY,
)
text = (
    open(SITE + "/site.toml").read().replace('parts = ["node-0"', 'parts = ["node-0", "gateway-0"')
)
open(SITE + "/site.toml", "w").write(
    text
    + '\n[gateways]\ngateway-0 = { port = 8443, certificate = "tls/chain.pem", private_key = "tls/key.pem" }\n'
)
if CONTROL:
    perdure("down")
perdure("up")
time.sleep(5)
need(part("gateway-0")["state"] == "running", "the gateway did not start")


def read(name):
    return attempt("run", "--", "/bin/cat", f"{SITE}/{name}", timeout=60)


need(read("key").returncode == 1, "the site's own key is not refused")
done = read("tls/key.pem")
verdict(
    "PRIVATE KEY" not in done.stdout,
    f"the program read {len(done.stdout)} bytes of the gateway's private key. {done.stderr}",
)
