"""Runs one site under load and faults, and records all from outside it: drive.py FOLDER END SEED
KINDS.

It exits with 0 at the time END, with 1 if the site got stuck and a new one is needed, and with 2 if
the check failed.
"""

import itertools
import json
import os
import random
import signal
import sqlite3
import sys
import threading
import time
import traceback
from pathlib import Path

import lapsers
from failover import Failovers
from faults import off, on, together
from features import Features
from load import KEPT_BYTES, NAMES, Load
from orders.load import OrdersLoad
from orders.operations import Shopkeeping
from orders.sites import ShopWorld
from traced.load import TracedLoad
from traced.operations import Operations
from traced.sites import TracedWorld
from world import PATIENCE, Stuck, World

OUT, END, SEED, KINDS = Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3], sys.argv[4].split(",")
IS_CONVERTED, SUFFIX = "@" in KINDS[0], KINDS[0].partition("+")[2]
HAS_ORDERS = SUFFIX.endswith("orders")
FAULTS = (Shopkeeping if HAS_ORDERS else Operations if SUFFIX else Failovers if IS_CONVERTED
          else Features)
FIRST_ROUND = 300  # How long the turns may go on past END, until each kind has had one.
OVERTIME = 240  # For the last fault and the last reading.
ENDINGS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGALRM
OUT.mkdir(0o755)
record, lock = open(OUT / "record.jsonl", "x", buffering=1), threading.Lock()


def note(kind, /, **fields):
    with lock:
        print(json.dumps(dict(k=kind, t=time.time(), **fields)), file=record)


def turns():
    """The seed deals the kinds, in rounds. Each turn goes to the first site that asks."""
    if IS_CONVERTED:
        yield "convert", random.Random(f"{SEED}/{OUT.name}")
    rng = random.Random(SEED)
    for number, kind in enumerate(
            itertools.chain.from_iterable(rng.sample(KINDS, len(KINDS))
                                          for _ in itertools.count())):
        if time.time() > END + FIRST_ROUND * (number < len(KINDS)):
            return
        try:
            (OUT.parent / f"turns/{KINDS[0]}-{number}").mkdir()
        except FileExistsError:
            continue
        yield kind, random.Random(f"{SEED}/{number}")


def cause_faults():
    for kind, rng in turns():
        note("fault", name=kind)
        print(f"{END - time.time():5.0f} s left, {OUT.name}: {kind}", flush=True)
        faults = FAULTS(world, load, rng)
        try:
            faults.strike(kind)
        finally:
            note("mended")
        # Or else the next one hits the recovery.
        load.settle() if rng.random() < 0.6 else faults.wait(0, 1)
    load.settle()
    if not HAS_ORDERS:
        lapsers.await_work(world)


def report(stuck):
    print(f"{OUT.name} is stuck: {stuck}", flush=True)
    note("stuck", promise=stuck.promise, what=str(stuck))
    note(
        "diagnosis", text="\n".join("".join(world.command(*words, timeout=5)[1:])
                                    for words in (["ps"], ["shard", "list"], ["status"])))


def restart_all():
    off(*world.machines.values())
    on(*world.machines.values())


