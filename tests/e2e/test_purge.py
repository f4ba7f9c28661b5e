"""After `rm --purge`, no file of the site holds anything of the process."""

import secrets

from conftest import eventually
from site_files import files_with

# Long enough for the output and the journal to move into blobs, and too random to be compressed.
SCRIPT = """echo "$1" > /tmp/file; held=$1
for to in /dev/stdout /perdure/journal/notes; do
  { head -c 20K /dev/urandom; echo "$TOKEN"; head -c 20K /dev/urandom; } >> $to
done
sleep 1000"""


def start_secret(site):
    token, argument = secrets.token_hex(16), secrets.token_hex(16)
    # It shares the shard, and never needs another checkpoint.
    site.run("run", "--detach", "--name", "p-32", "--", "sleep", 1000)
    site.run("run", "--detach", "--name", "p-0", "--env", "TOKEN", "--",
             "sh", "-c", SCRIPT, "sh", argument, env={**site.env, "TOKEN": token})
    eventually(lambda: site.json("retain", "p-0")["processes"][0]["journal_bytes"] > 40 << 10)
    site.run("checkpoint", "p-0")
    return token, argument


def test_a_purge_reaches_every_replica_and_one_that_was_away(site):
    texts = start_secret(site)
    eventually(lambda: "node-3/store/blobs-1.data" in files_with(site, *texts))
    site.kill("node-3")

    site.run("kill", "p-0")
    site.run("rm", "--purge", "p-0")

    eventually(lambda: all(name.startswith("node-3/") for name in files_with(site, *texts)))
    site.kill()
    site.run("up")
    eventually(lambda: not files_with(site, *texts), "the erasure")
    site.wait_for_state("p-32", "running")


def test_a_site_that_is_stopped_right_after_a_purge_holds_nothing_of_it(lone):
    texts = start_secret(lone)
    assert "node-0/store/blobs-1.data" in files_with(lone, *texts)
    lone.run("kill", "p-0")
    lone.run("rm", "--purge", "p-0")
    lone.run("down")
    assert not files_with(lone, *texts)
