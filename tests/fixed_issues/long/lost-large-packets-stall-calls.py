#!/usr/bin/python3
"""A storage server's machine drops the large packets of one other machine. Right: a writer there
goes on through a relay. CONTROL=1 has it refuse all of that machine's packets. Needs nftables."""

import os
import time
from fleet import Site, ip, sh, until, verdict

FAULT = "reject" if os.environ.get("CONTROL") == "1" else "meta length > 1400 drop"
WRITER = "while head -c 8000 /dev/zero > /m/file && cat /m/file > /dev/null; do echo; sleep 1; done"
site = Site(5)
site.p("run", "-d", "--name", "writer", "--count", 10, "--mount", "/m=storage-0",
       "--", "sh", "-c", WRITER)
assert until(lambda: site.count("state") == {"running": 10}, 60)
server = next(part["replicated"]["node"] for part in site.j("status")["parts"]
              if part["name"] == "storage-0")
writer = next(process for process in site.ps() if process["node"] != server)
sh(f"nsenter -n -t {site.ns[int(server[5:])].pid} nft -f -", input=f"""
table ip cut {{
    chain arriving {{
        type filter hook input priority 0
        ip saddr {ip(int(writer["node"][5:]))} {FAULT}
    }}
}}
""")
time.sleep(20)
before = site.p("logs", writer["name"]).count("\n")
time.sleep(15)
writes = site.p("logs", writer["name"]).count("\n") - before
verdict(writes > 3, f"{writes} writes ended in 15 s")
