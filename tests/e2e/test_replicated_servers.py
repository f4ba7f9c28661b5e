"""Replicated servers as an operator meets them: made, listed, stopped, converted and given up."""

import json
import shutil
import signal

import payments
import pytest
from conftest import PATIENCE_S, eventually
from payments import balance, open_accounts, pay, paying
from scraping import get, metrics_url, scrape
from site_files import edit
from site_state import ETCD, NAMES, assert_waits, copies, replicated

site = payments.site_with_accounts

SERVERS = {"storage-0", "queue-0", "ledger-0"}


def stop_with_whole_copies(site):
    site.run("down", "--only", "ledger-0")

    def has_every_copy_all():
        ledger = site.parts()["ledger-0"]["replicated"]
        return [copy["records"] for copy in ledger["copies"]] == [ledger["records"]] * 4
    eventually(has_every_copy_all)
    site.run("down")


@pytest.fixture
def pinned(empty_site):
    return open_accounts(empty_site.up(nodes=4, pinned=True))


def test_status_and_the_metrics_show_the_copies_and_who_serves(site):
    eventually(lambda: list(copies(site).values()) == ["whole"] * 4)
    first = site.parts()["ledger-0"]["replicated"]["node"]

    site.kill(first)
    pay(site, 5)

    def moved():
        ledger = site.parts()["ledger-0"]
        return ledger["state"] == "running" and ledger
    ledger = eventually(moved)
    assert ledger["machine"] == ledger["replicated"]["node"].replace("node", "machine")
    assert ledger["replicated"]["node"] != first and copies(site)[first] == "away"
    assert f"{first} (away)" in site.run("status").stdout
    whole = 'perdure_server_copies_whole{server="ledger-0"}'
    eventually(lambda: scrape(site, "coordinator-0").get(whole) == 3)

    def prometheus_is_told():
        targets = json.loads(get(metrics_url(site, "names-0") + "/targets"))
        return [site.parts()["ledger-0"]["address"]] in [one["targets"] for one in targets]
    eventually(prometheus_is_told)
    eventually(lambda: "server-restarted" in site.run("events", "ledger-0").stdout)


def test_a_stopped_server_stays_so_until_an_up_includes_it(empty_site):
    site = empty_site.up(nodes=4)
    with paying(site, 100):
        assert "Stopped 1 of" in site.run("down", "--only", "ledger-0").stdout
        site.kill()
        site.run("up", "--except", "ledger-0", "queue-0")
        assert [site.parts()[name]["state"] for name in ("ledger-0", "queue-0")] == ["stopped"] * 2
        assert "Started 2 of" in site.run("up").stdout


def test_a_server_whose_own_folder_is_lost_keeps_its_data(site):
    pay(site, 5)
    site.run("down")
    shutil.rmtree(site.dir / "ledger-0")
    edit(site, "pinned = false", "pinned = true")

    site.up()

    assert balance(site) == 5 and replicated(site) == SERVERS


def test_so_does_one_whose_binding_only_the_nodes_remember(site):
    pay(site, 5)
    tables = [node / "names" for node in site.dir.glob("node-?")]
    eventually(lambda: all(file.exists() and name.encode() in file.read_bytes()
                           for file in tables for name in SERVERS))
    site.run("down")
    for name in (*ETCD, *NAMES, *SERVERS, "node-0"):
        shutil.rmtree(site.dir / name)

    assert balance(site.up()) == 5


def test_the_setting_decides_only_for_new_servers(pinned):
    pinned.run("down")
    edit(pinned, "pinned = true", 'pinned = ["queue-*"]')
    edit(pinned, '"ledger-0"', '"ledger-0", "ledger-1", "queue-1", "storage-1"')
    (pinned.dir / "storage-1/files").mkdir(parents=True)

    pinned.up()

    assert replicated(pinned) == {"ledger-1"}


def test_a_pinned_server_whose_folder_is_missing_is_not_taken_for_new(pinned):
    pay(pinned, 5)
    pinned.run("down")
    edit(pinned, "pinned = true", "")
    (pinned.dir / "ledger-0").rename(pinned.work / "unmounted")

    assert "server rebind" in pinned.refusal("up")

    assert not replicated(pinned)
    shutil.rmtree(pinned.dir / "ledger-0")
    (pinned.work / "unmounted").rename(pinned.dir / "ledger-0")
    assert balance(pinned.up()) == 5


def test_too_few_racks_are_refused(empty_site):
    assert "--racks 3" in empty_site.refusal("up", "--nodes", 2, "--replicated")
    assert not empty_site.dir.exists()
    site = empty_site.up(nodes=2)
    assert not replicated(site)
    assert "needs nodes in 3 racks" in site.refusal("server", "replicate", "ledger-0")
    assert site.parts()["ledger-0"]["state"] == "running"


