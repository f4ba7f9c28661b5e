#!/usr/bin/python3
"""Four nodes share storage on which reads of blobs give EIO for 20 s. Writes all work, and the
running jobs need no reads. Right: they run on. CONTROL=1 fails no read."""

import os
import re
import time
from itertools import pairwise
from pathlib import Path

from bad_reads import preload_bad_reads
from fleet import until, verdict
from store_fleet import CONTROL, Layout, need


def longest_stop_s(job: str) -> float:
    times = [*map(float, re.findall(r"\d+\.\d+", site.p("logs", job))), time.time()]
    return round(max((b - a for a, b in pairwise(times)), default=999), 1)


preload_bad_reads()
site = Layout(range(4), shards=4)
site.must("run", "-d", "--name", "job", "--count", 4, "--", "sh", "-c",
          "while date +%s.%N; do sleep 0.2; done")
need(until(lambda: site.count("state") == {"running": 4}, 30), "the jobs did not start")
time.sleep(7)

folders = [Path(site.folder(machine)) for machine in range(4)]
for folder in folders:
    (folder / "bad").write_text("nothing" if CONTROL else "blobs")
time.sleep(20)
for folder in folders:
    os.unlink(folder / "bad")
need(CONTROL or any("is damaged" in (folder / "log").read_text() for folder in folders),
     "no read failed")

time.sleep(3)
goes_on = until(lambda: site.count("state") == {"running": 4}, 60)
time.sleep(2)
stops = [longest_stop_s(f"job-{job}") for job in range(4)]
verdict(goes_on and max(stops) < 8, f"the jobs' longest stops were {stops} s")
