"""Programs that fail, commands that are lost, and outsiders who share a server, amid faults."""

import fcntl
import os
import secrets
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bench import until
from faults import Faults
from inputs import PIPED_WORKERS

WEIGHTS = {"fail_takers": 2, "lose_feeder": 2, "interrupt_down": 2, "pay_outside": 1,
           "lock_outside": 1, "fresh_copy": 1}
CHANGES = ["pay", "create", "child", "send"]
ENDS = ["fail", "succeed", "crash"]
# Two chores end one taker each, and one ends three. One more would take whatever came back.
FAILURES = 5


class Mishaps(Faults):
    def crash(self):
        self.chance.choice([self.kill_site, self.kill_parts, self.freeze_parts])()

    def fail_takers(self):
        """The takers are purged afterwards, so the servers alone have what they did."""
        bench, choose = self.bench, self.chance.choice
        queue, secret = f"chores-{len(bench.record['faults'])}", secrets.token_hex(16)
        names = [f"t{number}" for number in range(FAILURES + 1)]
        chores = [f"{queue} {chore}" for chore in self.shuffled([
            f"{choose(CHANGES)} {choose([*ENDS, 'unwind'])}", f"orphan {choose(ENDS)}",
            f"nothing {choose(ENDS)}", "pay ack"])]
        command = ["/usr/bin/python3", "-B", bench.folder / "code" / "taker.py", queue]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: bench.start(name, ["--env", f"SECRET={secret}"], command),
                          names))
        for chore in chores:
            bench.perdure("queue", "enqueue", queue, chore)
        self.linger(1)
        self.crash()

        def is_settled():
            length = bench.json("queue", "length", queue)
            # A job is set aside as its taker ends, when a child may still be at work.
            states = [one["state"] for name, one in bench.processes().items() if name in names]
            return length["waiting"] == length["taken"] == 0 and states.count("exited") >= FAILURES
        until(is_settled, f"the end of {chores}")
        bench.record["chores"].append({"bodies": chores, "set_aside": {
            message["body"]: message["deliveries"]
            for message in bench.json("queue", "list", queue)["messages"]}})
        bench.perdure("queue", "discard", queue, "--all")
        bench.attempt("kill", "--yes", *names)
        bench.attempt("wait", *names)
        until(lambda: bench.files_with([secret]), "the takers' variable to be on a disk")
        bench.perdure("rm", "--purge", "--yes", *names)
        bench.purged.append(secret)
        return chores

    def lose_feeder(self):
        """Another input must be refused, and the same one carried on."""
        name = self.chance.choice([name for name in self.bench.runs if name in PIPED_WORKERS])
        self.bench.await_progress()
        self.bench.inputs.cut(name)
        self.chance.choice([self.crash, lambda: None])()
        self.bench.await_progress()
        with self.bench.inputs.open(name, skipped_bytes=8) as other:
            self.bench.record["wrong_feeds"].append(
                self.bench.attempt("feed", name, stdin=other).returncode)
        self.bench.feed(name)
        return [name]

    def interrupt_down(self):
        """It is struck once it has stopped a process. `up` then starts only what it has ended."""
        bench = self.bench
        bench.await_progress()
        number = self.chance.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
        ended = bench.recorder.ended
        with bench.spawn("down") as command:
            while bench.recorder.ended == ended and command.poll() is None:
                time.sleep(0.001)
            command.send_signal(number)

        def all_stay_up():
            """A part that it had told to stop may still be running when `up` looks."""
            status = bench.attempt("up").returncode
            time.sleep(0.5)
            return status == 0 and all(bench.pids().values())
        until(all_stay_up, "every part to run")
        bench.record["downs"].append({"runs": list(bench.runs.values()), "end": time.time(),
                                      "status": command.returncode})
        bench.await_progress()

    def pay_by_command(self, key):
        result = self.bench.attempt("ledger", "transfer", "bank", "shop", 5, "--key", key,
                                    "--memo", f"outside {key}")
        if result.returncode == 0:
            self.bench.record["paid_outside"].append(str(key))
        return result.returncode == 0

    def pay_outside(self):
        """Commands race the workers for their keys."""
        self.amid_the_crash_of("ledger-0", lambda: self.pay_by_command(int(time.time() * 10)))

    def fresh_copy(self):
        """The whole site crashes just after the first payment that the copy lacks."""
        copy = self.snapshot("ledger-0")
        until(lambda: self.pay_by_command(secrets.token_hex(8)), "a payment")
        self.bench.kill(self.bench.parts)
        return self.impersonate("ledger-0", copy)

    def lock_outside(self):
        """A program of the host counts along with the workers."""
        def count():
            with (self.bench.dir / "storage-1" / "files" / lock.__name__).open("ab", 0) as file:
                try:
                    lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    number = os.fstat(file.fileno()).st_size // 32
                    time.sleep(0.01)
                    file.write(f"outside {number:023}\n".encode())
                except BlockingIOError:
                    pass
            time.sleep(0.01)
        lock = self.chance.choice([fcntl.flock, fcntl.lockf])
        until((self.bench.dir / "storage-1" / "files" / lock.__name__).exists, "a locked file")
        self.amid_the_crash_of("storage-1", count)
