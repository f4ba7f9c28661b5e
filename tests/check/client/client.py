"""The durable programs: the variable CLIENT names each as ROLE-NUMBER or ROLE-CASE-NUMBER. None has
any recovery code."""

import contextlib
import errno
import fcntl
import json
import mmap
import os
import signal
import sqlite3
import subprocess
import threading
import time

import features
import perdure
import sqlite_opens
from chain import CASE, NAME, ROLE, T, attempt, digest, rng, skewed

ACCOUNTS = [f"a{i}" for i in range(8)]


def nothing(_):
    return None


def message(m):
    return [m.id, m.body.decode()]


def identity():
    return [os.uname().nodename, os.getpid()]


def payer():

    def burst(server, ledger, thread):
        calls = []
        for _ in range(skewed([1, 1, 2, 5, 20])):
            source = skewed(ACCOUNTS)
            target, cents = rng.choice([a for a in ACCOUNTS if a != source]), rng.randint(1, 400)
            tag = T.ask("transfer", srv=server, h=thread, src=source, dst=target, cents=cents)
            calls.append((tag, ledger.start_transfer(source, target, cents, tag)))
            if rng.random() < 0.1:
                calls[-1][1].cancel()
        for tag, call in calls:
            T.settle(tag, call.wait)
        account = skewed(ACCOUNTS)
        T.do("balance", lambda _: ledger.balance(account), srv=server, account=account)

    def second_thread():
        ledger = perdure.Ledger.open("ledger-1")
        while not T.stop:
            burst("ledger-1", ledger, 1)
            time.sleep(0.06)

    thread = threading.Thread(target=second_thread)
    thread.start()
    ledger = perdure.Ledger.open("ledger-0")
    for _ in T.rounds():
        burst("ledger-0", ledger, 0)
    thread.join()


def producer():
    queues = [
        (s, q, perdure.Queue.open(s, q)) for s in ("queue-0", "queue-1") for q in ("jobs", "fifo")]
    for _ in T.rounds(0.08):
        (server, name, queue), calls = rng.choice(queues), []
        for _ in range(skewed([1, 1, 2, 6])):
            tag = T.ask("enqueue", srv=server, q=name)
            calls.append((tag, queue.start_enqueue(tag)))
            if rng.random() < 0.1:
                calls[-1][1].cancel()
        for tag, call in calls:
            T.settle(tag, call.wait)


def take_and_die(server):
    """A child takes a message, says which, and is killed."""
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        with contextlib.suppress(OSError):
            job = perdure.Queue.open(server, "jobs").try_take()
            os.write(writer, json.dumps([*message(job), time.time()]).encode())
        os.kill(os.getpid(), signal.SIGKILL)
    os.close(writer)
    said = os.read(reader, 999)
    os.close(reader)
    os.waitpid(child, 0)
    if not said:
        raise OSError(errno.EAGAIN, "empty")
    return json.loads(said)


def taker():
    servers = ["queue-0", "queue-1"]
    jobs = {s: perdure.Queue.open(s, "jobs") for s in servers}
    fifos = {s: perdure.Queue.open(s, "fifo") for s in servers}
    ledgers = {s: perdure.Ledger.open(s) for s in ("ledger-0", "ledger-1")}
    for _ in T.rounds(0.01):
        server, dice = rng.choice(servers), rng.random()
        if dice < 0.45 and ROLE != "victim":
            T.do("dequeue", lambda _: fifos[server].dequeue(rng.choice([0.002, 0.05])), message,
                 srv=server, q="fifo")
        elif dice > 0.97:
            T.do("take", lambda _: take_and_die(server), srv=server, q="jobs")
        else:
            ok, job = T.do("take", lambda _: jobs[server].take(rng.choice([0.002, 0.05])), message,
                           srv=server, q="jobs")
            if ok and rng.random() < 0.1:
                T.do("drop", lambda _: jobs[server].handle.close(), srv=server, id=job.id)
                jobs[server] = perdure.Queue.open(server, "jobs")
            elif ok:
                books = rng.choice(list(ledgers))
                T.do("transfer", lambda tag: ledgers[books].transfer("bank", "a0", 1, tag),
                     srv=books, h=0, src="bank", dst="a0", cents=1)
                time.sleep(0.2 if ROLE == "victim" else 0)
                # A child's exit closes its copy of the handle, which must not return the job.
                if rng.random() < 0.05:
                    os.waitpid(os.fork() or os._exit(0), 0)
                T.do("ack", lambda _: job.ack(), srv=server, id=job.id)


