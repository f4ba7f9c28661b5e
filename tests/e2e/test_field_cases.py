"""The situations of tests/field-cases.md that no other end-to-end test covers."""

import errno
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from caller import Caller
from conftest import PROGRAMS, SANITIZED, eventually, kill_and_wait
from payments import PAYER, assert_paid_once, paid_by, paying


def send(site, number, *prefixes):
    for name, part in site.parts().items():
        if name.startswith(prefixes):
            os.kill(part["pid"], number)


def test_processes_started_from_one_program_draw_different_random_values(lone):
    lone.run("run", "--detach", "--name", "die", "--count", 8,
             "--", "od", "-An", "-N16", "-tx8", "/dev/urandom")
    lone.run("wait", "die-*")

    assert len({lone.run("logs", f"die-{index}").stdout for index in range(8)}) == 8


def test_one_checkpoint_restored_twice_draws_different_random_values(lone):
    lone.run("run", "--detach", "--name", "die", "--", "sh", "-c",
             "trap 'od -An -N16 -tx8 /dev/urandom; exit' USR1; echo; while :; do sleep 0.1; done")
    lone.wait_for_lines("die", 1)
    lone.run("down")
    backup = shutil.copytree(lone.dir, lone.work / "backup")

    draws = set()
    for _ in range(2):
        shutil.rmtree(lone.dir)
        shutil.copytree(backup, lone.dir)
        lone.run("up")
        lone.run("kill", "--signal", "USR1", "die")
        draws.add(lone.run("resume", "die").stdout.strip())
        lone.run("down")

    assert len(draws) == 2 and "" not in draws


def test_a_process_keeps_a_library_that_is_rebuilt_and_a_scratch_file_that_is_deleted(lone):
    library = Path(shutil.copy("/usr/lib/x86_64-linux-gnu/libc.so.6", lone.dir / "storage-0/files"))
    script = ('exec 3>/tmp/s 4</tmp/s; unset LD_LIBRARY_PATH; rm /tmp/s; echo kept >&3; echo ready;'
              'read go; read line <&4; printf "%s %.2f\n" $line 2.5')
    with lone.start("run", "--mount", "/opt/lib=storage-0", "--env", "LD_LIBRARY_PATH=/opt/lib",
                    "--", "sh", "-c", script, stdin=subprocess.PIPE) as front:
        assert front.stdout.readline() == "ready\n"
        lone.kill()
        library.write_bytes(b"rebuilt")
        lone.run("up")

        assert front.communicate("go\n")[0] == "kept 2.50\n"


@pytest.mark.skipif(SANITIZED, reason="a sanitizer keeps SIGSEGV, which the pretence needs")
def test_a_cpu_that_lacks_a_feature_is_named_and_the_checkpoint_is_kept(lone):
    with Caller(lone, "picky") as picky:
        picky.status()
        lone.run("down")

    lesser = lone.run("up", env={**lone.env, "LD_PRELOAD": PROGRAMS / "no_movbe.so"}, check=False)
    assert lesser.returncode == 1 and "this CPU lacks movbe" in lesser.stderr

    lone.run("down")
    lone.run("up")
    done = lone.run("resume", "--rest", "picky", input="status\n")
    assert [line.split()[1] for line in done.stdout.splitlines()] == ["0", "1"]


def test_a_first_start_that_only_one_etcd_member_got_through_is_finished_by_the_next(empty_site):
    site = empty_site
    site.run("up", "--nodes", 3, "--only", "etcd-0", "--no-wait")
    site.run("up", "--only", "etcd-1", "--no-wait", env={**site.env, "PATH": "/nowhere"})
    eventually(lambda: "cannot run etcd" in (site.dir / "etcd-1/log").read_text())

    with paying(site.up(), 3):
        pass


def usage(site):
    """What the node and the queue server hold, once they have let go of what they can."""
    totals = {"memory": 0, "descriptors": 0, "disk": 0}
    for name in ("node-0", "queue-0"):
        process = Path(f"/proc/{site.parts()[name]['pid']}")
        _, resident, shared = map(int, (process / "statm").read_text().split()[:3])
        totals["memory"] += 0 if SANITIZED else (resident - shared) * 4096
        totals["descriptors"] += len(os.listdir(process / "fd"))
        kib = subprocess.run(["du", "-sk", site.dir / name], capture_output=True).stdout.split()[0]
        totals["disk"] += int(kib) * 1024
    return totals


