"""A site with a proxy in front of PostgreSQL, and a durable client of that proxy."""

import re

CLIENT = """
import os, psycopg2, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
connection = psycopg2.connect(os.environ["URL"])
cursor = connection.cursor()
def pause():
    print("paused", flush=True)
    signal.sigwait([signal.SIGUSR1])
"""


class Proxied:
    """A site whose proxy-0 follows this PostgreSQL from port to port."""

    def __init__(self, site, database, **sizes):
        self.site, self.database = site, database
        self.follow()
        site.up(proxy=f"file:{site.work / 'url'}", queue=0, ledger=0, **{"storage": 0, **sizes})
        self.url = f"postgresql://perdure:{database.password}@localhost/postgres"
        self.options = ["--connect", "5432=proxy-0", "--env", f"URL={self.url}"]

    def follow(self):
        (self.site.work / "new").write_text(re.sub(r"//.*@", "//", self.database.url))
        (self.site.work / "new").rename(self.site.work / "url")

    def start(self, code):
        self.site.run("run", "--detach", "--name", "client", *self.options, "--", "python3", "-c",
                      CLIENT + code)

    def finish(self):
        process = self.site.wait_for_state("client", "exited", "parked")
        logs = self.site.run("logs", "client")
        assert process["exit_status"] == 0, logs.stderr
        return logs.stdout.replace("paused\n", "")
