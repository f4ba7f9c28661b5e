"""Members of etcd are added and replaced."""

import re
import shutil
import socket
import time

import pytest
from conftest import eventually
from etcd_members import NO_SERVERS, await_one_cluster, peer_ports, place_members


def voters(site, through):
    return set(peer_ports(site, through))


def in_reserve(site):
    return {name for name, part in site.parts().items() if part["reserve"]}


def etcd(*numbers):
    return {f"etcd-{number}" for number in numbers}


def problems(site):
    """The test machine's own disk may be nearly full."""
    return {problem["problem"] for problem in site.json("status")["problems"]} - {"disk-filling"}


def test_two_lost_members_are_replaced_and_come_back_as_the_reserve(empty_site):
    site = empty_site
    site.run("up", "--nodes", 7, "--racks", 7, *NO_SERVERS)
    eventually(lambda: voters(site, "etcd-2") == etcd(0, 1, 2, 3, 4))
    eventually(lambda: in_reserve(site) == etcd(5, 6) and not problems(site))

    site.kill("etcd-0", "etcd-1")
    # A member is given up after ten times this. Only the reserve follows the edit.
    described = site.dir / "site.toml"
    usual = described.read_text()
    site.dir.joinpath("edited").write_text("repair_after_s = 1\n" + usual)
    site.dir.joinpath("edited").rename(described)

    eventually(lambda: voters(site, "etcd-2") == etcd(2, 3, 4, 5, 6), "the replacement")
    described.write_text(usual)
    site.run("up")
    eventually(lambda: in_reserve(site) == etcd(0, 1) and not problems(site), "the new reserve")
    assert (site.dir / "etcd-0/data.old").exists()
    # The quorum now needs both newcomers.
    site.kill("etcd-3", "etcd-4")
    assert "etcd needs 3 of its 5 members" in site.refusal("drain", "node-5")
    site.run("drain", "node-0")


def test_a_member_in_reserve_takes_a_new_key(empty_site):
    site = empty_site
    site.run("up", "--nodes", 4, *NO_SERVERS)
    described = site.dir / "site.toml"
    described.write_text("etcd_reserve = 1\n"
                         + described.read_text().replace('"node-3"', '"node-3", "etcd-3"'))
    site.run("up")
    eventually(lambda: in_reserve(site) == etcd(3) and not problems(site))

    for step in ("add", "use", "retire"):
        site.run("key", step)

    eventually(lambda: in_reserve(site) == etcd(3) and not problems(site))
    assert re.search(r"^etcd-3 +running,reserve ", site.run("status").stdout, re.MULTILINE)


def test_three_members_grow_to_five_and_then_outlive_the_loss_of_two(empty_site):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 4, *NO_SERVERS)
    eventually(lambda: voters(site, "etcd-2") == etcd(0, 1, 2))
    described = site.dir / "site.toml"

    described.write_text(re.sub(r'"node-([34])"', r'"node-\1", "etcd-\1"', described.read_text()))
    site.run("up", "--only", "etcd-3", "etcd-4")

    eventually(lambda: voters(site, "etcd-2") == etcd(0, 1, 2, 3, 4))
    site.kill("etcd-0", "etcd-1")
    site.run("drain", "node-0")
    site.kill("etcd-2")
    assert "etcd-no-quorum" in problems(site)


def test_new_members_that_start_before_the_only_old_one_end_in_one_cluster_with_it(empty_site):
    site = empty_site
    site.run("up", "--nodes", 3, *NO_SERVERS, "--only", "names-0")
    place_members(site, [0])
    site.run("down")
    site.run("up")
    site.run("down")
    place_members(site, [0, 1, 2])
    site.run("up", "--only", "etcd-1", "etcd-2")
    eventually(lambda: voters(site, "etcd-1") == etcd(1, 2))

    site.run("up")

    await_one_cluster(site)


@pytest.mark.parametrize("nodes", [[0, 1, 3], [0, 3, 4], [0, 2, 3], [0, 2, 1]],
                         ids=["one", "most", "shifted", "swapped"])
def test_members_that_move_with_their_data_are_found_at_their_new_addresses(empty_site, nodes):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 4, *NO_SERVERS)
    await_one_cluster(site)
    site.kill(*(f"etcd-{member}" for member, node in enumerate(nodes) if member != node))
    place_members(site, nodes)

    site.run("up")

    await_one_cluster(site)
    site.kill("etcd-0")
    eventually(lambda: problems(site) == {"etcd-down"}, "a coordinator to find the others")


