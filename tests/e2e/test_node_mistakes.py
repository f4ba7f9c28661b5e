"""An operator's mistake with the nodes is refused before it loses anything."""

import re
import shutil
import subprocess

from conftest import PATIENCE_S, eventually, kill_and_wait


def test_no_loss_is_accepted_by_a_site_file_that_lacks_running_nodes(empty_site):
    site = empty_site
    site.run("up", "--nodes", 8, "--racks", 4)
    eventually(lambda: all(shard["state"] == "ok"
                           for shard in site.json("shard", "list")["shards"]))
    old = site.dir / "old.toml"
    old.write_text(re.sub(r'"node-[1-7]",? ?', "", (site.dir / "site.toml").read_text()))

    assert "runs, as node-0 is in touch" in site.refusal("shard", "accept-loss", "--yes",
                                                         "--site", old)


def test_an_only_node_that_is_put_back_with_its_count_of_starts_is_refused(lone):
    folders = ["node-0", "control"]
    lone.run("down")
    for name in folders:
        shutil.copytree(lone.dir / name, lone.work / name)
    lone.run("up")
    lone.run("down")
    for name in folders:
        shutil.rmtree(lone.dir / name)
        (lone.work / name).rename(lone.dir / name)

    assert "old copy: it has seen 1 of the node's 2 starts" in lone.refusal("up")

    lone.run("down")
    (lone.dir / "control/node-0/starts-1").unlink()
    for _ in range(2):
        lone.run("up")
        lone.run("down")


def test_a_server_from_another_site_does_not_make_an_only_node_look_old(lone, make_site):
    other = make_site().up(nodes=1)
    for command in ("down", "up", "down", "up", "down"):
        other.run(command)
    lone.run("down")
    shutil.rmtree(lone.dir / "ledger-0")
    shutil.copytree(other.dir / "ledger-0", lone.dir / "ledger-0")
    lone.run("server", "rebind", "ledger-0")

    assert lone.run("up", check=False).returncode == 0


def test_an_only_node_confirms_nothing_once_its_folder_has_gone(lone):
    node = lone.parts()["node-0"]["pid"]
    with lone.start("run", "--name", "echo", "--", "cat", stdin=subprocess.PIPE) as job:
        try:
            print("early", file=job.stdin, flush=True)
            assert job.stdout.readline() == "early\n"
            (lone.dir / "node-0").rename(lone.work / "aside")
            print("late", file=job.stdin, flush=True)
            eventually(lambda: "removed or replaced" in (lone.work / "aside/log").read_text())
        finally:
            kill_and_wait([node])
            job.kill()
        assert job.communicate(timeout=PATIENCE_S)[0] == ""