def leaser():
    ledgers = {s: perdure.Ledger.open(s) for s in ("ledger-0", "ledger-1")}
    for _ in T.rounds():
        server, term = rng.choice(list(ledgers)), rng.choice([0.3, 0.6, 1.5])
        ledger = ledgers[server]
        ok, lease = T.do("acquire", lambda _: perdure.Lease.acquire(ledger.handle, "L", term),
                         lambda granted: granted.token, srv=server, term=term)
        if not ok:
            continue
        about = dict(srv=server, token=lease.token)
        for _ in range(rng.randint(1, 8)):
            T.do("transfer", lambda tag: ledger.under(lease).transfer("bank", "a1", 1, tag), h=0,
                 src="bank", dst="a1", cents=1, **about)
            time.sleep(term * skewed([0.02, 0.1, 0.3, 1.05]))
            if rng.random() < 0.4:
                T.do("renew", lambda _: lease.renew(), **about)
            if not T.do("held", lambda _: lease.held(), **about)[1] and rng.random() < 0.5:
                break
        if rng.random() < 0.5:
            T.do("release", lambda _: lease.release(), **about)


def locker():
    """Writes at the file's end as it was when locked, without O_APPEND: only the lock keeps writes
    apart."""

    def section(tag, path):
        with open(path, "r+b", 0) as file:
            (fcntl.flock if path.endswith("flock") else fcntl.lockf)(file, fcntl.LOCK_EX)
            end, line = os.fstat(file.fileno()).st_size, f"{tag}\n".encode()
            os.pwrite(file.fileno(), line[:9], end)
            time.sleep(skewed([0.005, 0.05, 0.3]))
            os.pwrite(file.fileno(), line[9:], end + 9)
            os.fsync(file.fileno())
            return end

    def shared(path):
        with open(path, "rb", 0) as file:
            (fcntl.flock if path.endswith("flock") else fcntl.lockf)(file, fcntl.LOCK_SH)
            before = file.read()
            time.sleep(skewed([0.005, 0.05, 0.3]))
            T.expect("locks", "a file under a shared lock", len(before),
                     len(os.pread(file.fileno(), 1 << 20, 0)))

    for _ in T.rounds():
        name = skewed(["flock", "lockf"])
        if rng.random() < 0.3:
            T.do("shared", lambda _: shared(f"/m/{name}"))
        else:
            T.do("locked", lambda tag: section(tag, f"/m/{name}"), file=name)


def write_file(path, data, flags=os.O_TRUNC):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o666), "wb") as file:
        file.write(data)