def test_a_conversion_keeps_data_handles_and_the_old_folder(empty_site):
    site = empty_site.up(nodes=4, pinned=True)
    site.run("queue", "enqueue", "jobs", "köln")
    (site.dir / "storage-0/files/note").write_text("from the host\n")
    site.run("run", "--detach", "--name", "writer", "--mount", "/m=storage-0", "--", "sh", "-c",
             "exec 3>>/m/note; echo open; until [ -e /m/go ]; do sleep 0.1; done; echo later >&3")
    site.wait_for_lines("writer", 1)

    with paying(site, 300):
        for server in SERVERS:
            assert f"{server}.pinned" in site.run("server", "replicate", server).stdout

    site.run("storage", "mkdir", "go")
    site.run("wait", "writer")
    assert replicated(site) == SERVERS
    assert site.run("storage", "cat", "note").stdout == "from the host\nlater\n"
    assert site.run("queue", "dequeue", "jobs").stdout.strip() == "köln"
    old = site.dir / "storage-0.pinned/files/note"
    assert old.read_text() == "from the host\n"
    assert "already" in site.run("server", "replicate", "ledger-0").stdout


@pytest.mark.parametrize("stage", ["copying", "sending"])
def test_an_interrupted_conversion_is_finished_by_a_repeat(pinned, stage):
    pay(pinned, 5)
    reached = {"copying": (pinned.dir / "ledger-0/converting").exists,
               "sending": lambda: any(pinned.dir.glob("node-*/copies/*"))}[stage]
    with pinned.start("server", "replicate", "ledger-0") as command:
        while not reached() and command.poll() is None:
            continue
        command.send_signal(signal.SIGKILL)

    pinned.run("server", "replicate", "ledger-0")

    assert balance(pinned) == 5 and replicated(pinned) == {"ledger-0"}
    assert (pinned.dir / "ledger-0.pinned/server.db").exists()


def test_an_old_folder_is_not_converted_and_does_not_serve_afterwards(pinned):
    folder = pinned.dir / "ledger-0"
    pinned.run("down", "--only", "ledger-0")
    shutil.copytree(folder, pinned.work / "old")
    pay(pinned.up(), 5)
    pinned.kill("ledger-0")
    folder.rename(pinned.work / "own")
    (pinned.work / "old").rename(folder)

    assert "lacks writes" in pinned.refusal("server", "replicate", "ledger-0")

    shutil.rmtree(folder)
    (pinned.work / "own").rename(folder)
    pinned.run("server", "replicate", "ledger-0")
    pay(pinned, 2)
    shutil.rmtree(folder)
    (pinned.dir / "ledger-0.pinned").rename(folder)
    assert "is replicated" in pinned.refusal("serve", "ledger", "--name", "ledger-0")
    assert balance(pinned) == 7


def test_a_rebind_goes_on_from_the_copies_or_from_a_backup(site):
    pay(site, 5)
    assert "is running" in site.refusal("server", "rebind", "ledger-0")
    assert "stop ledger-0 first" in site.refusal("server", "back-up", "ledger-0", "backup")
    site.run("down", "--only", "ledger-0")
    site.run("server", "back-up", "ledger-0", "backup")
    pay(site.up(), 2)

    site.run("down", "--only", "ledger-0")
    site.run("server", "rebind", "ledger-0")
    assert balance(site.up()) == 7

    site.run("down", "--only", "ledger-0")
    shutil.rmtree(site.dir / "ledger-0")
    (site.work / "backup").rename(site.dir / "ledger-0")
    site.run("server", "rebind", "ledger-0")
    assert balance(site.up()) == 5 and replicated(site) == SERVERS


def test_a_rebind_to_a_damaged_backup_gives_nothing_up(site):
    site.run("storage", "put", "-", "large", input="x" * 100_000)
    site.run("down", "--only", "storage-0")
    folder = site.dir / "storage-0"
    shutil.rmtree(folder)
    site.run("server", "back-up", "storage-0", folder)
    (large,) = (folder / "objects").iterdir()
    large.write_bytes(large.read_bytes().replace(b"x", b"y"))

    assert "is not rebound" in site.refusal("server", "rebind", "storage-0")

    shutil.rmtree(folder)
    assert site.up().run("storage", "cat", "large").stdout == "x" * 100_000


def test_after_an_accepted_loss_a_server_waits_for_a_rebind_and_keeps_what_is_left(site):
    pay(site, 5)
    stop_with_whole_copies(site)
    for number in range(3):
        shutil.rmtree(site.dir / f"node-{number}")
    site.run("up", "--no-wait")
    eventually(lambda: "of the 2 other replicas needed" in site.run("status").stdout)
    # The shards then go on from a wiped node, which has copied their logs and has no copies.
    eventually(lambda: site.run("shard", "accept-loss", check=False).stdout
               .count("node-0, at entry") == 36)

    assert "server rebind" in site.run("shard", "accept-loss", "--yes").stdout

    eventually(lambda: "server rebind" in site.run("status").stdout)
    site.run("server", "rebind", "ledger-0")
    site.run("up", "--only", "ledger-0")
    assert balance(site) == 5


