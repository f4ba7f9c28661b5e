"""Programs that fail, commands that are lost, and outsiders who share a server, amid faults."""

import fcntl
import os
import secrets
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from world import Stuck, sh

from .crashes import Crashes
from .inputs import PIPED_WORKERS
from .load import until

KINDS = "fail_takers lose_feeder power_cuts_feeders interrupt_down pay_outside".split()
# These need a server's own folder.
PINNED_KINDS = "append_outside lock_outside fresh_copy".split()
CHANGES = ["pay", "create", "child", "send"]
ENDS = ["fail", "succeed", "crash"]
# Two chores end one taker each, and one ends three. One more would take whatever came back.
FAILURES = 5


class Mishaps(Crashes):
    def crash(self):
        self.rng.choice([self.kill_site, self.kill_some_parts, self.freeze_parts])()

    def fail_takers(self):
        """The takers are purged afterwards, so the servers alone have what they did."""
        load, world, choose = self.load, self.world, self.rng.choice
        queue, secret = f"chores-{len(load.record['faults'])}", secrets.token_hex(16)
        names = [f"t{number}" for number in range(FAILURES + 1)]
        chores = [f"{queue} {chore}" for chore in self.shuffled([
            f"{choose(CHANGES)} {choose([*ENDS, 'unwind'])}", f"orphan {choose(ENDS)}",
            f"nothing {choose(ENDS)}", "pay ack"])]
        command = [*load.program("taker"), queue]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: load.start(name, ["--env", f"SECRET={secret}"], command),
                          names))
        for chore in chores:
            world.perdure("queue", "enqueue", queue, chore)
        self.wait(0, 1)
        self.crash()

        def is_settled():
            length = world.json("queue", "length", queue)
            # A job is set aside as its taker ends, when a child may still be at work.
            states = [one["state"] for name, one in load.processes().items() if name in names]
            return length["waiting"] == length["taken"] == 0 and states.count("exited") >= FAILURES
        until(is_settled, f"the end of {chores}")
        load.record["chores"].append({"bodies": chores, "set_aside": {
            message["body"]: message["deliveries"]
            for message in world.json("queue", "list", queue)["messages"]}})
        world.perdure("queue", "discard", queue, "--all")
        world.attempt("kill", "--yes", *names)
        world.attempt("wait", *names)
        until(lambda: load.files_with([secret]), "the takers' variable to be on a disk")
        world.perdure("rm", "--purge", "--yes", *names)
        load.purged.append(secret)
        return chores

    def lose_feeder(self):
        """Another input must be refused, and the same one carried on."""
        name = self.rng.choice([name for name in self.load.runs if name in PIPED_WORKERS])
        self.load.settle()
        self.load.inputs.cut(name)
        self.rng.choice([self.crash, lambda: None])()
        self.load.settle()
        with self.load.inputs.open(name, skipped_bytes=8) as other:
            self.load.record["wrong_feeds"].append(
                self.world.attempt("feed", name, stdin=other).status)
        self.load.feed(name)
        return [name]

    def power_cuts_feeders(self):
        piped = [name for name in self.load.runs if name in PIPED_WORKERS]
        self.settle()
        self.wait(0, 6)
        for name in piped:
            self.load.inputs.cut(name)
        for _ in range(self.rng.randint(1, 3)):
            self.cycle(self.all, 0)
            self.wait(0, 1.5)
        self.world.up()
        for name in piped:
            self.load.feed(name)

    def interrupt_down(self):
        """It is struck once it has stopped a process. `up` then starts only what it has ended."""
        load, world = self.load, self.world
        load.settle()
        number = self.rng.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
        ended = load.recorder.ended
        with load.spawn("down") as command:
            while load.recorder.ended == ended and command.poll() is None:
                time.sleep(0.001)
            command.send_signal(number)

        def all_stay_up():
            """A part that it had told to stop may still be running when `up` looks."""
            try:
                world.up()
            except Stuck:
                return False
            finally:
                time.sleep(0.5)
            return all(world.pids().values())
        until(all_stay_up, "every part to run")
        load.record["downs"].append({"runs": list(load.runs.values()), "end": time.time(),
                                     "status": command.returncode})
        load.settle()

    def amid_the_crash_of(self, server, act):
        with ThreadPoolExecutor() as pool:
            # Its child would keep the outsider from the locks.
            crash = pool.submit(lambda: (self.wait(0, 2),
                                         self.world.kill([server], with_children=True),
                                         self.world.up(), self.wait(0, 1)))
            while not crash.done():
                act()
        crash.result()

    def append_outside(self):
        """Another program appends to the workers' file, while its server dies and returns."""
        self.settle()
        lines = self.load.record["outside"]

        def append():
            lines.append(f"outside {len(lines)}\n")
            file.write(lines[-1].encode())
            time.sleep(0.001)
        with (self.world.files_of("storage-0") / "shared").open("ab", 0) as file:
            self.amid_the_crash_of("storage-0", append)
            os.fsync(file.fileno())

    def pay_by_command(self, key):
        result = self.world.attempt("ledger", "transfer", "bank", "shop", 5, "--key", key,
                                    "--memo", f"outside {key}")
        if result.status == 0:
            self.load.record["paid_outside"].append(str(key))
        return result.status == 0

    def pay_outside(self):
        """Commands race the workers for their keys."""
        self.amid_the_crash_of("ledger-0", lambda: self.pay_by_command(int(time.time() * 10)))

    def fresh_copy(self):
        """The power fails just after the first write that the copy lacks. For the ledger and the
        queue, that of the whole site does."""
        key = secrets.token_hex(8)
        for name, restart in (("books", self.all),
                              (self.rng.choice(["files", "locks"]),
                               self.rng.choice([self.all, ()]))):
            machine = self.world.machines[name]
            self.settle()
            machine.disk.snapshot()
            if name == "books":
                self.world.perdure("queue", "enqueue", "unread", key)
                until(lambda: self.pay_by_command(key), "a payment")
            else:
                self.world.perdure("storage", "mkdir", "--server", machine.parts[0], key)
            self.wrong_disk([machine], lambda disk: os.rename(disk.shelf / "old.img", disk.image),
                            restart)
            self.world.up()

    def lock_outside(self):
        """A program of the host counts along with the lapsers, which may end them."""
        def count():
            with path.open("ab", 0) as file:
                try:
                    lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    number = os.fstat(file.fileno()).st_size // 32
                    time.sleep(0.01)
                    file.write(f"{number:031}\n".encode())
                    counted.append(number)
                except BlockingIOError:
                    pass
            time.sleep(0.01)
        lock, counted = self.rng.choice([fcntl.flock, fcntl.lockf]), []
        path = self.world.files_of("storage-1") / f"lapse-{lock.__name__}"
        until(path.exists, "a locked file")
        self.amid_the_crash_of("storage-1", count)
        self.load.record["lapsers"]["gaps"] += bool(counted)
        sh("sync", path)  # The host's own writes are not under test.
