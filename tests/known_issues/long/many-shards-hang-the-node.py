#!/usr/bin/python3
"""The number of shards can never change, so a site that starts with one node asks for 32,768, the
most that site.toml accepts. Right: the site starts within 150 s and runs a program, or `up`
refuses that number at once. CONTROL=1 asks for 1,024."""
import os
import re
import shutil
import time
from failover_site import CONTROL, SITE, attempt, perdure, unable, verdict
import case

SHARDS = 1024 if CONTROL else 32768
perdure("up")
perdure("down")
text = re.sub(r"(?m)^id = .*\n", "", open(SITE + "/site.toml").read())
shutil.rmtree(SITE)
os.mkdir(SITE)
with open(SITE + "/site.toml", "w") as file:
    file.write(re.sub(r"(?m)^shards = .*", f"shards = {SHARDS}", text))

asked = time.monotonic()
done = attempt("up", "--timeout", 150, timeout=170)
took = time.monotonic() - asked
if done.returncode and took < 20:
    verdict("shards" in done.stderr, "up refused it: " + done.stderr)
if done.returncode == 0:
    ran = attempt("run", "--name", "hello", "--", "/bin/echo", "hello", timeout=30)
    verdict(
        ran.stdout == "hello\n",
        f"the site started in {took:.0f} s, and a program gave {ran.returncode}",
    )
log, pid = open(SITE + "/node-0/log").read(), case.parts()["node-0"]["pid"]
cpu = sum(map(int, open(f"/proc/{pid}/task/{pid}/stat").read().split()[13:15])) / os.sysconf(
    "SC_CLK_TCK"
)
if cpu < 60:
    unable(f"the node's loop has had only {cpu:.0f} s of a core")
verdict(
    False,
    f"up gave {done.returncode} after {took:.0f} s; the node's loop has used {cpu:.0f} s of a core"
    f" and owns {log.count('owned at')} shards, and its log "
    + ("says that it has hung" if "has hung" in log else "names no hang"),
)
