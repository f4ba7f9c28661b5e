"""case.py, in mount, network and process namespaces of its own, so all that it starts or mounts
ends with it. Needs root. A failed set-up, or a script that runs too long, gives status 2."""
import os
import shutil
import subprocess
import sys
import tempfile

if not os.environ.get("KNOWN_DIR"):
    scratch = tempfile.mkdtemp(prefix="k.", dir=os.environ.get("WORK", "/var/tmp"))
    os.chmod(scratch, 0o755)
    try:
        sys.exit(
            subprocess.call(
                [
                    "unshare",
                    "-nmpf",
                    "--mount-proc",
                    "--kill-child",
                    "bash",
                    "-c",
                    '"$@"; exit $?',
                    "-",
                    sys.executable,
                    "-uB",
                    *sys.argv,
                ],
                env={
                    **os.environ,
                    "KNOWN_DIR": scratch,
                    "TMPDIR": scratch,
                    "WORK": scratch,
                    "XDG_STATE_HOME": scratch + "/state",
                },
            )
        )
    finally:
        shutil.rmtree(scratch, ignore_errors=True)

import glob

import case
import atexit
import json
import signal
from case import (
    ours,
    output,
    native,
    SH_HEAD,
    C_HEAD,
    FILES,
    LIBRARY,
    MOUNT,
    NOBODY,
    PERDURE,
    PREFIX,
    PYTHON,
    PY_HEAD,
    SITE,
    TMP,
    broke,
    build,
    compare,
    crash,
    finish,
    give_up,
    kill,
    logs,
    parts,
    perdure,
    result,
    start,
    state,
    until,
    verdict,
)

CONTROL = os.environ.get("CONTROL") == "1"
ONLY_STORAGE = ["--pinned", "--queue", 0, "--ledger", 0]
ONLY_LEDGER = ["--storage", 0, "--queue", 0]
WORKER = [*LIBRARY, "--grant", "queue-*", "--grant", "ledger-*"]


def need(condition, text):
    if not condition:
        give_up(text)


def sh(*command):
    return subprocess.run(
        list(map(str, command)), check=True, text=True, capture_output=True
    ).stdout.strip()


def use(name):
    """Later commands go to the site in this folder."""
    case.SITE = f"{TMP}/{name}"
    return case.SITE


def attempt(*args, timeout=40):
    """A command's result, with status 124 if it does not end."""
    try:
        return perdure(*args, check=False, timeout=timeout)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(args, 124, "", f"no answer in {timeout} s")


def launch(*args, under=(), **more):
    """A command in the background."""
    options = (
        dict(
            cwd=TMP,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        | more
    )
    return subprocess.Popen(
        [*under, PERDURE, *map(str, args)], env={**os.environ, "PERDURE_DIR": case.SITE}, **options
    )


def said(done):
    return " ".join((done.stdout + done.stderr).split()).replace(TMP + "/", "")


def python(source, *arguments):
    return [PYTHON, "-uc", PY_HEAD + source, *map(str, arguments)]


def reach(name, word="ready", limit=60):
    until(lambda: word in logs(name) or state(name).get("state") in ("exited", "parked"), limit)
    need(word in logs(name), f"{name} never printed '{word}': {logs(name)[-400:]!r}")


def ended(name, limit=60):
    """Its output on one line."""
    return " | ".join(line for line in finish(name, limit).splitlines() if line != "ready")


def write(path, text, mode="w"):
    with open(path, mode) as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())


def read(path):
    with open(path) as file:
        return file.read()


def put(name, text=""):
    write(TMP + "/put", text)
    perdure("storage", "put", TMP + "/put", "/" + name)


def remove(*patterns):
    sh("rm", "-rf", "--", *[path for pattern in patterns for path in glob.glob(pattern)])


def move_by_copying(folder):
    os.rename(folder, TMP + "/moved")
    sh("cp", "-a", TMP + "/moved", folder)
    remove(TMP + "/moved")


def new_disk(image, size="64M"):
    sh("truncate", "-s", size, image)
    sh(
        "mkfs.ext4",
        "-q",
        "-F",
        "-m0",
        "-b4096",
        "-I256",
        "-E",
        "lazy_itable_init=1,lazy_journal_init=1",
        image,
    )


def mount(image, folder):
    os.makedirs(folder, exist_ok=True)
    sh("mount", "-o", "loop", image, folder)


def unmount(folder):
    need(
        until(lambda: subprocess.run(["umount", folder], capture_output=True).returncode == 0, 20),
        "the disk stayed busy",
    )


def part(name):
    return next(
        one
        for one in json.loads(perdure("status", "--json", check=False).stdout)["parts"]
        if one["name"] == name
    )


def open_accounts(*server):
    perdure("ledger", "open", "firm", 1000, *server)
    perdure("ledger", "open", "carrier", *server)


def payments(*server):
    """The memo of each transfer."""
    return [
        one["memo"]
        for one in json.loads(perdure("ledger", "entries", "--json", *server).stdout)["entries"]
        if one["id"]
    ]


atexit.unregister(case.clean_up)
atexit.register(lambda: print(result[0], flush=True))
atexit.register(case.keep_evidence)
signal.signal(signal.SIGALRM, lambda *_: give_up("not finished after 225 s"))
signal.alarm(225)
os.environ.pop("TMPDIR")
sh("ip", "link", "set", "lo", "up")


def personal(*args, folder="work", **more):
    """Starts a command on a personal site. Its /tmp is the case's own."""
    if not os.path.exists(TMP + "/tmp"):
        os.mkdir(TMP + "/tmp")
        os.chmod(TMP + "/tmp", 0o1777)
        need(
            not any(path.startswith("/tmp/") for path in (TMP, PREFIX, PERDURE)),
            "neither WORK nor Perdure may be in /tmp",
        )
        sh("mount", "--bind", TMP + "/tmp", "/tmp")
    os.makedirs(f"{TMP}/{folder}", exist_ok=True)
    case.SITE = os.environ["XDG_STATE_HOME"] + "/perdure"
    options = (
        dict(
            cwd=f"{TMP}/{folder}",
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        | more
    )
    return subprocess.Popen(
        [PERDURE, *map(str, args)],
        env={key: value for key, value in os.environ.items() if key != "PERDURE_DIR"},
        **options,
    )