def test_members_that_move_away_and_back_do_not_pass_for_their_former_selves(empty_site):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 4, *NO_SERVERS)
    await_one_cluster(site)
    site.kill("etcd-0", "etcd-1", "etcd-2")
    place_members(site, [0, 3, 4])
    site.run("up", "--only", "etcd-1", "etcd-2")
    eventually(lambda: voters(site, "etcd-1") == etcd(1, 2))
    site.kill("etcd-1", "etcd-2")
    place_members(site, [0, 1, 2])
    site.run("up", "--only", "etcd-0")
    eventually(lambda: peer_ports(site, "etcd-0"), "the member that stayed")

    site.run("up")

    await_one_cluster(site)
    eventually(lambda: not problems(site), "a leader")


def with_etcd_as(site, script):
    """An environment in which that shell script is run in place of etcd."""
    program = site.work / "etcd"
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    return {**site.env, "PATH": f"{site.work}:{site.env['PATH']}"}


def test_a_moved_member_that_dies_before_it_has_a_log_still_founds_a_cluster(empty_site):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 4, *NO_SERVERS)
    await_one_cluster(site)
    site.kill("etcd-1", "etcd-2")
    place_members(site, [0, 3, 4])
    died = site.work / "died"
    site.run("up", "--only", "etcd-1", "--no-wait", env=with_etcd_as(site, f": > '{died}'"))
    site.run("up", "--only", "etcd-2", "--no-wait")
    eventually(died.exists)
    site.run("down", "--only", "etcd-1")

    site.run("up")

    await_one_cluster(site)
    eventually(lambda: not list(site.dir.glob("etcd-*/moved")))


def test_a_late_founder_joins_a_cluster_that_has_the_default_token(empty_site):
    site = empty_site
    script = f'exec {shutil.which("etcd")} "$@" --initial-cluster-token=etcd-cluster'
    site.run("up", "--nodes", 3, *NO_SERVERS, "--only", "etcd-0", "etcd-1",
             env=with_etcd_as(site, script))
    eventually(lambda: voters(site, "etcd-0") == etcd(0, 1))

    site.run("up")

    await_one_cluster(site)


def test_members_that_leave_the_site_file_count_for_a_drain_until_they_are_removed(empty_site):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 5, *NO_SERVERS)
    await_one_cluster(site)
    site.kill("etcd-3", "etcd-4")
    usual = (site.dir / "site.toml").read_text()
    place_members(site, [0, 1, 2], "repair_after_s = 3600\n")
    eventually(lambda: not problems(site), "a leader among the rest")

    assert "etcd needs 3 of its 5 members" in site.refusal("drain", "node-2")

    (site.dir / "site.toml").write_text(usual)
    place_members(site, [0, 1, 2], "repair_after_s = 1\n")
    await_one_cluster(site)


def test_a_member_whose_disk_flips_a_bit_misleads_nobody_and_is_rebuilt(empty_site):
    site = empty_site.up(nodes=3, storage=0, queue=0)
    site.run("ledger", "open", "firm", 100)
    await_one_cluster(site)
    database = site.dir / "etcd-0/data/member/snap/db"
    binding = re.compile(rb"(\x06ledger\x1a\x10.{16} )\x01", re.DOTALL)
    eventually(lambda: binding.search(database.read_bytes()), "the binding to be saved")
    site.run("down")
    database.write_bytes(binding.sub(b"\\1\x03", database.read_bytes()))

    site.run("up")

    eventually((site.dir / "etcd-0/data.old").exists)
    await_one_cluster(site)
    assert site.run("ledger", "balance", "firm").stdout == "100\n"


def settled(site):
    """Three members that have saved the name of a ledger."""
    site.run("up", "--nodes", 4, "--storage", 0, "--queue", 0)
    site.run("ledger", "open", "firm", 100)
    await_one_cluster(site)
    return site


def empty_members(site, *names):
    site.run("down", "--only", *names)
    for name in names:
        shutil.rmtree(site.dir / name)
    site.run("up", "--only", *names)


