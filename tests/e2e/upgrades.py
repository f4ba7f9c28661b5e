"""A program `p` that has upgrade points, and the commands that upgrade it."""

import contextlib

from conftest import BUILD, eventually

IDLE = "while True: perdure.upgrade_point(); time.sleep(0.01)"
PAY = "perdure.journal('paid').append('x')"
AWAIT_GO = "while not os.path.exists('/d/go'): time.sleep(0.02)"


def python(release, code):
    return ["--", "/usr/bin/python3", "-uc",
            f"import os, perdure, signal, sys, time\nprint('{release}')\n{code}"]


def start(site, code, *options):
    site.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", "--mount", "/d=storage-0", "--grant", "*-0",
             *options, *python("v1", code))
    printed(site, "v1")


def printed(site, line):
    eventually(lambda: line in site.run("logs", "p").stdout.splitlines(), line)


def raise_flag(site, name):
    (site.dir / "storage-0/files" / name).touch()


@contextlib.contextmanager
def upgrading(site, release, code, watch=3600):
    with site.start("upgrade", "p", "--watch", watch, *python(release, code)) as command:
        try:
            yield command
        finally:
            command.kill()


def is_refused(site):
    return "reached no upgrade point" in site.refusal("upgrade", "p", "--timeout", 1,
                                                      *python("v2", IDLE))
