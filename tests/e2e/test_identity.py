"""A site has one ID, and none of its parts takes up a folder or a table that has another."""

import os
import re
import shutil
import subprocess
import tarfile
import tomllib

import pytest
from conftest import ROOT, eventually
from payments import PAYER, assert_paid_once, open_accounts
from stored_fleets import STORED_JOBS, SiteApart


def id_of(site):
    return tomllib.loads((site.dir / "site.toml").read_text()).get("id")


def forget_id(site):
    file = site.dir / "site.toml"
    file.write_text(re.sub(r"(?m)^(id|former_ids) = .*\n", "", file.read_text()))


def log_of(site, part):
    return (site.dir / part / "log").read_text()


def is_stamped(site, part):
    return f"site {id_of(site)}\npart {part}\n" in (site.dir / part / "manifest").read_text()


def stop_with_tables(site):
    tables = [node / "names" for node in site.dir.glob("node-*")]
    eventually(lambda: all(file.exists() and b"ledger-0" in file.read_bytes() for file in tables),
               "the saving of the tables")
    site.run("down")
    return site


def with_account(site, nodes=1):
    site.up(nodes=nodes).run("ledger", "open", "firm", 7)
    return stop_with_tables(site)


def assert_serves(site):
    assert site.run("ledger", "balance", "firm").stdout == "7\n"


def replace_folder(folder, source):
    shutil.rmtree(folder)
    shutil.copytree(source, folder)


def test_a_new_site_stamps_its_file_and_folders(lone):
    assert id_of(lone)
    for part in ("node-0", "names-0", "storage-0", "queue-0", "ledger-0"):
        eventually(lambda: is_stamped(lone, part), part)


def test_a_file_that_has_lost_its_id_gets_it_back_from_most_nodes(make_site):
    other, site = with_account(make_site(), nodes=3), with_account(make_site(), nodes=3)
    ours = id_of(site)
    forget_id(site)
    for part in ("node-0", "names-0"):
        replace_folder(site.dir / part, other.dir / part)

    site.run("up", "--no-wait")

    assert eventually(lambda: id_of(site)) == ours
    eventually(lambda: "is another site's table" in log_of(site, "names-0"))


def test_a_site_whose_file_is_read_only_runs_and_says_what_to_write(empty_site):
    site = empty_site
    site.run("up", "--nodes=1", "--only", "node-0", "--no-wait")
    (site.dir / "site.toml").chmod(0o444)

    with_account(site).run("up")

    assert_serves(site)
    ours = (site.dir / "ledger-0/manifest").read_text().split()[1]
    assert id_of(site) is None and f'write id = "{ours}"' in log_of(site, "names-0")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_an_old_site_that_runs_on_half_its_nodes_needs_etcd_only_for_its_servers(tmp_path):
    with SiteApart(tmp_path) as site:
        subprocess.run(["tar", "-xf", ROOT / "tests/stored_sites/fleet/0.2.0.tar.xz", "stopped"],
                       cwd=tmp_path, check=True)
        (tmp_path / "stopped").rename(site.dir)
        site.mount()
        # Listed and silent, as are nodes that were retired, or lost and replaced.
        with open(site.dir / "site.toml", "a") as file:
            file.write('[[machine]]\nname = "gone"\nrack = "gone"\nhost = "127.0.0.2"\n'
                       'port = 11000\nparts = ["node-4", "node-5", "node-6", "node-7"]\n')

        site.run("up", "--except", "etcd-*", "--except", "node-[4-7]", "--no-wait")

        # Only a names replica that knows its site lets a server get that far.
        eventually(lambda: "keeps the volume's position" in (site.dir / "ledger-0/log").read_text())
        assert site.run("logs", "shell").stdout.count("\n") == STORED_JOBS
        site.run("up", "--except", "node-[4-7]")
        assert site.run("storage", "cat", "/shell/done").stdout.count("\n") == STORED_JOBS


@pytest.mark.parametrize("part", ["node-0", "ledger-0"])
def test_another_sites_folder_is_refused_and_left_as_it_is(make_site, part):
    other, site = with_account(make_site()), with_account(make_site())
    own = (site.dir / part).rename(site.work / "own")
    shutil.copytree(other.dir / part, site.dir / part)

    assert f"is another site's: it has the ID {id_of(other)}" in site.refusal("up")

    site.run("down")
    assert (site.dir / part / "manifest").read_text() == (other.dir / part / "manifest").read_text()
    replace_folder(site.dir / part, own)
    site.run("up")
    assert_serves(site)


