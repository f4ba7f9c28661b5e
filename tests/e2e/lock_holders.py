"""A program `first` that holds a file lock, and goes on when it is signalled."""

from conftest import BUILD

HEAD = """
import errno, fcntl, os, signal, sys, perdure
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ledger = perdure.Ledger.open("ledger-0")
def hold():
    print("ready")
    signal.sigwait([signal.SIGUSR1])
def attempt(change):
    try:
        change()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "done"
"""
LOCK = """
lock = os.open("/m/lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
"""
MOUNT = ("--mount", "/m=storage-0")


def start(site, source, *options):
    site.run("run", "--detach", "--name", "first", "--grant", "*-0", *MOUNT, *options,
             "--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}",
             "--", "/usr/bin/python3", "-uc", HEAD + source)
    site.wait_for_lines("first", 1)


def go_on(site):
    site.wait_for_state("first", "running")
    site.run("kill", "--signal", "USR1", "first")


def last_words(site):
    site.run("wait", "first")
    return site.run("logs", "first").stdout.splitlines()[-1].split()