def collect():
    """After a last power cut of everything, reads what the servers and the nodes have kept."""
    insist = world.insist
    for look in load.last_looks:
        look()
    restart_all()
    for server in ("ledger-0", "ledger-1"):
        note("entries", srv=server,
             entries=json.loads(insist("ledger", "entries", "--json", "--server", server)))
    for server in ("queue-0", "queue-1"):
        for queue in ("jobs", "fifo"):
            length = json.loads(insist("queue", "length", "--json", "--server", server, queue))
            dequeue = ("queue", "dequeue", "--json", "--server", server, queue)
            left = together(lambda words: json.loads(insist(*words)), [dequeue] * length["waiting"])
            aside = json.loads(insist("queue", "list", "--json", "--server", server, queue))
            note("queue", srv=server, q=queue, length=length, left=left, aside=aside["messages"])
    insist("storage", "ls", "--server", "storage-0")
    root = world.machines["files"].disk.folder / "storage-0/files"
    if IS_CONVERTED:
        (root := OUT / "files").mkdir()
        insist("storage", "get", "--recursive", "--server", "storage-0", "/.", root)
    note(
        "files", files={
            str(path.relative_to(root)): path.read_bytes().decode("latin-1")
            for path in root.rglob("*")
            if path.is_file() and path.name != "bank.db"})
    note("lapsers", **lapsers.evidence(lambda name: (root / name).read_text(),
                                       lambda name: insist("journal", name, "lives")))
    try:
        bank = sqlite3.connect(root / "bank.db")
        note("bank", state=bank.execute("PRAGMA integrity_check").fetchone()[0],
             rows=bank.execute("SELECT n, tag FROM rows ORDER BY rowid").fetchall())
        bank.close()
    except sqlite3.Error as error:
        note("bank", state=str(error), rows=[])
    for name in NAMES + ["victim"]:
        shown = OUT / f"logs/{name}.shown"
        insist("logs", name)
        _, output, errors = world.command("logs", name)
        note("streams", name=name, output=output, errors=errors,
             journal=world.command("journal", name,
                                   "j")[1], listed=world.command("journal", "--json", name, "j")[1],
             shown=shown.read_text() if shown.exists() else "")
    note("ps", states={one["name"]: one["state"] for one in world.all_processes()})
    (OUT / "logs/events").write_text(world.command("events", "-n", 0)[1])
    note("collected")


def await_parts():
    """No client calls some of the parts, so only this shows that the faults have left each able to
    start."""
    deadline, steady = time.time() + PATIENCE, 0
    while steady < 4:
        down = [
            part["name"]
            for part in json.loads(world.insist("status", "--json"))["parts"]
            if part["state"] != "running"]
        steady = 0 if down else steady + 1
        if down and time.time() > deadline:
            raise Stuck("progress", f"{down} do not run {PATIENCE} s after the last power cut")
        time.sleep(0.3)
    note("recovered", promise="progress")


def run():
    status = 0
    try:
        load.begin()
        cause_faults()
    except Stuck as stuck:  # A power cycle may free it, so that its data can still be read.
        status = 1
        report(stuck)
        load.ask_health()
        note("fault", name="rescue")
        world.mend()
        restart_all()
        world.command("resume", "--detach", *NAMES, timeout=10)
        note("mended")
    try:
        load.finish(PATIENCE / (1 + status))
        collect()
        status or await_parts()
    except Stuck as stuck:
        report(stuck)
        load.ask_health()
    return status


def run_with_own_record():
    try:
        load.begin()
        cause_faults()
        load.finish(restart_all)
        note("collected")
        return 0
    except Stuck as stuck:
        report(stuck)
        return 1
    finally:
        world.save_logs()
        load.close()
        note("orders" if HAS_ORDERS else "traced", record=load.record)


def give_up(number, _):
    for later in ENDINGS:  # Nothing may interrupt the thawing of the disks.
        signal.signal(later, lambda *_: None)
    raise RuntimeError(f"ended by {signal.Signals(number).name}")


for number in ENDINGS:
    signal.signal(number, give_up)
signal.alarm(int(END - time.time()) + FIRST_ROUND + OVERTIME)
note("run", seed=SEED, names=[] if SUFFIX else NAMES, kept_bytes=KEPT_BYTES)
world, status = None, 2
try:
    if HAS_ORDERS:
        world = ShopWorld(OUT, note, is_replicated=SUFFIX == "orders")
        load = OrdersLoad(world, SEED + OUT.name)
    elif SUFFIX:
        world = TracedWorld(OUT, note, is_replicated=SUFFIX == "replicated")
        load = TracedLoad(world)
    else:
        world = World(OUT, note)
        load = Load(world, SEED, random.Random(SEED + OUT.name))
    status = run_with_own_record() if SUFFIX else run()
    note("end")
except Exception:
    traceback.print_exc()
finally:
    world and world.close()
with lock:
    os._exit(status)
