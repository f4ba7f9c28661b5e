"""On top of case.py: an ordinary user's site, a personal site, and status 2 for a failed set-up.
Programs do not see the host's /tmp and /var/tmp as they see its other folders. So a case runs in
a mount namespace of its own, and shows its temporary folder at /mnt there. That needs root."""
import os
import sys

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv],
        {**os.environ, "IN_NS": "1"},
    )

import atexit
import signal
import subprocess
import traceback
import case
from case import LIBRARY, PERDURE, PREFIX, PYTHON, ours, until, verdict

CONTROL = os.environ.get("CONTROL") == "1"
UID, OTHER = 61235, 61236
USER = dict(user=UID, group=UID, extra_groups=[])
HOME = "/mnt"
PERSONAL = HOME + "/.local/state/perdure"
subprocess.run(["mount", "--bind", case.TMP, HOME], check=True)
os.chown(HOME, UID, UID)
os.chdir(HOME)
now = dict(site=HOME + "/site", user=USER)
sites = {}


def use(site, user=USER):
    """Later commands go to this site, as this user. None is the personal site."""
    now.update(site=site, user=user)


def environment(site):
    return {
        "PATH": os.environ["PATH"],
        "HOME": HOME if now["user"] else HOME + "/root",
        **({"PERDURE_DIR": site} if site else {}),
    }


def perdure(*args, check=True, timeout=90, cwd=HOME, input="", env={}):
    sites[now["site"] or PERSONAL] = now["user"]
    done = subprocess.run(
        [PERDURE, *map(str, args)],
        env={**environment(now["site"]), **env},
        cwd=cwd,
        text=True,
        errors="replace",
        input=input,
        capture_output=True,
        timeout=timeout,
        **now["user"],
    )
    if check and done.returncode:
        raise RuntimeError(f"perdure {args[0]} gave {done.returncode}: {done.stderr.strip()}")
    return done


def launch(*args, **more):
    ours.append(
        subprocess.Popen(
            [PERDURE, *map(str, args)],
            env=environment(now["site"]),
            cwd=HOME,
            text=True,
            **{
                "stdin": subprocess.DEVNULL,
                "stdout": subprocess.PIPE,
                "stderr": subprocess.STDOUT,
                **more,
            },
            **now["user"],
        )
    )
    return ours[-1]


def shell(text, check=True):
    """On the host, as the site's user."""
    return subprocess.run(
        ["sh", "-ec", text],
        cwd=HOME,
        text=True,
        errors="replace",
        capture_output=True,
        check=check,
        **now["user"],
    ).stdout


case.perdure = perdure
from case import crash, finish, kill, logs, parts, start, state


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def unsure(text):
    case.result[0] = "ERROR: " + " ".join(text.split())[:400]
    sys.exit(2)


def need(condition, text):
    if not condition:
        unsure(text)


def ready(name, word="ready"):
    need(until(lambda: word in logs(name), 60), f"{name} never printed '{word}': {logs(name)}")


def main(body):
    try:
        body()
    except Exception as error:
        traceback.print_exc()
        unsure(f"{type(error).__name__}: {error}")


@atexit.register
def stop_sites():
    case.keep_evidence()
    for site, user in list(sites.items()):
        if not os.path.exists(site + "/site.toml"):
            continue
        use(site, user)
        try:
            perdure("down", check=False, timeout=30)
        except subprocess.TimeoutExpired:
            pass
        try:
            for part in parts().values():
                os.kill(part["pid"], signal.SIGKILL)
        except (ValueError, ProcessLookupError):
            pass


signal.signal(signal.SIGALRM, lambda *_: unsure("not finished after 200 s"))
signal.alarm(200)