def test_a_long_life_leaves_memory_descriptors_and_disk_flat(lone):
    calls = int(os.environ.get("PERDURE_LONG_LIFE_CALLS", 60_000))
    lives = 6
    slack = {"memory": 16 << 20, "descriptors": 4, "disk": 16 << 20}
    with lone.start("run", "--name", "old", "--grant", "queue-0", "--checkpoint-every", 0.01,
                    "--", PROGRAMS / "steady", stdin=subprocess.PIPE) as front:
        for life in range(lives):
            print(calls // lives, file=front.stdin, flush=True)
            assert front.stdout.readline() == "done\n"
            kill_and_wait([lone.wait_for_state("old", "running")["pid"]])
            lone.wait_for("old", lambda old: old["resumes"] > life)
            if life == 1:
                early = usage(lone)

        eventually(lambda: all(used <= early[what] + slack[what]
                               for what, used in usage(lone).items()), f"a return to {early}")
        records = "SELECT * FROM kit_completions"
        eventually(lambda: len(lone.query("queue-0", records)) <= 10 * lives, "freed records")
        print(early, usage(lone), lone.processes()["old"])
        front.stdin.close()


def test_a_restart_of_everything_goes_on_while_names_are_slow_and_a_server_is_late(site):
    with paying(site, 150, payers=16):
        site.kill()
        site.run("up", "--only", "names-*", "--no-wait")
        eventually(lambda: all(part["pid"] for name, part in site.parts().items()
                               if name.startswith("names")))
        send(site, signal.SIGSTOP, "names")
        site.run("up", "--except", "ledger-0", "--no-wait")

        for index in range(16):
            site.wait_for_state(f"pay-{index}", "running", "exited")
        assert site.parts()["ledger-0"]["state"] == "stopped"
        send(site, signal.SIGCONT, "names")
        site.run("up")


def test_parts_that_fail_again_during_recovery_lose_no_process_and_no_call(site):
    with paying(site, 300, "--checkpoint-every", 0.5, payers=8):
        site.kill()
        for delay_s, victims in [(0, ()), (0.02, ("names-0", "names-1", "names-2", "ledger-0")),
                                 (0.05, ("node-0", "node-1")), (0.1, ()), (0.2, ("ledger-0",))]:
            site.run("up", "--no-wait")
            time.sleep(delay_s)
            site.kill(*victims)
        site.run("up")


def test_servers_that_come_back_at_each_others_addresses_get_only_their_own_calls(empty_site):
    site = empty_site.up(ledger=2)
    for account in ("customer", "carrier"):
        site.run("ledger", "open", "--server", "ledger-1", account, 10**15)
    ports = [site.parts()[f"ledger-{index}"]["address"].rsplit(":", 1)[1] for index in (1, 0)]

    with paying(site, 300):
        # The node's table keeps the old addresses for as long as the name service is frozen.
        send(site, signal.SIGSTOP, "names")
        site.kill("ledger-0", "ledger-1")
        servers = [site.start("serve", "ledger", "--name", f"ledger-{index}", "--port", port,
                              stdout=None, stderr=None) for index, port in enumerate(ports)]
        time.sleep(1)
        send(site, signal.SIGCONT, "names")

    assert site.parts()["ledger-0"]["address"].endswith(f":{ports[0]}")
    assert site.query("ledger-1", "SELECT * FROM entries") == []
    assert all(server.poll() is None for server in servers)


def test_a_handle_keeps_to_its_own_file_or_goes_stale_and_a_new_one_works(lone):
    create = ("open", os.O_RDWR | os.O_CREAT, 0o600, "plan")
    with Caller(lone, "keeper", "--grant", "storage-0") as keeper:
        root = keeper.ask("attach", "storage-0")
        old = keeper.must(root, *create).opened
        keeper.must(root, "remove", 0, "plan")
        keeper.must(keeper.must(root, *create).opened, "append", "new")
        lone.kill()
        lone.run("up")
        assert keeper.must(old, "append", "old").numbers == (0,)
        assert lone.run("storage", "cat", "plan").stdout == "new"

        lone.kill("storage-0")
        shutil.rmtree(lone.dir / "storage-0")
        lone.run("server", "rebind", "storage-0")
        lone.run("up")
        assert keeper.call(old, "append", "lost").error == errno.ESTALE
        root = keeper.ask("attach", "storage-0")
        keeper.must(keeper.must(root, *create).opened, "append", "again")
        assert keeper.call(old, "append", "lost").error == errno.ESTALE
        assert lone.run("storage", "cat", "plan").stdout == "again"


@pytest.mark.parametrize("checkpointed", [False, True])
def test_a_resumed_process_is_not_served_from_a_backup_that_lacks_its_payment(lone, checkpointed):
    lone.run("ledger", "open", "customer", 1000)
    lone.run("ledger", "open", "carrier")
    folder = lone.dir / "ledger-0"
    with Caller(lone, "payer", "--grant", "ledger-0", "--checkpoint-every", 3600) as payer:
        first = payer.ask("attach", "ledger-0")
        send(lone, signal.SIGSTOP, "ledger-0", "names-0")
        shutil.copytree(folder, lone.work / "backup")
        send(lone, signal.SIGCONT, "ledger-0")  # The name service hears of nothing later.
        payer.must(first, "transfer", 100, "customer", "carrier", "memo")
        if checkpointed:
            lone.run("checkpoint", "payer")
        lone.kill()
        shutil.rmtree(folder)
        (lone.work / "backup").rename(folder)
        lone.run("up", "--no-wait")

        payer.tell("attach", "ledger-0")

        def is_refused():
            assert not select.select([payer.front.stdout], [], [], 0)[0], "the backup answered"
            return "is an old copy" in (folder / "log").read_text()
        eventually(is_refused)


def test_a_frozen_node_that_wakes_after_its_replacement_changes_nothing(site):
    with paying(site, 500):
        first = site.processes()["pay-0"]
        send(site, signal.SIGSTOP, first["node"])
        so_far = len(paid_by(site, "pay-0"))
        eventually(lambda: len(paid_by(site, "pay-0")) >= min(so_far + 20, 500), "the replacement")
        send(site, signal.SIGCONT, first["node"])
        eventually(lambda: not Path(f"/proc/{first['pid']}").exists(), "the old copy's end")


def test_a_launch_that_races_with_recovery_starts_no_second_copy(site):
    with paying(site, 200):
        site.kill()
        site.run("up", "--no-wait")
        site.run("run", "--detach", "--name", "pay", "--count", 1, "--grant", "ledger-0",
                 "--", PAYER, 200)
    assert_paid_once(site, "pay-0", 200)
    assert list(site.processes()) == ["pay-0"]
