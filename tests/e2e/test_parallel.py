"""`perdure run --parallel`: threads run side by side, and each output waits for a checkpoint.

test_replay.py and test_real_programs.py also run some of their programs this way.
"""

import random
from pathlib import Path

from conftest import PROGRAMS, eventually
from crashes import survive_ten_crashes
from payments import PAYER, assert_paid_once, open_accounts


def test_threads_really_run_at_once_and_can_be_killed(lone):
    lone.run("run", "--parallel", "--detach", "--name", "race", "--", PROGRAMS / "racers", 10**6)
    tasks = Path(f"/proc/{lone.wait_for('race', lambda race: race['pid'])['pid']}/task")

    eventually(lambda: sum("State:\tR" in (task / "status").read_text()
                           for task in tasks.iterdir()) >= 3)
    lone.run("kill", "--signal", "TERM", "race")

    assert lone.wait_for_state("race", "exited")["exit_status"] == 128 + 15


def test_no_crash_takes_back_what_a_race_has_shown(site):
    rounds = 150

    def count_sound_lines(output):
        lines = [list(map(int, line.split())) for line in output.splitlines()]
        total = 0
        for *wins, claimed in lines:
            total += wins[0]
            assert (sum(wins), claimed) == (2_000_000, total)
        return len(lines)

    def check(survivor):
        assert survivor.status == 0, survivor.stderr
        assert count_sound_lines(survivor.stdout) == rounds

    survive_ten_crashes(site, [PROGRAMS / "racers", rounds], check, native_s=1,
                        kinds=("process", "node", "site") * 2, options=["--parallel"],
                        checkpoint_every=5, steady=count_sound_lines)


def test_even_a_program_that_pays_by_rdrand_pays_once(site):
    open_accounts(site)
    site.run("run", "--parallel", "--detach", "--name", "pay", "--count", 2, "--grant", "ledger-0",
             "--", PAYER, 300, "rdrand")
    chance = random.Random(1)
    for turn, victims in enumerate([(), ("node-1", "ledger-0"), ()]):
        site.wait_for_lines("pay-0", turn * 40 + chance.randrange(1, 20))
        site.kill(*victims)
        site.run("up")

    for index in range(2):
        assert_paid_once(site, f"pay-{index}", 300)
    assert site.processes()["pay-0"]["resumes"] >= 1


def test_the_program_is_shown_as_many_cores_as_was_asked(lone):
    count = ["sh", "-c", "nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo"]

    assert lone.run("run", "--parallel=5", "--", *count).stdout == "5\n" * 3
    assert lone.run("run", "--", *count).stdout == "1\n" * 3
    assert "--parallel" in lone.refusal("run", "--parallel=65", "--", "true")


def test_threads_that_are_never_all_out_of_system_calls_get_checkpoints(lone):
    lone.run("run", "--detach", "--name", "mappers", "--parallel=8", "--", PROGRAMS / "mappers")

    lone.wait_for_lines("mappers", 3)
    lone.run("checkpoint", "mappers")

    lone.run("kill", "mappers")


def test_a_dead_worker_gives_up_all_its_robust_mutexes(lone):
    assert lone.run("run", "--parallel=2", "--", PROGRAMS / "robust_pair").stdout == "0 stuck\n"
