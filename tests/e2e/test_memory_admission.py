"""Processes that do not fit in their node's memory wait, and say so."""

import pytest
from conftest import BUILD, eventually

# It takes its memory at SIGUSR1, and ends at the next. It is never idle for long enough to sleep.
GROWER = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
def wait():
    while not signal.sigtimedwait({signal.SIGUSR1}, 0.05): pass
print("small", flush=True)
wait()
held = b"x" * (int(sys.argv[1]) << 20)
print("large", flush=True)
wait()
print(held.count(b"x") >> 20)
"""


def start(site, name, mib, *options, source=GROWER):
    site.run("run", "--detach", "--name", name, "--checkpoint-every", 600, *options, "--",
             "/usr/bin/python3", "-c", source, mib)


def set_size(site, mib):
    described = site.dir / "site.toml"
    described.write_text(
        described.read_text().replace("[[machine]]\n", f"[[machine]]\nmemory_mib = {mib}\n"))


def small_node(site, mib=96):
    site.run("up", "--nodes", 1, "--only", "names-0")
    set_size(site, mib)
    return site.up()


def waiting(site) -> set[str]:
    return {one["name"] for one in site.json("ps", "--stuck")["processes"]
            if one["stuck"]["cause"] == "memory"}


def outgrow(site):
    """Only the elder then runs."""
    start(site, "elder", 48)
    site.wait_for_lines("elder", 1)
    start(site, "younger", 48)
    site.wait_for_lines("younger", 1)
    # Age goes by the start, whichever is saved first.
    site.run("checkpoint", "younger")
    site.run("kill", "--yes", "--signal", "USR1", "elder", "younger")
    eventually(lambda: waiting(site) == {"younger"})
    return site


def test_the_youngest_waits_for_memory_and_then_goes_on_where_it_was(empty_site):
    site = outgrow(small_node(empty_site))
    start(site, "newcomer", 1)
    # That is no way past the line.
    site.run("pause", "newcomer")
    site.run("resume", "--detach", "newcomer")
    eventually(lambda: waiting(site) == {"younger", "newcomer"})
    eventually(lambda: "waiting for memory" in site.run("status", check=False).stdout)
    assert site.run("logs", "newcomer").stdout == ""

    site.run("kill", "--yes", "--signal", "USR1", "elder")
    site.wait_for_state("younger", "running")
    site.run("kill", "--yes", "--signal", "USR1", "younger")
    site.wait_for_state("younger", "exited")
    assert site.run("logs", "younger").stdout == "small\nlarge\n48\n"
    site.wait_for_lines("newcomer", 1)


def test_a_replacement_takes_over_the_memory_although_another_waits_for_it(empty_site):
    site = outgrow(small_node(empty_site))

    start(site, "elder", 48, "--replace", source='print("replaced", flush=True)' + GROWER)

    eventually(lambda: "replaced" in site.run("logs", "elder").stdout)


def pause_one_with_a_log(site, *options, source=GROWER) -> str:
    """Two crash on a node that then has room for one. The other is paused, and left alone."""
    for name in "ab":
        start(site, name, 48, *options, source=source)
        eventually(lambda name=name: "small" in site.run("logs", name).stdout)
        site.run("kill", "--signal", "USR1", name)
        eventually(lambda name=name: "large" in site.run("logs", name).stdout)
        site.run("checkpoint", name)
        # It is ignored, but logged.
        site.run("kill", "--signal", "WINCH", name)
    site.kill()
    set_size(site, 96)
    site.run("up")
    [waiter] = eventually(lambda: waiting(site))
    site.run("pause", waiter)
    site.run("kill", "a" if waiter == "b" else "b")
    return waiter


def test_one_that_waits_for_memory_to_replay_its_log_can_be_paused(lone):
    waiter = pause_one_with_a_log(lone)

    assert lone.processes()[waiter]["state"] == "paused"
    lone.run("resume", "--detach", waiter)
    lone.wait_for_state(waiter, "running")
    lone.run("kill", "--signal", "USR1", waiter)
    lone.wait_for_state(waiter, "exited")
    assert lone.run("logs", waiter).stdout == "small\nlarge\n48\n"


def test_retention_applies_to_one_that_is_paused_with_a_log_and_holds_through_its_replays(lone):
    talker = 'for number in range(400): print(number, "x" * 999, flush=True)' + GROWER
    # Its last words fit only if it too has learnt what was dropped.
    talker += 'print("y" * 800_000)'
    waiter = pause_one_with_a_log(lone, "--disk", "1MiB", source=talker)

    lone.run("retain", waiter, "--keep-output", "8KiB")

    kept = lone.run("logs", waiter).stdout
    assert 8 << 10 <= len(kept) <= 16 << 10
    lone.run("retain", waiter, "--keep-output", "all")
    lone.run("resume", "--detach", waiter)
    lone.wait_for_state(waiter, "running")
    lone.run("kill", "--signal", "WINCH", waiter)
    lone.kill()
    lone.up()
    lone.wait_for_state(waiter, "running")
    lone.run("kill", "--signal", "USR1", waiter)
    lone.wait_for_state(waiter, "exited")
    assert lone.run("logs", waiter).stdout == kept + "48\n" + "y" * 800_000 + "\n"


# It collects none of its replies until it has them all.
HOARDER = """
import perdure, sys
from perdure._library import Op
queue = perdure.Queue.open("queue-0", "jobs")
number = queue.enqueue(bytes(1_000_000))
calls = [queue.handle.start(Op.PEEK, [number], decode=bool) for _ in range(int(sys.argv[1]))]
queue.length()
print(sum(call.wait() for call in calls))
"""
LIBRARY = ("--grant", "queue-0", "--bundle", BUILD / "python",
           "--env", f"PYTHONPATH={BUILD / 'python'}")


@pytest.mark.parametrize("node_mib, limit, reason", [
    (4096, "48MiB", "uncollected replies, past its memory limit of 48 MiB"),
    (256, "1GiB", "its node of 256 MiB is too small"),
])
def test_uncollected_replies_count_as_memory(empty_site, node_mib, limit, reason):
    site = small_node(empty_site, node_mib)

    start(site, "hoarder", 100, "--memory", limit, *LIBRARY, source=HOARDER)

    assert reason in site.wait_for_state("hoarder", "parked", "exited")["reason"]
    if node_mib > 256:
        site.run("resume", "--detach", "--memory", "1GiB", "hoarder")
        assert site.wait_for_state("hoarder", "exited")["exit_status"] == 0
        assert site.run("logs", "hoarder").stdout == "100\n"
