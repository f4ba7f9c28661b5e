#!/usr/bin/python3
"""After a power cut, every node's reads of its blobs and their index fail for 3 s. Right: the
processes go on by themselves afterwards. CONTROL=1 fails the reads of the logs instead."""

import os
import time

from bad_reads import preload_bad_reads
from fleet import until, verdict
from store_fleet import CONTROL, Layout, need

preload_bad_reads()
site = Layout(range(4), shards=4)
site.must("run", "-d", "--name", "job", "--count", 4, "--", "sh", "-c",
          "while echo; do sleep 0.2; done")
need(until(lambda: site.count("state") == {"running": 4}, 30), "the jobs did not start")
site.must("checkpoint", "job-*")

site.off(range(4))
flags = [site.folder(machine) + "/bad" for machine in range(4)]
for flag in flags:
    with open(flag, "w") as file:
        file.write("log" if CONTROL else "blobs")
site.on(range(4))


def has_failed_to_read(machine):
    with open(site.folder(machine) + "/log") as log:
        return "cannot" in log.read()


need(until(lambda: all(map(has_failed_to_read, range(4))), 30), "no read failed")
time.sleep(3)
for flag in flags:
    os.unlink(flag)

goes_on = until(lambda: site.count("state") == {"running": 4}, 45)
verdict(goes_on, f"the jobs are {dict(site.count('state'))}")