@pytest.mark.parametrize("given", ["names-0", "names-0/cache", "node-0/names"])
@pytest.mark.parametrize("control", ["sound", "empty", "unreadable"])
def test_the_table_of_an_earlier_site_in_the_same_place_is_set_aside(lone, given, control):
    lone.run("server", "retire", "queue-0", "--yes")
    earlier = lone.work / "earlier"
    shutil.copytree(stop_with_tables(lone).dir, earlier)
    for folder in [*lone.dir.glob("*-0"), lone.dir / "control"]:
        shutil.rmtree(folder)
    with_account(lone)
    (replace_folder if given == "names-0" else lambda to, source: shutil.copy(source, to))(
        lone.dir / given, earlier / given)
    if control == "empty":
        shutil.rmtree(lone.dir / "control/bindings")
    if control == "unreadable":
        (lone.dir / "control/bindings/queue-0.item").write_text("junk")

    lone.run("up")

    assert_serves(lone)
    assert "is another site's table" in log_of(lone, given.split("/")[0])


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
@pytest.mark.parametrize("witness", ["node", "control store"])
def test_another_sites_table_with_no_id_is_not_served_unchecked(empty_site, release, witness):
    site = with_account(empty_site)
    with tarfile.open(ROOT / f"tests/stored_sites/{release}.tar.xz") as stored:
        (site.dir / "names-0/cache").write_bytes(stored.extractfile("site/names-0/cache").read())
    (site.dir / "names-0/manifest").unlink()
    binding = site.dir / "control/bindings/queue-0.item"
    sound = binding.read_bytes()
    binding.write_text("junk")
    if witness == "control store":
        (site.dir / "node-0/names").unlink()
        site.run("up", "--no-wait")
        eventually(lambda: "waits for the control store" in log_of(site, "names-0"))
        binding.write_bytes(sound)

    site.run("up")

    assert_serves(site)


def test_an_empty_node_does_not_join_the_first_node_that_it_meets(make_site):
    other, site = make_site(), with_account(make_site(), nodes=4)
    other.dir.mkdir()
    shutil.copy(site.dir / "key", other.dir)
    with_account(other, nodes=4)
    own = (site.dir / "node-1").rename(site.work / "own")
    shutil.copytree(other.dir / "node-1", site.dir / "node-1")
    shutil.rmtree(site.dir / "node-2")
    # As on a machine whose file has no ID, so that the other site's node starts.
    plain = site.dir / "plain.toml"
    plain.write_text(re.sub(r"(?m)^id = .*\n", "", (site.dir / "site.toml").read_text()))
    site.run("up", "--no-wait", "--only", "node-1", "--site", plain)
    site.run("up", "--no-wait", "--only", "node-2")

    eventually(lambda: f"does not join site {id_of(other)}" in log_of(site, "node-2"))

    site.run("down")
    replace_folder(site.dir / "node-1", own)
    site.run("up")
    eventually(lambda: is_stamped(site, "node-2"))


def test_an_empty_node_learns_the_id_from_most_nodes_without_etcd(empty_site):
    site = with_account(empty_site, nodes=4)
    ours = id_of(site)
    forget_id(site)
    (site.dir / "site.toml").chmod(0o444)
    shutil.rmtree(site.dir / "node-2")

    site.run("up", "--except", "etcd-*")

    eventually((site.dir / f"node-2/store/site-{ours}").exists)


@pytest.mark.parametrize("has_id", [True, False])
def test_shards_are_not_founded_again_under_bound_names(lone, has_id):
    open_accounts(lone)
    ours = id_of(lone)
    # Each start raises the ballot that the ledger will take for the lowest that may call it.
    for _ in range(2):
        lone.kill()
        lone.run("up")
    lone.run("run", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 1)
    lone.run("down")
    for folder in ("node-0", "control"):
        shutil.rmtree(lone.dir / folder)
    if not has_id:
        forget_id(lone)

    lone.run("up", "--no-wait")
    eventually(lambda: "the site is not new" in log_of(lone, "coordinator-0"))
    assert lone.json("status")["shards"]["owned"] == 0

    lone.run("shard", "accept-loss", "--yes")
    lone.run("up")
    lone.run("run", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 1)
    assert id_of(lone) == ours


def test_a_site_that_was_founded_again_on_empty_folders_takes_its_old_ones_back(lone):
    open_accounts(lone).run("run", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 3)
    ours = id_of(lone)
    lone.run("down")
    real = [folder.rename(lone.work / folder.name)
            for folder in [*lone.dir.glob("*-0"), lone.dir / "control"]]
    lone.run("up")
    assert id_of(lone) != ours
    lone.run("down")

    for folder in real:
        replace_folder(lone.dir / folder.name, folder)
    lone.run("up")

    assert id_of(lone) == ours
    assert_paid_once(lone, "pay", 3)