def check_has_recovered(site):
    await_one_cluster(site)
    eventually(lambda: not problems(site), "a leader")
    site.run("drain", "node-0")
    assert site.run("ledger", "balance", "firm").stdout == "100\n"


def test_a_member_with_a_damaged_database_is_rebuilt_so_another_may_be_emptied(empty_site):
    site = settled(empty_site)
    site.run("down", "--only", "etcd-2")
    with open(site.dir / "etcd-2/data/member/snap/db", "r+b") as database:
        database.write(bytes(8192))

    site.run("up", "--only", "etcd-2", "--no-wait")
    eventually((site.dir / "etcd-2/data.old").exists)
    empty_members(site, "etcd-1")

    check_has_recovered(site)


def test_a_member_that_runs_beside_two_empty_ones_founds_a_cluster_with_them(empty_site):
    site = settled(empty_site)

    empty_members(site, "etcd-1", "etcd-2")

    eventually((site.dir / "etcd-0/data.old").exists)
    check_has_recovered(site)


def test_two_parts_go_on_without_a_stopped_member_which_later_joins_them(empty_site):
    site = settled(empty_site)
    usual = (site.dir / "site.toml").read_text()
    site.kill("etcd-0")
    place_members(site, [0, 1, 2], "repair_after_s = 1\n")

    empty_members(site, "etcd-1")

    eventually((site.dir / "etcd-2/data.old").exists)
    eventually(lambda: voters(site, "etcd-2") == etcd(1, 2))
    (site.dir / "edited").write_text(usual)
    (site.dir / "edited").rename(site.dir / "site.toml")
    site.run("up")
    eventually((site.dir / "etcd-0/data.old").exists)
    check_has_recovered(site)


def test_a_drain_names_the_missing_quorum_and_the_last_member_keeps_its_data(empty_site):
    site = settled(empty_site)
    place_members(site, [0, 1, 2], "repair_after_s = 1\n")
    site.kill("etcd-1", "etcd-2")

    assert "etcd has no quorum, or is out of reach" in site.refusal("drain", "node-0")

    assert not (site.dir / "etcd-0/data.old").exists()


def test_a_member_that_dies_because_its_port_is_taken_keeps_its_data(empty_site):
    site = settled(empty_site)
    port = peer_ports(site, "etcd-0")["etcd-2"]
    site.run("down", "--only", "etcd-2")

    with socket.create_server(("127.0.0.1", port)):
        assert "address already in use" in site.refusal("etcd", "--name", "etcd-2")

    site.run("up")
    await_one_cluster(site)
    assert not (site.dir / "etcd-2/data.old").exists()


def test_an_empty_member_that_was_taken_for_a_founder_by_mistake_asks_again(empty_site):
    refusal = '{"level":"fatal","error":"member 7 has already been bootstrapped"}'
    script = f"""case "$*" in *--name=etcd-2*)
            if mkdir {empty_site.work}/refused; then echo '{refusal}' >&2; exit 1; fi;; esac
        exec {shutil.which("etcd")} "$@" """

    empty_site.run("up", "--nodes", 3, *NO_SERVERS, env=with_etcd_as(empty_site, script))

    await_one_cluster(empty_site)
    assert (empty_site.work / "refused").exists()


def test_a_release_of_etcd_with_no_experimental_options_is_given_none(empty_site):
    script = f"""case "$*" in --version) echo "etcd Version: 3.7.0"; exit;;
                              *--experimental*) exit 2;; esac
        exec {shutil.which("etcd")} $(echo "$@" | sed 's/--peer-skip/--experimental-peer-skip/')"""

    empty_site.run("up", "--nodes", 3, *NO_SERVERS, env=with_etcd_as(empty_site, script))

    await_one_cluster(empty_site)


def test_status_blames_only_the_dead_member_while_the_others_elect_a_leader(site):
    """Only an election that outlasts the 2 s for which it waits may pass for more."""
    def etcd_problems():
        return {problem["problem"]: problem["parts"] for problem in site.json("status")["problems"]
                if problem["problem"].startswith("etcd")}

    for member in (name for name in site.parts() if name.startswith("etcd")):
        eventually(lambda: not etcd_problems(), "every member to serve")
        site.kill(member)
        asked = time.monotonic()
        assert etcd_problems() == {"etcd-down": [member]} or time.monotonic() - asked >= 2
        site.run("up")
