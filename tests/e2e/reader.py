"""An ordinary user, outside the checkout, who types what the docs show."""

import contextlib
import os
import re
import select
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from conftest import BUILD, DEFECT, PATIENCE_S, ROOT, kill_and_wait

NOBODY = 65534
# As in src/site/config/ports.cc.
PORTS = range(12_000, 32_768)
# A reader who does not yet see what the page shows would repeat these.
LOOKS = re.compile(r"perdure (ps|status|inspect|events|logs|journal|shard list|queue length"
                   r"|queue list|ledger (balance|entries))\b")


def blocks(text, language):
    return re.findall(rf"^```{language}\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)


def shows(shown, output):
    """`...` stands for anything. Numbers, IDs, paths and spacing differ between runs."""
    def plain(text):
        text = re.sub(r"(?m)^perdure: \d+ of \d+ done;.*", "", text)  # Only a slow upgrade says so.
        text = re.sub(r"/home/you|/\S*/reader-\w+", "~", text)
        return " ".join(re.sub(r"\b[0-9a-f]{8,}\b|\d+(\.\d+)?", "0", text).split())

    pieces = [re.escape(piece.strip()) for piece in plain(shown).split("...")]
    return re.fullmatch(".*".join(pieces), plain(output)) is not None


def keep_ports_apart():
    """Each user's sites take ports in turn. Where two turns meet, one takes a stopped site's ports.

    That matters only where workers cannot have their own networks. This keeps the reader's turn
    about half a lap from that of root's tests."""
    roots, readers = (Path(f"/tmp/perdure-{user}.next-port") for user in (0, NOBODY))
    root_at, reader_at = (int(file.exists() and file.read_text() or 0) for file in (roots, readers))
    if not root_at or reader_at and 0.3 < (reader_at - root_at) / len(PORTS) % 1 < 0.6:
        return
    with tempfile.NamedTemporaryFile("w", dir="/tmp", delete=False) as file:
        file.write(str(PORTS[(root_at - PORTS.start + len(PORTS) // 2) % len(PORTS)]))
    os.chown(file.name, NOBODY, NOBODY)
    os.replace(file.name, readers)


class Reader:
    """One shell, in an empty home folder. Its PATH has ~/.local/bin and Debian's own."""

    def __init__(self):
        # pytest's own folders are closed to other users.
        self.home = Path(tempfile.mkdtemp(prefix="reader-"))
        self.env = {"HOME": str(self.home), "PATH": f"{self.home}/.local/bin:/usr/bin:/bin",
                    "LANG": "C.UTF-8", "TMPDIR": str(self.home)}
        user = {}
        if os.geteuid() == 0:
            keep_ports_apart()
            os.chown(self.home, NOBODY, NOBODY)
            user = {"user": NOBODY, "group": NOBODY, "extra_groups": []}
        self.shell = subprocess.Popen(["bash"], cwd=self.home, env=self.env, text=True, bufsize=1,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, **user)

    def install(self):
        """As `./run install` does."""
        self.run("mkdir ~/.local")
        subprocess.run(["cmake", "--install", BUILD, "--component", "main", "--prefix",
                        self.home / ".local"], env=self.env, check=True, stdout=subprocess.DEVNULL)

    def attempt(self, command):
        """Gives the exit status, and the output and errors together."""
        self.shell.stdin.write(f"{{ {command}\n}} </dev/null >~/.output 2>&1; echo $?\n")
        assert select.select([self.shell.stdout], [], [], PATIENCE_S)[0], f"{command} hangs"
        return int(self.shell.stdout.readline()), (self.home / ".output").read_text()

    def run(self, command):
        status, output = self.attempt(command)
        assert status == 0, f"$ {command}\n{output}"
        return output

    def type_in(self, command, shown):
        """It must print what is shown, and succeed unless that is one of Perdure's errors."""
        deadline = time.monotonic() + (PATIENCE_S if LOOKS.match(command) else 0)
        while True:
            status, output = self.attempt(command)
            if shows(shown, output) or time.monotonic() > deadline:
                break
            time.sleep(0.1)
        print(f"$ {command}\n{output}", end="")
        assert shows(shown, output), f"$ {command}\n{output}\nThe page shows:\n{shown}"
        assert status == 0 or "perdure: " in shown, f"$ {command} gave {status}"

    def follow(self, text):
        """Saves each file that the text lists under its name, and types each `console` block."""
        pattern = r"(?:`(\S+)`:\n\n)?^```(\w+)\n(.*?)^```$"
        for name, language, body in re.findall(pattern, text, re.DOTALL | re.MULTILINE):
            if language == "console":
                for command, shown in re.findall(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", body,
                                                 re.MULTILINE):
                    self.type_in(command, shown)
            elif name and language != "sh":
                self.run(f"cat > {name} <<'END_OF_FILE'\n{body}END_OF_FILE")

    def leave(self):
        """Ends every process that the shell started, and deletes the home folder."""
        mark = f"HOME={self.home}\0".encode()
        started = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if mark in (process / "environ").read_bytes():
                    started.append(int(process.name))
        kill_and_wait(started)
        self.shell.communicate()
        logs = [log.read_text(errors="replace") for log in self.home.rglob("log") if log.is_file()]
        shutil.rmtree(self.home)
        assert not [text for text in logs if DEFECT.search(text)]


def check_first_example(reader):
    """The README's program is killed part of the way through, and goes on from there."""
    example = next(block for block in blocks((ROOT / "README.md").read_text(), "sh")
                   if "perdure run" in block)
    start, crash, resume = example.splitlines()
    reader.run(start)
    reader.type_in("perdure logs count", "1 0\n...")
    before = reader.run("perdure logs count")
    reader.run(crash)
    reader.type_in("perdure status", "PART ... node-0 stopped ...")

    after = reader.run(resume)

    # Each line holds a random number, which a program that started again would not repeat.
    assert after.startswith(before) and after != before
    assert [line.split()[0] for line in after.splitlines()] == [str(i) for i in range(1, 51)]
    assert '"resumes":1,' in reader.run("perdure ps --json")
