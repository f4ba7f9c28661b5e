"""Spoiled records. Each changes one thing, and names the promise of which the judge must then find
a new violation."""

import copy
from types import SimpleNamespace

import orders.spoil
import traced.spoil
import traced.spoil_operations


def first(r, op, **fields):
    return r.of(op, **fields)[0]


def call(op, change, **fields):
    return lambda r: vars(first(r, op, **fields)).update(change)


def notes(kind, **change):
    return lambda r: [note.update(change) for note in [r.notes[kind][0], *r.notes[kind]]]


def marks(kind, only={}, **change):

    def spoil(r):
        found = [event for _, event in r.marks[kind] if only.items() <= event.items()]
        for event in [found[0], *found]:
            event.update(change)

    return spoil


def expectation(promise):
    return promise, marks("expect", dict(promise=promise), got="spoiled")


def stuck(promise):
    return promise, lambda r: r.notes["stuck"].append(
        dict(t=r.notes["end"][0]["t"], promise=promise, what="spoiled"))


def entries(r):
    return r.notes["entries"][0]["entries"]["entries"]


def entry(r, fits):
    return next(entry for entry in entries(r)
                if (made := r.by_tag.get(entry["memo"])) and made.ok and fits(made))


def lines(text, change):
    return "".join(change(text.splitlines(True)))


def stream(name, key, change):

    def spoil(r):
        note = next(note for note in r.notes["streams"] if note["name"] == name)
        note[key] = lines(note[key], change)

    return spoil


def file(name, change):
    return lambda r: r.files.update({name: lines(r.files[name], change)})


def chain(r, name):
    return r.lives(name)[-1]


def fork(r):
    frame = copy.deepcopy(r.notes["frame"][50])
    frame["frame"], frame["events"][0][1] = -1, "0" * 10
    r.notes["frame"].append(frame)


def again(op):
    return lambda r: r.by_op[op].append(
        SimpleNamespace(**{**vars(first(r, op, ok=True)), "tag": "other"}))


def count_outages(r):
    for event in r.events[chain(r, "payer-0")]:
        event["mono"] = event["t"]


def stand_still(name, kind):

    def spoil(r):
        note, who = r.notes[kind][0], chain(r, name)
        note["since"] = min(note["since"], note["t"] - 21)
        r.times[who] = [t for t in r.times[who] if not note["since"] < t < note["t"]]
        r.notes["hiccup"] = []

    return spoil


def run_while_paused(r):
    note = r.notes["paused"][0]
    who = chain(r, note["names"][0])
    r.times[who] = sorted(r.times[who] + [note["t"] - 1])


def say_healthy(command):

    def spoil(r):
        r.notes["healthy"][0][command] = [0, "spoiled", ""]
        notes("health", **{command: [0, "spoiled", ""]})(r)

    return spoil


def serve_old(r):
    note = r.notes["wrong-disk"][0]
    note["machines"] = ["books"]
    vars(first(r, "balance", srv="ledger-0", ok=True)).update(t=note["t"] - 1, end=note["t"] - 0.5)


def confirm_on_failed_disk(r):
    note = r.notes["failed-disks"][0]
    note["caught"] = dict(books=True)
    vars(first(r, "transfer", srv="ledger-0", ok=True)).update(t=note["t"] - 1, end=note["t"] - 0.5)


def lose_unsynced_append(r):
    tag = first(r, "append", file="log0", ok=True).tag
    r.by_op["fsync"] = []
    file("log0", lambda ls: [line for line in ls if not line.startswith(tag)])(r)


def lose_last_write(r):
    tag = first(r, "transfer", at_point=True, open=True).tag
    entries(r).remove(next(entry for entry in entries(r) if entry["memo"] == tag))


def run_on_drained(r):
    note = r.notes["drained"][0]
    next(frame for frame in r.notes["frame"] if frame["t"] > note["t"] - 2)["via"] = note["host"]


def outlive(r):
    r.faults, r.notes["hiccup"] = [], []
    for grant in r.of("acquire", ok=True):
        grant.term = -2


def confirm_lost_write(r):
    notes("failed-sync", holds="spoiled")(r)
    for write in r.of("overwrite"):
        write.ok = True


def old_checkpoints(r):
    for note in r.notes["ages"]:
        note["ages"]["payer-0"] = 99


def scribes(promise):

    def spoil(r):
        note = next(note for note in r.notes["scribes"] if note["promise"] == promise)
        name = next(iter(note["said"]))
        r.apart[name]["spoiled"] = SimpleNamespace(tag="spoiled", ok=True, heard=0)
        note["said"][name][0] = 0

    return promise, spoil


def tear_saves(r):
    notes("saves", holds={})(r)
    for save in r.apart[r.notes["saves"][0]["name"]].values():
        save.name = "spoiled"


def tear_books(promise):
    return promise, lambda r: next(
        note for note in r.notes["books"] if note["promise"] == promise)["places"]["ledger"].pop(0)