def filer():
    logs = {f"log{i}": os.open(f"/m/log{i}", os.O_RDWR | os.O_APPEND) for i in range(3)}
    own, kept = [], []

    def append():
        name = skewed(list(logs))
        for _ in range(skewed([1, 2, 8])):
            pad = 70000 if rng.random() < 0.02 else rng.randint(0, 200)
            T.do("append", lambda tag: os.write(logs[name], f"{tag} {'x' * pad}\n".encode()),
                 file=name, pad=pad)
        if rng.random() < 0.5:
            T.do("fsync", lambda _: os.fsync(logs[name]), file=name)

    def tail():

        def read(_):
            start = max(os.fstat(logs[name]).st_size - 400, 0)
            data = os.pread(logs[name], 999, start)
            return [start, len(data), digest(data)]

        name = skewed(list(logs))
        T.do("tail", read, file=name)

    def claim():
        name = str(int(time.time() * 2))
        T.do("claim", lambda tag: write_file(f"/m/claims/{name}", tag.encode(), os.O_EXCL),
             name=name)

    def baton():
        ok, names = T.do("list", lambda _: os.listdir("/m/baton"))
        if ok and names:
            T.do("pass", lambda tag: os.rename(f"/m/baton/{names[0]}", f"/m/baton/{tag}"),
                 old=names[0])

    def publish():
        T.do(
            "publish", lambda tag: (write_file(f"/m/{NAME}.new", f"{tag}\n".encode() * 200),
                                    os.rename(f"/m/{NAME}.new", "/m/news")), nothing)

    def subscribe():

        def read(_):
            fd = os.open("/m/news", os.O_RDONLY)
            kept.append((fd, os.pread(fd, 99999, 0)))
            lines = kept[-1][1].decode("latin-1").split()
            return [sorted(set(lines)), len(lines)]

        T.do("news", read)
        if len(kept) > 20:  # Others have long since renamed over it.
            fd, before = kept.pop(0)
            T.do(
                "reread", lambda _: T.expect("handles", "a replaced file", digest(before),
                                             digest(os.pread(fd, 99999, 0))))
            os.close(fd)

    def edit():
        """Edits, renames and unlinks open files whose names are used again, and compares them with
        a model."""

        def step(tag):
            path = f"/m/{NAME}.{rng.randrange(3)}"
            if len(own) < 5:
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(path)
                own.append((os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL), bytearray()))
            fd, model = rng.choice(own)
            for _ in range(rng.randint(1, 4)):
                at, data = rng.randrange(9000), tag.encode() * skewed([1, 30, 300, 3000])
                if rng.random() < 0.25:
                    os.ftruncate(fd, at)
                    model[:] = model[:at].ljust(at, b"\0")
                else:
                    os.pwrite(fd, data, at)
                    model[:] = model[:at].ljust(at, b"\0") + data + model[at + len(data):]
            with contextlib.suppress(FileNotFoundError):
                skewed([
                    nothing, lambda p: os.rename(p, f"/m/{NAME}.{rng.randrange(3)}"),
                    os.unlink])(path)
            os.fsync(fd)
            fd, model = rng.choice(own)
            T.expect("handles", "an open file", digest(model), digest(os.pread(fd, 1 << 19, 0)))
            if rng.random() < 0.1:
                os.close(own.pop(0)[0])

        if not T.do("edit", step)[0]:
            while own:
                with contextlib.suppress(OSError):
                    os.close(own.pop()[0])

    def folders():

        def step(tag):  # Each of these fails if it runs twice.
            os.mkdir(f"/m/{tag}")
            write_file(f"/m/{tag}/a", tag.encode(), os.O_EXCL)
            os.link(f"/m/{tag}/a", f"/m/{tag}/b")
            os.symlink("b", f"/m/{tag}/c")
            os.rename(f"/m/{tag}", f"/m/{tag}.moved")
            os.unlink(f"/m/{tag}.moved/a")
            with open(f"/m/{tag}.moved/c") as file:
                T.expect("once-files", "a linked file", tag, file.read())
            os.unlink(f"/m/{tag}.moved/b")
            os.unlink(f"/m/{tag}.moved/c")
            os.rmdir(f"/m/{tag}.moved")

        T.do("folders", step)

    def inherit():
        # A child and the program that it becomes share the offset of an unlinked file.
        def step(tag):
            with open(f"/m/{tag}", "x+b", 0) as file:
                os.unlink(f"/m/{tag}")
                file.write(b"parent ")
                if subprocess.run(["/bin/echo", tag], stdout=file,
                                  stderr=subprocess.DEVNULL).returncode:
                    raise OSError(errno.ENOSPC, "the child could not write")
                file.write(b"again")
                os.fsync(file.fileno())
                T.expect("handles", "an inherited file", f"parent {tag}\nagain",
                         os.pread(file.fileno(), 999, 0).decode())

        T.do("inherit", step)

    for _ in T.rounds(0.02):
        rng.choice(2 *
                   [append, append, tail, claim, baton, publish, subscribe, edit, edit, folders] +
                   [inherit])()
    for name, fd in logs.items():
        T.do("fsync", lambda _: os.fsync(fd), file=name)


