#!/usr/bin/python3
"""Right: `take` ends within 3 s of its timeout, or within 30 s more if its server seems slow.
Programs on five racks poll an empty queue with a timeout of 2 s. Two disks of the queue's shard
stall for 70 s. For a program whose own shard has three sound disks, and which goes on printing,
no call may last over 50 s. With CONTROL=1 those two machines are switched off for as long
instead."""
import time
from promises_world import (
    CONTROL,
    Machine,
    ask,
    each,
    found,
    machines,
    perdure,
    python,
    servers,
    shards,
    unable,
    until,
    verdict,
)
import itertools

found(5)
python(
    "poller",
    """
import os, threading, time, perdure
def poll(queue):
    while True:
        began = time.time()
        try:
            queue.take(timeout=2)
        except OSError:
            os.write(1, f"take {began} {time.time()}\\n".encode())
threading.Thread(target=poll, args=[perdure.Queue.open("queue-0", "empty")]).start()
while True:
    os.write(1, f"tick 0 {time.time()}\\n".encode()); time.sleep(1)
""",
    "--count",
    15,
    "--grant",
    "queue-0",
)


def spans(name, kind):
    return [
        (float(words[1]), float(words[2]))
        for words in map(str.split, perdure("logs", name).stdout.splitlines())
        if words[0] == kind
    ]


processes, queue, members = (
    ask("ps")["processes"],
    servers()["queue-0"]["replicated"],
    {shard["shard"]: set(shard["members"]) for shard in shards()},
)
until(lambda: all(spans(process["name"], "take") for process in processes)) or unable(
    "the programs did not start"
)


def spared(pair):
    return [
        p["name"]
        for p in processes
        if p["node"] not in pair and len(members[p["shard"]] - set(pair)) >= 3
    ]


pair = max(
    itertools.combinations(
        [copy["node"] for copy in queue["copies"] if copy["node"] != queue["node"]], 2
    ),
    key=lambda pair: len(spared(pair)),
)
struck = [machines[int(node[5:])] for node in pair]
each(Machine.power_off if CONTROL else lambda machine: machine.stall(True), struck)
time.sleep(70)
judged = [name for name in spared(pair) if spans(name, "tick")[-1][1] > time.time() - 5] or unable(
    "no program ran on"
)
each(Machine.power_on if CONTROL else lambda machine: machine.stall(False), struck)
mended = time.time()
until(lambda: all(spans(name, "take")[-1][1] > mended for name in judged), 60) or verdict(
    False, "a call still waits 60 s after the disks came back"
)
lasted = round(max(end - start for name in judged for start, end in spans(name, "take")))
verdict(
    lasted <= 50,
    f"with a timeout of 2 s, the longest take of {len(judged)} running programs lasted {lasted} s",
)