def test_old_copies_make_no_backup_and_a_rebind_takes_the_newest_and_says_so(empty_site):
    site = open_accounts(empty_site.up(nodes=6, pinned=True))
    # So its log alone cannot rebuild it.
    site.run("server", "replicate", "ledger-0")
    members = sorted(copies(site))
    others = sorted({f"node-{number}" for number in range(6)} - set(members))
    (copy,) = (site.dir / members[0] / "copies").iterdir()
    for node in others:
        pay(site.up(), 5)
        stop_with_whole_copies(site)
        shutil.copytree(copy, site.work / node)
    pay(site.up(), 2)
    stop_with_whole_copies(site)
    for node in members:
        shutil.rmtree(site.dir / node / "copies")
    site.run("up", "--except", "ledger-0")
    # If the log still has the last payments, the new copies spool them, and nothing would be lost.
    eventually(lambda: list(copies(site).values()) == ["seeding"] * 4)
    for spool in site.dir.glob("*/copies/*/copy-spool"):
        spool.unlink()
    for node in others:
        shutil.copytree(site.work / node, site.dir / node / "copies" / copy.name)

    assert "no node has a whole copy" in site.refusal("server", "back-up", "ledger-0", "backup")
    assert not list(site.work.glob("backup/*"))

    assert "lacks the last" in site.run("server", "rebind", "ledger-0").stdout
    assert balance(site.up()) == 10


def test_a_rebind_pins_a_server_that_the_setting_names(site):
    site.run("storage", "put", "-", "large", input="x" * 100_000)
    site.run("down", "--only", "storage-0")
    edit(site, "pinned = false", 'pinned = ["storage-0"]')

    site.run("server", "rebind", "storage-0")

    assert site.up().run("storage", "cat", "large").stdout == "x" * 100_000
    eventually(lambda: replicated(site) == SERVERS - {"storage-0"})


def test_a_retired_server_ends_and_starts_empty_after_a_rebind(site):
    site.run("server", "retire", "ledger-0", "--yes")

    eventually(lambda: site.parts()["ledger-0"]["pid"] is None)
    assert "has been retired" in site.refusal("up")
    assert "starts empty" in site.run("server", "rebind", "ledger-0").stdout
    assert "carrier" in site.up().refusal("ledger", "balance", "carrier")
    assert replicated(site) == SERVERS


def test_a_conversion_is_taken_back_if_the_host_writes_while_the_nodes_receive(pinned):
    files = pinned.dir / "storage-0/files"
    (files / "orders").write_text("first")
    # No node can take a copy until these are gone.
    obstacles = [node / "copies" for node in pinned.dir.glob("node-?")]
    for obstacle in obstacles:
        obstacle.touch(exist_ok=False)

    with pinned.start("server", "replicate", "storage-0") as command:
        eventually(lambda: replicated(pinned))
        (files / "orders").write_text("second")
        for obstacle in obstacles:
            obstacle.unlink()
        assert "another program has changed" in command.communicate(timeout=PATIENCE_S)[1]

    assert pinned.up().run("storage", "cat", "orders").stdout == "second"
    eventually(lambda: not replicated(pinned) and not any(pinned.dir.glob("node-?/copies/*")))
    pinned.run("server", "replicate", "storage-0")
    assert pinned.run("storage", "cat", "orders").stdout == "second"


def forget_the_names(site):
    site.run("down")
    for name in (*ETCD, *NAMES, *SERVERS):
        shutil.rmtree(site.dir / name)
    for table in site.dir.glob("node-?/names"):
        table.unlink()


def test_a_server_whose_name_only_its_shard_remembers_keeps_its_data(site):
    pay(site, 5)
    forget_the_names(site)
    assert balance(site.up()) == 5

    forget_the_names(site)
    site.run("up", "--except", *SERVERS)
    site.run("server", "rebind", "ledger-0")
    assert balance(site.up()) == 5


def test_a_rebind_finds_a_copy_that_the_shards_log_has_forgotten(site):
    pay(site, 5)
    stop_with_whole_copies(site)
    for folder in ("node-0/store", "node-1", "node-2", "node-3"):
        shutil.rmtree(site.dir / folder)
    site.run("up", "--no-wait", *(f"--only={name}" for name in site.parts().keys() - SERVERS))
    eventually(lambda: site.run("shard", "accept-loss", "--yes", check=False)
               and site.json("status")["volume_shards"]["waiting"] == 0)
    assert "server rebind" in site.refusal("up", "--only", "ledger-0")
    assert "the best copy that is left" in site.refusal("node", "retire", "node-0", "--yes")

    site.run("server", "rebind", "ledger-0")

    site.run("up", "--only", "ledger-0")
    assert balance(site) == 5 and "ledger-0" in replicated(site)


@pytest.mark.parametrize("command", ["rebind", "retire"])
def test_a_replicated_server_is_not_given_up_behind_its_nodes_backs(site, command):
    site.run("down", "--only", "ledger-0")
    site.run("down", "--only", "names-*")
    shutil.rmtree(site.dir / "ledger-0")

    with site.start("server", command, "ledger-0", "--yes") as change:
        assert_waits(change, 2)
        change.kill()
    site.run("down", "--only", "node-*")
    assert "start them" in site.refusal("server", command, "ledger-0", "--yes")

    assert balance(site.up()) == 0