def family():
    """One count is kept in memory, in /tmp and in a shell, and they must agree. It also counts
    signals."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    T.note("listening")
    shell = subprocess.Popen([
        "/bin/sh", "-c", 'n=0; while read l; do n=$((n+1)); echo $n $l; done'],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    pages, count, tags = bytearray(16 << 20), 0, {}
    for _ in T.rounds():
        count, tag = count + 1, T.note("round")
        shell.stdin.write(f"{tag}\n")
        with open("/tmp/count", "a") as file:
            file.write("x")
        for _ in range(30):
            page = rng.randrange(4096) * 4096
            if pages[page:page + 40].rstrip(b"\0") != tags.get(page, b""):
                T.expect("instant", "a page",
                         tags.get(page, b"").hex(), pages[page:page + 40].hex())
            tags[page] = tag.encode()[-40:]
            pages[page:page + 40] = tags[page].ljust(40, b"\0")
        T.expect("instant", "shell and /tmp", f"{count} {tag}\n{count}",
                 f"{shell.stdout.readline()}{os.path.getsize('/tmp/count')}")
        if rng.random() < 0.15:
            T.do(
                "spawn", lambda tag: subprocess.run([
                    "/bin/sh", "-c", f"/bin/echo '{tag} ' | cat >> /m/spawned"], stderr=subprocess.
                                                    DEVNULL).returncode, file="spawned", pad=0)
        if signal.sigtimedwait([signal.SIGUSR1], 0):
            T.note("signal")
    os.unlink("/tmp/count")
    shell.stdin.close()
    shell.wait()


def staler():
    """Counts on servers whose data is lost now and then. A handle must count on, or be stale for
    good."""

    def on_ledger():
        ledger, account = perdure.Ledger.open("ledger-2"), os.urandom(6).hex()
        ledger.open_account(account + "s", 10**9)
        ledger.open_account(account)
        return lambda _: ledger.transfer(account + "s", account, 1).to_balance

    def on_file():
        file = open(f"/s/{os.urandom(6).hex()}", "ab", 0)
        return lambda _: (file.write(b"x"), os.fsync(file.fileno()),
                          os.fstat(file.fileno()).st_size)[2]

    handles, stale, made = {}, [], 0
    for _ in T.rounds():
        kind = rng.choice([on_ledger, on_file])
        if kind not in handles:
            ok, count = T.do("reopen", lambda _: kind(), nothing, on=kind.__name__)
            if not ok:
                continue
            handles[kind] = (made := made + 1, count)
        number, count = rng.choice(stale) if stale and rng.random() < 0.2 else handles[kind]
        if not T.do("count", count, handle=number)[0] and number == handles[kind][0]:
            stale.append(handles.pop(kind))


def banker():
    """Several writers of one SQLite file. Each row counts the rows before it."""

    def commit(tag):
        sqlite_opens.errors.clear()
        try:
            with contextlib.closing(sqlite3.connect("/m/bank.db", timeout=0.5,
                                                    isolation_level=None)) as db:
                db.execute("BEGIN IMMEDIATE")
                db.execute("CREATE TABLE IF NOT EXISTS rows (n, tag, pad)")
                [n] = db.execute("SELECT coalesce(max(rowid), 0) FROM rows").fetchone()
                db.execute("INSERT INTO rows VALUES (?, ?, zeroblob(?))",
                           (n, tag, rng.randrange(3000)))
                db.execute("COMMIT")
                return n
        except sqlite3.Error as error:
            number = (errno.EBUSY if "locked" in str(error)
                      else errno.ENOSPC if "disk is full" in str(error)
                      else sqlite_opens.errors[-1]
                      if "unable to open" in str(error) and sqlite_opens.errors else errno.EIO)
            raise OSError(number, str(error))

    sqlite_opens.watch()
    for _ in T.rounds(0.1):
        T.do("sql", commit)


def holder():
    """Holds messages, leases and a lock for an hour, but is ended first. Then its heir wants
    them."""
    case = CASE
    queues = [perdure.Queue.open(server, case) for server in ("queue-0", "queue-1")]
    ledgers = [perdure.Ledger.open(server) for server in ("ledger-0", "ledger-1")]
    file = open(f"/m/{case}", "a+b", 0)
    if ROLE == "holder":
        for queue in queues:
            queue.enqueue(case)
        perdure.journal("j").append(case)
    wanted = [lambda: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)]
    wanted += [
        lambda ledger=ledger: perdure.Lease.acquire(ledger.handle, case, 3600)
        for ledger in ledgers]
    wanted += [queue.try_take for queue in queues if ROLE == "heir"]
    names = ["lock", "ledger-0", "ledger-1", "queue-0", "queue-1"]
    signal.signal(signal.SIGTERM, lambda *_: (file.write(b"bye"), os._exit(0)))
    deadline, held = time.monotonic() + 40, {}
    while len(held) < len(wanted) and time.monotonic() < deadline:
        for name, get in zip(names, wanted):
            with contextlib.suppress(OSError):
                held[name] = held[name] if name in held else get()
        time.sleep(0.1)
    for name in names if ROLE == "heir" else ():
        T.expect("let-go", f"whether it got what an ended process held on {name}", True, name
                 in held)
    if ROLE == "heir" and case.startswith("exit"):
        T.expect("once-files", "a write just before an exit", "bye",
                 os.pread(file.fileno(), 99, 0).decode())
    if ROLE == "holder":
        T.note("done")
        T.flush()
        for queue in queues:  # Last, since even a word to the recorder is a change after a take.
            held[queue] = queue.take()
        time.sleep(3600)


def silent():
    """Gives no output, so only a checkpoint saves it. After a resume it says when it last ran."""
    T.note("done")
    T.flush()
    resumes, last = perdure.status().resumes, 0
    while (now := time.time()) and perdure.status().resumes == resumes:
        last = now
        time.sleep(0.02)
    T.note("woke", last=last)


def echo():
    while data := os.read(0, rng.choice([7, 100, 5000])):
        T.note("input", data=data.decode())
        os.write(1, data)
        if rng.random() < 0.1:
            T.flush()


def timer():
    """Pays with a timeout, and tries what it was not granted."""
    ledger, allowance, me = perdure.Ledger.open("ledger-0"), 4, identity()

    def wait(call, of):
        began, resumes = time.monotonic(), perdure.status().resumes
        try:
            return call.wait(allowance)
        except perdure.CallError:
            if not call.in_flight:
                raise
        finally:
            T.note("waited", of=of, allowance=allowance, took=time.monotonic() - began,
                   timed_out=call.in_flight, resumed=perdure.status().resumes != resumes)
        return call.wait()

    for _ in T.rounds(0.1):
        T.do("transfer",
             lambda tag: wait(ledger.start_transfer("bank", "a2", 1, tag), int(tag.split(":")[1])),
             srv="ledger-0", h=0, src="bank", dst="a2", cents=1)
        if rng.random() < 0.05:
            T.expect("identity", "its host name and process ID", me, identity())
            T.expect("grants", "a server that was not granted", False,
                     attempt(lambda: bool(perdure.Handle.attach("storage-1"))) is True)
            for path in ("/m/../server.db", "/m/claims/../../server.db", "/m/upward/server.db"):
                T.expect("grants", f"{path}, above its mount", False, os.path.exists(path))


def relay():
    """Is upgraded with a transfer in flight, and with a lease that its successor needs."""
    ledger, lease, deadline = perdure.Ledger.open("ledger-0"), "EAGAIN", time.monotonic() + 40
    while lease == "EAGAIN" and time.monotonic() < deadline:
        lease = attempt(lambda: perdure.Lease.acquire(ledger.handle, NAME, 3600))
        time.sleep(0.05)
    if os.environ["RELEASE"] != "0":
        T.expect("upgrades", "whether the old program's lease was let go", True,
                 isinstance(lease, perdure.Lease))
    for _ in T.rounds(0.05):
        wanted = perdure.upgrade_wanted()
        tag = T.ask("transfer", srv="ledger-0", h=0, src="bank", dst="a3", cents=1, at_point=wanted)
        if wanted:
            T.flush()
        call = ledger.start_transfer("bank", "a3", 1, tag)
        if wanted:
            perdure.upgrade_point()
        T.settle(tag, call.wait)


def chatty():
    """Outruns its limits on what is kept."""
    for _ in T.rounds():
        T.do("print", lambda tag: os.write(1, f"{tag}\n".encode()))
        T.do("journal", lambda tag: perdure.journal("j").append(f"{tag}\n"))


def spender():
    """Changes three servers just after their folders were copied. If it stays, it then asks them
    again."""
    ledger, queue = perdure.Ledger.open("ledger-3"), perdure.Queue.open("queue-2", CASE)
    file = open(f"/x/{CASE}", "a+b", 0)
    T.ready()
    ledger.transfer(CASE, "sink",
                    100), queue.enqueue(CASE), file.write(b"spent"), os.fsync(file.fileno())
    if CASE.startswith("running"):
        T.ready()
        for want, read in ((0, lambda: ledger.balance(CASE)), (1, lambda: queue.length().waiting),
                           (5, lambda: len(os.pread(file.fileno(), 99, 0)))):
            got = attempt(read)
            T.expect("own-past", "what it had changed itself", want,
                     want if got == "ESTALE" else got)
        attempt(file.close)


def writer():
    """Makes a file of one block, and on its cue overwrites the start."""
    with open(f"/x/{CASE}", "w+b", 0) as file:
        file.write(bytes(4096))
        os.fsync(file.fileno())
        T.ready()
        T.do("overwrite", lambda tag:
             (os.pwrite(file.fileno(), tag.encode(), 0), os.fsync(file.fileno())), nothing)


def keeper():
    """Appends to three open files while their server is moved."""
    files = {how: open(f"/x/{CASE}.{how}", "a+b", 0) for how in ("named", "renamed", "unlinked")}
    os.rename(f"/x/{CASE}.renamed", f"/x/{CASE}.new")
    os.unlink(f"/x/{CASE}.unlinked")
    count = 0
    for count, _ in enumerate(T.until_cue(0.1), 1):
        for file in files.values():
            attempt(lambda: (file.write(b"x"), os.fsync(file.fileno())))
    for how, file in files.items():
        T.expect("moved-folder", f"the length of an open, {how} file", count,
                 attempt(lambda: len(os.pread(file.fileno(), 9999, 0))))
        attempt(file.close)


def sharer():
    """Locks two files and appends to a third, beside a program of the server's host."""
    with open(f"/x/{CASE}", "ab", 0) as log, open(f"/x/{CASE}.flock",
                                                  "wb") as one, open(f"/x/{CASE}.lockf",
                                                                     "wb") as other:
        fcntl.flock(one, fcntl.LOCK_EX)
        fcntl.lockf(other, fcntl.LOCK_EX)
        for _ in T.until_cue(0.01):
            for _ in range(rng.randint(1, 30)):
                T.do("share", lambda tag: log.write(f"{tag}\n".encode()))
            os.fsync(log.fileno())