SPOILERS = {
    "a journal write lost": ("journals", stream("payer-0", "journal", lambda ls: ls[1:])),
    "a journal write twice": ("journals", stream("payer-0", "journal", lambda ls: ls + ls[-1:])),
    "a journal that ends with its process": ("journals", notes("outlived", holds="")),
    "a mixed image":
    expectation("instant"),
    "a checkpoint that was reported and lost": ("checkpoints", marks("woke", last=0)),
    "a stop with no checkpoint": ("down-saves", marks("woke", last=0)),
    "an old checkpoint": ("checkpoint-age", old_checkpoints),
    "a starved checkpoint": ("slow-disk", old_checkpoints),
    "a write lost after a failed sync": ("failed-sync", confirm_lost_write),
    "a command's transfer twice":
    ("command-writes",
     lambda r: entries(r).append(next(e for e in entries(r) if "clerk" in e["memo"]))),
    "a torn put": ("command-writes", file("puts/clerk:2", lambda ls: ls[1:])),
    "a host's edit undone": ("host-edits", notes("host-edit", holds="spoiled")),
    "a host's append overwritten": ("host-appends", notes("host-appends", holds="spoiled")),
    "a lock that the host gets": ("host-locks", notes("host-lock", how="spoiled", got=True)),
    "a holder that overwrites the host's work":
    ("lock-gaps", notes("lock-gap", holds="1")),
    "a holder that prints after its loss": ("lock-gaps", notes("lock-gap", output="EIO\n")),
    "a holder that is not ended": ("lock-gaps", notes("lock-gap", reason="")),
    "a lock with no term that is lost":
    ("locks", notes("lapsers", lives={"lapser-2": ["start", "start"]})),
    "an error under a lock that was kept":
    ("refusals", notes("lapsers", lives={"lapser-0": ["start", "error: EIO"]})),
    "a write that a failed disk confirms": ("failing-disk", confirm_on_failed_disk),
    "a program that outlives its node": ("no-orphans", notes("orphans", left=99)),
    "an old disk that answers": ("old-copy", serve_old),
    "a disk that is back and refused": ("old-copy", notes("disk-back", answers=[None] * 3)),
    "a fresh copy that answers": ("fresh-copy", notes("fresh-copy", answers=["spoiled"] * 3)),
    "a process that sees its own write undone":
    expectation("own-past"),
    "output repeated": ("output", stream("payer-0", "output", lambda ls: ls[:1] + ls)),
    "output taken back": ("output", stream("payer-0", "shown", lambda ls: ["spoiled"])),
    "input repeated": ("input", marks("input", data="line 0\n")),
    "input cut short at a resume": ("input-resumed",
                                    notes("input-resumed", status=0, read=["spoiled"])),
    "retention that tears a write":
    ("retention", stream("chatty-0", "journal", lambda ls: [ls[0][3:]] + ls[1:])),
    "retention that drops too much": ("retention", stream("chatty-0", "output",
                                                          lambda ls: ls[-3:])),
    "two histories": ("history", fork),
    "a transfer from an undone history":
    ("history", lambda r: entry(r, bool).update(memo="payer-0.0:1:0")),
    "a transfer twice": ("once-transfers", lambda r: entries(r).append(entry(r, bool))),
    "a transfer lost": ("once-transfers", lambda r: entries(r).remove(entry(r, bool))),
    "an append twice": ("once-files", file("log0", lambda ls: ls + ls[:1])),
    "confirmed appends lost": ("once-files", file("log0", lambda ls: ls[50:])),
    "an append lost that had no fsync": ("once-files", lose_unsynced_append),
    "a rename twice": ("once-names", again("pass")),
    "a create with two winners": ("once-names", again("claim")),
    "a transfer twice that a crash caught":
    ("overlap", lambda r: entries(r).append(entry(r, lambda c: c.end - c.t - c.took > 0.1))),
    "a wrong result": ("results", call("transfer", dict(val=[1, 2, 3]), ok=True)),
    "a wrong balance": ("reads", call("balance", dict(val=-1), ok=True)),
    "entries reversed": ("order", lambda r: entries(r).reverse()),
    "a refusal with no cause": ("refusals", call("transfer", dict(err="EIO"), err="EDQUOT")),
    "a handle on another file":
    expectation("handles"),
    "a handle on old data": ("stale-handles", call("count", dict(val=0), ok=True)),
    "a handle lost in a move":
    expectation("moved-folder"),
    "another working folder":
    expectation("working-folder"),
    "a clock that goes back": ("clock", lambda r: r.events[chain(r, "payer-0")][9].update(mono=-1)),
    "a short sleep": ("sleeps", call("sleep", dict(took=-1), ok=True)),
    "an early timeout": ("sleeps", marks("waited", timed_out=True, took=1)),
    "an outage that counts": ("outage", count_outages),
    "a false timeout": ("timeouts-true", marks("waited", timed_out=True, allowance=0)),
    "a timeout that never fires": ("timeouts-fire", marks("waited", timed_out=False)),
    "a message given twice": ("queues", again("dequeue")),
    "a message lost": ("queues", lambda r: r.by_op["dequeue"].remove(first(r, "dequeue", ok=True))),
    "a message on loan to nobody": ("let-go", notes("queue", length=dict(waiting=0, taken=1))),
    "a lock that outlives its holder":
    expectation("let-go"),
    "a stranded message": ("dequeue-interrupted",
                           notes("dequeue-interrupted", length=dict(waiting=0, taken=2))),
    "a send repeated": ("sockets", lambda r: r.notes["frame"].append(r.notes["frame"][9])),
    "a signal twice": ("signals", lambda r: r.notes.update(signalled=r.notes["signalled"][:1])),
    "an ended process that runs": ("ended", notes("ps", states=dict(victim="running"))),
    "a paused process that runs": ("paused", run_while_paused),
    "a lease granted early":
    ("leases",
     lambda r: setattr(max(r.of("acquire", ok=True), key=lambda grant: grant.t), "end", 0)),
    "a lease that outlives its term": ("lease-term", outlive),
    "a locked write overwritten": ("locks", file("flock", lambda ls: ls[1:2] + ls[1:])),
    "a process ID that changes":
    expectation("identity"),
    "a server that was not granted":
    expectation("grants"),
    "a neighbour that stands still": ("neighbours", stand_still("payer-0", "neighbour")),
    "a large process that never ends":
    stuck("neighbours"),
    "the old program's last write lost": ("upgrades", lose_last_write),
    "an upgrade that was only reported": ("upgrades", notes("upgraded", release=10**6)),
    "a failed upgrade reported as done": ("upgrade-undone", notes("upgrade-failed",
                                                                  said=[0, "", ""])),
    "a process on a drained node": ("drains", run_on_drained),
    "a retired key that works": ("keys", notes("old-key", said=[0, "", ""])),
    "a client that hangs": ("progress",
                            lambda r: r.events[chain(r, "payer-0")][-1].update(k="ask")),
    "a site that stays stuck":
    stuck("progress"),
    "a client that waits for another's server": ("absent-server", stand_still("filer-0", "away")),
    "shards that never refill":
    stuck("refill"),
    "a server that does not fail over": stuck("failover"),
    "a seeding that never ends": stuck("seeding"),
    "a conversion that cannot be finished": stuck("conversion"),
    "a site frozen by Ctrl-C":
    stuck("down-interrupted"),
    "full nodes that cannot be freed": ("full-node", notes("freed", said=[1, "", "spoiled"])),
    "a full server that cannot be freed": ("full-server", notes("freed", said=[1, "", "spoiled"])),
    "a part that aborts":
    ("no-crash", lambda r: r.notes["part-exit"].append(dict(t=0, part="node-0", status=-6))),
    "nothing is said to be stuck": ("stuck-listed", say_healthy("stuck")),
    "a status that hides trouble": ("status-true", say_healthy("status")),
    "a write lost with a damaged log":
    scribes("damaged-log"),
    "a write lost to a foreign disk":
    scribes("foreign-disk"),
    "a write lost to a replaced machine":
    scribes("replaced-machine"),
    "a synced write that a copy lacks": ("synced-files",
                                         notes("copied-folder", said=[0, "spoiled", ""])),
    "a file replaced by a short draft": ("failed-writes", tear_saves),
    "a message given to a dead worker":
    expectation("abandoned-waits"),
    "an outcome lost to a handler":
    expectation("interrupted-calls"),
    "a restart too many": ("restarts", notes("restarted", limit=2)),
    "a journal lost at a restart": ("restarts", marks("run", found=[])),
    "a reply that a crash undid": ("published-ports", marks("told", reply="spoiled")),
    "a commit lost by a proxy": ("proxy", notes("proxied", rows=[])),
    "a thread that keeps the core": expectation("pre-emption"),
    "a mapping that shows a later version": expectation("mappings"),
    "a refused write that landed": ("mapping-guard", notes("overwritten-shared", zeros=1)),
    "a write that a mapping missed": ("mapping-guard", notes("overwritten-shared", status=0)),
    "a host's write that a mapping missed": ("mapping-guard",
                                             notes("host-rewrote", read=["old", "old"])),
    "a right that was not granted": expectation("rights"),
    "a viewer that changes something": ("viewers", notes("viewer", said=[0, "", ""])),
    "a write lost to a hot copy": scribes("hot-copies"),
    "a clock of another mode": ("clock-modes", notes("clock-mode", mode="suspend")),
    "a backup of two instants": tear_books("backups"),
    "a payment lost with two racks": tear_books("spares"), }
# Each needs the whole judge, so a run tries one for each promise that has none above.
# test_traced.py tries them all.
TRACED_SPOILERS = {
    f"traced: {spoil.__name__}":
    (promise, lambda r, spoil=spoil: spoil(r.notes["traced"][0]["record"]))
    for promise, (spoil, *_) in (traced.spoil_operations.SPOILERS | traced.spoil.SPOILERS).items()
    if promise not in dict(SPOILERS.values())}
ORDERS_SPOILERS = {
    f"orders: {spoil.__name__}":
    (promise, lambda r, spoil=spoil: spoil(r.notes["orders"][0]["record"]))
    for promise, spoilers in orders.spoil.SPOILERS.items() for spoil in spoilers}
