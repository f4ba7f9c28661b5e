"""The clients of ../features.py."""

import contextlib
import hashlib
import mmap
import os
import signal
import site
import socket
import threading
import time
from pathlib import Path

import perdure
from chain import CASE, NAME, T, attempt, digest, rng

PAGE, MAPPED_PAGES = 4096, 6000


def failer():
    """Pays and fails, with a lease that its next run needs."""
    ledger, lease, deadline = perdure.Ledger.open("ledger-0"), "EAGAIN", time.monotonic() + 40
    perdure.journal("runs").append(f"{T.who}\n")
    T.note("run", found=Path("/perdure/journal/runs").read_text().split())
    while lease == "EAGAIN" and time.monotonic() < deadline:
        lease = attempt(lambda: perdure.Lease.acquire(ledger.handle, NAME, 3600))
        time.sleep(0.05)
    T.expect("restarts", "whether the last run's lease was let go", True,
             isinstance(lease, perdure.Lease))
    T.do("transfer", lambda tag: ledger.transfer("bank", "a3", 1, tag), srv="ledger-0", h=0,
         src="bank", dst="a3", cents=1)
    T.note("done")
    T.flush()
    time.sleep(rng.random())
    os._exit(3) if os.urandom(1)[0] % 2 else os.kill(os.getpid(), signal.SIGSEGV)


def teller():
    """Answers each caller with fresh randomness, which only a committed log can repeat."""
    listener = socket.create_server(("127.0.0.1", 8080))
    listener.settimeout(0.1)

    def serve():
        with listener.accept()[0] as caller:
            caller.settimeout(1)
            if request := caller.recv(99).decode():
                T.note("told", request=request, reply=(reply := os.urandom(8).hex()))
                caller.sendall(reply.encode())

    for _ in T.until_cue(0):
        for _ in range(20):
            with contextlib.suppress(OSError):
                serve()


def committer():
    """Counts in rows of its own, so that a redo has no rival."""
    site.main()
    import psycopg2
    connection = psycopg2.connect("postgresql://check@localhost/postgres")
    connection.autocommit = CASE.startswith("auto")
    cursor = connection.cursor()
    cursor.execute("SET app.writer = %s; SET synchronous_commit = off", [NAME])

    def commit(tag):
        try:
            cursor.execute("SELECT count(*) FROM counts WHERE who = current_setting('app.writer')")
            [count] = cursor.fetchone()
            cursor.execute("INSERT INTO counts VALUES (%s, %s, %s)", [NAME, count, tag])
            time.sleep(rng.random() * 0.05)
            connection.commit()
            return count
        except psycopg2.Error as error:
            return repr(error)

    for _ in T.until_cue(0):
        for _ in range(5):
            T.do("commit", commit)


def spinner():
    """Hashes memory that another thread writes, so each digest depends on where its turns ended."""
    memory, ticks, done = bytearray(16 << 20), [0], threading.Event()

    def tick():
        while not done.wait(0.001):
            ticks[0] += 1
            memory[ticks[0] % 16 << 20] = ticks[0] % 251

    threading.Thread(target=tick).start()
    before = ticks[0]
    hashlib.pbkdf2_hmac("sha512", b"", b"", 10**6)
    T.expect("pre-emption", "whether a thread ran beside a long computation", True,
             ticks[0] > before + 2)
    for _ in T.until_cue():
        for _ in range(3):
            seen = digest(memory)
            T.do("hash", lambda _: perdure.journal("j").append(seen), seen=seen)
    done.set()


def surveyor():
    """Maps one file in both ways and another privately, and reads most of them only after others
    have changed them."""

    def page(number):
        return f"{CASE} {number}".encode().ljust(PAGE, b".")

    def look(numbers):
        for mapping in mappings:
            T.expect("mappings", "pages of another version", [],
                     [n for n in numbers if mapping[n * PAGE:(n + 1) * PAGE] != page(n)][:5])

    mappings = []
    for how, ways in dict(shared=[mmap.MAP_SHARED, mmap.MAP_PRIVATE],
                          private=[mmap.MAP_PRIVATE]).items():
        Path(f"/m/{CASE}.{how}").write_bytes(b"".join(map(page, range(MAPPED_PAGES))))
        with open(f"/m/{CASE}.{how}", "rb") as file:
            mappings += [mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ) for flags in ways]
    for _ in T.until_cue(0.3):
        look([rng.randrange(MAPPED_PAGES // 3)])
    look(range(MAPPED_PAGES))


def outsider():
    """Uses its few rights, and asks for what lies beside each, on handles old and new."""
    ledger, queue = perdure.Ledger.open("ledger-0"), perdure.Queue.open("queue-0", NAME)
    file = os.open("/m/log0", os.O_RDONLY)
    refused = {
        "an append": ("EROFS", lambda: open("/m/log0", "a")),
        "a new file": ("EROFS", lambda: open(f"/m/{NAME}", "x")),
        "a truncation": ("EROFS", lambda: os.truncate("/m/log0", 0)),
        "a removal": ("EROFS", lambda: os.remove("/m/log1")),
        "a rename": ("EROFS", lambda: os.rename("/m/log2", f"/m/{NAME}")),
        "a change of mode": ("EROFS", lambda: os.chmod(file, 0)),
        "a handle past the mount": ("EACCES", lambda: perdure.Handle.attach("storage-0")),
        "its payee's money": ("EACCES", lambda: ledger.transfer("a3", "bank", 1, NAME)),
        "another payee": ("EACCES", lambda: ledger.transfer("bank", "a2", 1, NAME)),
        "another balance": ("EACCES", lambda: perdure.Ledger.open("ledger-0").balance("a2")),
        "a new account": ("EACCES", lambda: ledger.open_account(NAME, 5)),
        "another queue": ("EACCES", lambda: perdure.Queue.open("queue-0", "jobs"))}

    def ask():
        for what, (error, action) in refused.items():
            T.expect("rights", what, error, str(attempt(action)))
        T.do("transfer", lambda tag: ledger.transfer("bank", "a3", 1, tag), srv="ledger-0", h=0,
             src="bank", dst="a3", cents=1)
        T.expect("rights", "its own queue's length", 0, attempt(lambda: queue.length().waiting))

    for _ in T.until_cue():
        ask()
    ask()


def sundial():
    """Each `ready` holds a reading of both clocks."""
    for _ in range(3):
        T.ready()


def bookkeeper():
    """Writes each tag to three servers, a journal and its memory, which it prints in the end."""
    ledger, queue = perdure.Ledger.open("ledger-0"), perdure.Queue.open("queue-0", NAME)
    file, tags = open(f"/m/{NAME}", "ab", 0), []

    def book(tag):
        calls = [ledger.start_transfer("bank", "shop", 1, tag), queue.start_enqueue(tag),
                 perdure.journal("j").start_append(f"{tag}\n")]
        file.write(f"{tag}\n".encode())
        tags.append(tag)
        for call in calls:
            call.wait()

    for _ in T.until_cue(0.01):
        for _ in range(3):
            T.do("book", book)
    print(*tags)
    perdure.journal("queue").append(
        " ".join(queue.dequeue().body.decode() for _ in range(queue.length().waiting)))