def counter():
    """Reads a count under a lock, and on its cue adds one. The host has changed it meanwhile."""
    write_file(f"/x/{CASE}", b"0")
    lock, file = open(f"/x/{CASE}.lock", "wb"), open(f"/x/{CASE}", "r+b", 0)
    fcntl.flock(lock, fcntl.LOCK_EX)
    count = int(file.read())
    # With its lock lost it can send nothing, not even to ask for its cue. So that is a signal.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    T.note("ready", stage=1)
    T.flush()
    signal.sigwait([signal.SIGUSR1])
    print(attempt(lambda: os.pwrite(file.fileno(), b"%d" % (count + 1), 0)), flush=True)


def worker():
    """Works in a folder that a mover renames, and replaces with another."""
    os.mkdir(f"/m/{CASE}")
    os.chdir(f"/m/{CASE}")
    write_file("input", b"its own")
    T.ready()
    T.expect("working-folder", "a file in its working folder", "its own",
             attempt(lambda: open("input").read()))


def mover():
    os.rename(f"/m/{CASE}", f"/m/{CASE}.done")
    os.mkdir(f"/m/{CASE}")
    write_file(f"/m/{CASE}/input", b"another job's")


def hog():
    """Rewrites 16 MiB that do not compress, each second."""
    heap = bytearray(16 << 20)
    for _ in T.until_cue(1):
        block = rng.randbytes(1 << 20)
        for at in range(0, len(heap), len(block)):
            heap[at:at + len(block)] = block


