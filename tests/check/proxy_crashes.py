"""Unchanged psql, psycopg2 and pgbench run through a proxy, while it, they and PostgreSQL crash.

Usage: /usr/bin/python3 tests/check/proxy_crashes.py [ROUNDS [SEED]]

Each round (default: 10) has every kind of crash once, in a seeded order. Each client counts up in
rows of its own, so none has a conflicting writer. It passes if no client saw an error, and the
database has exactly the commits that they reported.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools/benchmark"))
from scratch_site import BIN, Site, scratch_site  # noqa: E402

PATIENCE_S = 120
BENCH_CLIENTS = 8
WRITERS = 2 * BENCH_CLIENTS + 4
TABLES = """
CREATE TABLE legs (writer text, n int, at timestamptz DEFAULT now(), id serial);
CREATE INDEX ON legs (writer, n)"""
# A stop comes as a signal, so that no result depends on when it came.
PSYCOPG = """
import os, psycopg2, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
connection = psycopg2.connect(os.environ["URL"])
connection.autocommit = sys.argv[1] == "autocommit"
cursor = connection.cursor()
cursor.execute("SET app.writer = %s; SET synchronous_commit = off", [sys.argv[1]])
n = 0
while not signal.sigpending():
    cursor.execute("SELECT coalesce(max(n), 0) FROM legs WHERE writer = %s", [sys.argv[1]])
    assert cursor.fetchone() == (n,)
    n += 1
    cursor.execute("INSERT INTO legs VALUES (current_setting('app.writer'), %s) RETURNING n", [n])
    assert cursor.fetchone() == (n,)
    connection.commit()
