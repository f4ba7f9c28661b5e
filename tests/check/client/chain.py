"""Each client keeps a hash chain of all that it asks and is told, salted with fresh randomness. A
request carries its place in the chain, its tag, so an effect of a history that was later undone
cannot be explained. The chain goes to the recorder only now and then, since each send makes Perdure
commit."""

import errno
import hashlib
import json
import os
import random
import socket
import threading
import time

import perdure

NAME, RECORDER = os.environ["CLIENT"], os.environ["RECORDER"]
ROLE, CASE, *_ = NAME.split("-") + [""]
rng = random.Random(os.environ["SEED"] + NAME)


def digest(data):
    return hashlib.sha1(data).hexdigest()[:10]


def skewed(items):
    return items[int(len(items) * rng.random()**2.5)]


class Trace:

    def __init__(self):
        self.who = f"{NAME}.{os.urandom(3).hex()}"
        self.count, self.head, self.frames, self.unsent = 0, "", 0, []
        self.link, self.stop, self.due, self.lock = None, False, 0, threading.RLock()
        self.stage, self.cue = 0, 0

    def note(self, kind, **fields):
        with self.lock:
            body = json.dumps(
                dict(k=kind, t=time.time(), mono=time.monotonic(), salt=os.urandom(3).hex(),
                     **fields))
            self.head = digest((self.head + body).encode())
            self.unsent.append([self.count, self.head, body])
            self.count += 1
            return f"{self.who}:{self.count - 1}:{self.head}"

    def ask(self, op, **fields):
        tag = self.note("ask", op=op, **fields)
        if ROLE == "victim":  # It may be replaced at any moment.
            self.flush()
        return tag

    def settle(self, tag, action, show=lambda value: value):
        """Runs the action, records its outcome, and gives (whether it succeeded, its value)."""
        of = int(tag.split(":")[1])
        try:
            value = action()
        except OSError as error:
            self.note("got", of=of, err=errno.errorcode[error.errno], why=str(error)[:120])
            return False, error.errno
        self.note("got", of=of, val=show(value))
        return True, value

    def do(self, op, action, show=lambda value: value, **fields):
        tag = self.ask(op, **fields)
        return self.settle(tag, lambda: action(tag), show)

    def flush(self):
        while self.unsent:
            with self.lock:
                batch = self.unsent[:]
            self.frames += 1
            try:
                self.link = self.link or socket.create_connection((RECORDER, 7000), 5)
                self.link.sendall(json.dumps([self.who, self.frames, batch]).encode() + b"\n")
                if not (reply := self.link.recv(1)):
                    raise ConnectionResetError
            except OSError:
                self.link = self.link and self.link.close()
                time.sleep(0.05)
                continue
            self.stop, self.cue = reply == b"S", reply[0] - ord("0")
            with self.lock:
                del self.unsent[:len(batch)]

    def rounds(self, pause=0.03):
        """Yields until the recorder says to stop. In between it writes output and journals, and
        sleeps."""
        while not self.stop:
            yield
            if rng.random() < 0.15:
                self.do("print", lambda tag: os.write(1, f"{tag}\n".encode()))
            if rng.random() < 0.15:
                self.do("journal", lambda tag: perdure.journal("j").append(f"{tag}\n"))
            nap = rng.random() * pause * 2
            self.do("sleep", lambda _: time.sleep(nap),
                    s=nap) if rng.random() < 0.1 else time.sleep(nap)
            if time.monotonic() > self.due:
                self.flush()
                self.due = time.monotonic() + rng.random()

    def until_cue(self, pause=0.03):
        """Says that the next stage is reached, and yields until the recorder says to go on."""
        self.stage += 1
        while self.cue < self.stage:
            self.note("ready", stage=self.stage)
            self.flush()
            if self.cue < self.stage:
                yield
                time.sleep(pause)

    def ready(self):
        for _ in self.until_cue():
            pass

    def expect(self, promise, what, want, got):
        self.note("expect", promise=promise, what=what, want=want, got=got)


T = Trace()


def attempt(action):
    """Its value, or the name of its error."""
    try:
        return action()
    except OSError as error:
        return errno.errorcode[error.errno]