def forker():
    heap = bytearray(800 << 20)
    heap[::4096] = b"x" * (len(heap) // 4096)
    for _ in range(2):
        child = os.fork() or os._exit(heap[::4096].count(b"x") != len(heap) // 4096)
        T.expect("neighbours", "the status of a large child", 0, os.waitpid(child, 0)[1])


def mapper():
    with open(f"/x/{CASE}", "w+b", 0) as file:
        os.pwrite(file.fileno(), b"end", (300 << 20) - 3)
        T.expect("neighbours", "the end of a large mapping", "end",
                 mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)[-3:].decode())
    os.unlink(f"/x/{CASE}")


def scribe():
    """Journals for as long as its site lasts, and tells of each write at once."""
    for _ in T.until_cue(0.04):
        T.do("journal", lambda tag: perdure.journal("j").append(f"{tag}\n"))


def saver():
    """Replaces a file in each of several ways, and renames only if it has been told of no error."""

    def by_calls(name, meanwhile):
        with open("draft", "wb", 0) as file:
            if file.write(new) != len(new):
                raise OSError(errno.ENOSPC, "a short write")
            meanwhile(file.fileno())
            os.fsync(file.fileno())
        os.rename("draft", name)

    def by_shell(name, script):
        if subprocess.run(["/bin/bash", "-c", f"{script} && mv draft {name}"],
                          stderr=subprocess.DEVNULL).returncode:
            raise OSError(errno.ENOSPC, "the script failed")

    old, new = b"the only copy", b"new".rjust(1_000_000)
    ways = dict(plain=(by_calls, nothing),
                copy_closed=(by_calls, lambda fd: attempt(lambda: os.close(os.dup(fd)))),
                child_exits=(by_calls, lambda _: os.waitpid(os.fork() or os._exit(0), 0)),
                shell=(by_shell, "printf %1000000s new > draft && sync draft"))
    os.chdir(f"/m/{CASE}")
    for name in ways:
        write_file(name, old)
    T.ready()
    for name, (save, how) in ways.items():
        tag = T.ask("save", name=name, size=len(new), old=digest(old), new=digest(new))
        T.flush()
        T.settle(tag, lambda: save(name, how))
        attempt(lambda: os.unlink("draft"))


def foreman():
    """Kills a forked worker that waits for a message. One that is sent afterwards must reach the
    next who asks."""
    queue, how = perdure.Queue.open("queue-2", CASE), CASE.rstrip("0123456789")
    T.ready()
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        os.write(writer, b"x")
        attempt(getattr(queue, how))
        os._exit(0)
    os.read(reader, 1)
    time.sleep(1.5)
    os.kill(child, rng.choice([signal.SIGKILL, signal.SIGTERM]))
    waited = os.WIFSIGNALED(os.waitpid(child, 0)[1])
    time.sleep(0.5)
    # On the first handle it might wait behind the worker's call.
    perdure.Queue.open("queue-2", CASE).enqueue(CASE)
    got = attempt(lambda: getattr(queue, how)(5).body.decode())
    if waited:
        T.expect("abandoned-waits", f"a message sent after a worker was killed in {how}", CASE, got)


def alarmed():
    """A handler raises while it waits for a call. It catches that, and asks again."""

    class Alarm(Exception):
        pass

    def ring(*_):
        raise Alarm

    how = CASE.rstrip("0123456789")
    if how == "transfer":
        ledger = perdure.Ledger.open("ledger-3")
        ledger.open_account(CASE + "s", 100)
        ledger.open_account(CASE)
    else:
        queue = perdure.Queue.open("queue-2", CASE)
        queue.enqueue(CASE)
    signal.signal(signal.SIGALRM, ring)
    T.ready()
    wait = ledger.start_transfer(CASE +
                                 "s", CASE, 100).wait if how == "transfer" else getattr(queue, how)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.7)
        wait()
        signal.setitimer(signal.ITIMER_REAL, 0)
    except Alarm:
        if how == "transfer":  # EALREADY says that the outcome was given, and denies nothing.
            told = attempt(lambda: wait() and "paid")
            T.expect("interrupted-calls", f"the payee's balance, after a second wait said {told}",
                     ledger.balance(CASE) if told == "EALREADY" else 100 * (told == "paid"),
                     ledger.balance(CASE))
        else:
            T.expect("interrupted-calls", f"the one message, after a handler raised in {how}", CASE,
                     attempt(lambda: wait(8).body.decode()))


def flood():
    T.ready()
    with contextlib.suppress(OSError):
        while True:
            os.write(1, rng.randbytes(1 << 20))


victim, heir = taker, holder
if NAME.endswith("-2"):  # Signals interrupt its calls, and Python repeats any that gives EINTR.
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
T.note("start", identity=identity(), release=int(os.environ["RELEASE"]))
T.flush()
(vars(features) | globals())[ROLE]()
signal.setitimer(signal.ITIMER_REAL, 0)
T.note("done", resumes=perdure.status().resumes)
T.flush()