print(n)
"""
PSQL_INPUT = """
import itertools, signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
psql = subprocess.Popen('psql -XAt -v ON_ERROR_STOP=1 "$URL"', shell=True, text=True, bufsize=1,
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def say(text, *answers):
    psql.stdin.write(text + "\\n")
    assert [psql.stdout.readline().strip() for _ in answers] == list(answers)
say("PREPARE add AS INSERT INTO legs VALUES ('psql', $1);", "PREPARE")
for n in itertools.count(1):
    if sys.argv[1] == "copy":
        say(f"COPY legs (writer, n) FROM STDIN;\\ncopy\\t{n}\\n\\\\.", "COPY 1")
    else:
        say(f"BEGIN; EXECUTE add({n}); COMMIT;", "BEGIN", "INSERT 0 1", "COMMIT")
    if signal.sigpending():
        break
psql.stdin.close()
print(n)
sys.exit(psql.wait())
"""
PGBENCH = r"""
\set n :n + 1
BEGIN;
INSERT INTO legs VALUES (current_setting('application_name') || '-' || :client_id, :n);
SELECT max(n) FROM legs WHERE writer = current_setting('application_name') || '-' || :client_id;
END;
"""


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: gave up waiting for {what}")
        time.sleep(0.05)


class Trial:
    def __init__(self, site: Site, database: Path) -> None:
        self.site, self.database = site, database

    def sql(self, statement: str) -> list[list[str]]:
        url = (self.database / "url").read_text().strip()
        lines = self.site.native("psql", "-XAtc", statement, url).splitlines()
        return [line.split("|") for line in lines]

    def start_clients(self) -> None:
        self.sql(TABLES)
        (self.site.work / "script").write_text(PGBENCH)
        url = re.sub(r":\d+/", "/", (self.database / "url").read_text().strip())
        clients: dict[str, list[object]] = {
            name: ["python3", "-c", code, name]
            for name, code in [("autocommit", PSYCOPG), ("psycopg", PSYCOPG), ("psql", PSQL_INPUT),
                               ("copy", PSQL_INPUT)]}
        for protocol in ("simple", "prepared"):
            clients[protocol] = ["pgbench", "-n", "-f", self.site.work / "script", "-Dn=0", "-M",
                                 protocol, "-c", BENCH_CLIENTS, "-j", 2, "-T", 86400,
                                 f"{url}?application_name={protocol}"]
        for name, command in clients.items():
            self.site.perdure("run", "--detach", "--name", name, "--connect", "5432=proxy-0",
                              "--env", f"URL={url}", "--bundle", self.site.work, "--", *command)

    def await_progress(self) -> None:
        """Until every writer has committed again."""
        latest = self.sql("SELECT now()")[0][0]

        def has_come() -> bool:
            for process in self.site.processes():
                if process["state"] in ("exited", "parked"):
                    sys.exit(f"FAILED: {process}: {self.logs(process['name'])}")
            writers = self.sql(f"SELECT count(DISTINCT writer) FROM legs WHERE at > '{latest}'")
            return int(writers[0][0]) == WRITERS
        wait_until(has_come, "every writer to go on")

    def logs(self, name: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BIN / "perdure", "logs", name], env=self.site.env, text=True,
                              capture_output=True)

    def kill_part(self, name: str) -> None:
        parts = json.loads(self.site.perdure("status", "--json"))["parts"]
        pid = next(part["pid"] for part in parts if part["name"] == name)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}/exe"), f"{name} to go")

    def programs(self) -> None:
        for process in self.site.processes():
            if process["pid"]:
                subprocess.run(["kill", "-KILL", str(process["pid"])])

    def node(self) -> None:
        self.kill_part(random.choice(self.site.processes())["node"])
        self.await_progress()
        self.site.perdure("up")

    def proxy(self) -> None:
        self.kill_part("proxy-0")
        self.site.perdure("up")

    def postgres(self) -> None:
        order_database("kill", self.database)
        order_database("postgres", self.database)

    def everything(self) -> None:
        self.site.crash()
        self.postgres()
        self.site.perdure("up")

    def judge(self) -> bool:
        self.site.perdure("kill", "--signal", "ALRM", "--yes", "*")
        wait_until(lambda: all(one["state"] == "exited" for one in self.site.processes()),
                   "the end")
        is_right = True
        for process in self.site.processes():
            name = process["name"]
            logs = self.logs(name)
            told = re.findall(r"^(?:.*actually processed: )?(\d+)$", logs.stdout, re.MULTILINE)
            found = self.sql(f"""
                SELECT sum(count), sum(kinds), sum(max) FROM (
                  SELECT count(*), count(DISTINCT n) AS kinds, max(n) FROM legs
                  WHERE writer ~ '^{name}' GROUP BY writer) AS writers""")[0]
            print(f"{name}: status {process['exit_status']}, {process['resumes']} resumes, told of",
                  *told, "commits; rows, distinct rows and highest numbers:", *found, logs.stderr)
            is_right &= process["exit_status"] == 0 and not logs.stderr and found == told * 3
        return is_right


def order_database(command: str, folder: Path) -> None:
    subprocess.run([BIN / "perdure-lab-database", command, folder], check=True)
    (folder / "new").write_text(re.sub("//.*@", "//", (folder / "url").read_text()))
    (folder / "new").rename(folder / "place")


def main(rounds: int = 10, seed: int = random.randrange(10**6)) -> int:
    print(f"seed {seed}", flush=True)
    random.seed(seed)
    with tempfile.TemporaryDirectory(prefix="perdure-check-") as folder:
        order_database("postgres", Path(folder))
        try:
            with scratch_site("--nodes", 4, "--proxy", f"file:{folder}/place") as site:
                trial = Trial(site, Path(folder))
                trial.start_clients()
                crashes = [trial.programs, trial.node, trial.proxy, trial.postgres,
                           trial.everything]
                for _ in range(rounds):
                    for crash in random.sample(crashes, len(crashes)):
                        trial.await_progress()
                        time.sleep(random.random() / 2)
                        print(crash.__name__, end=" ", flush=True)
                        crash()
                    print()
                trial.await_progress()
                is_right = trial.judge()
        finally:
            order_database("stop", Path(folder))
    print("passed" if is_right else "FAILED")
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
