"""Processes that do not fit in their node's memory wait, and say so."""

from conftest import eventually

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


def start(site, name, mib):
    site.run("run", "--detach", "--name", name, "--checkpoint-every", 600, "--",
             "/usr/bin/python3", "-c", GROWER, mib)


def waiting(site) -> set[str]:
    return {one["name"] for one in site.json("ps", "--stuck")["processes"]
            if one["stuck"]["cause"] == "memory"}


def test_the_youngest_waits_for_memory_and_then_goes_on_where_it_was(empty_site):
    site = empty_site
    site.run("up", "--nodes", 1, "--only", "names-0")
    described = site.dir / "site.toml"
    described.write_text(
        described.read_text().replace("[[machine]]\n", "[[machine]]\nmemory_mib = 96\n"))
    site.up()
    start(site, "elder", 48)
    site.wait_for_lines("elder", 1)
    start(site, "younger", 48)
    site.wait_for_lines("younger", 1)
    # Age goes by the start, whichever is saved first.
    site.run("checkpoint", "younger")
    site.run("kill", "--yes", "--signal", "USR1", "elder", "younger")

    eventually(lambda: waiting(site) == {"younger"})
    start(site, "newcomer", 1)
    eventually(lambda: waiting(site) == {"younger", "newcomer"})
    eventually(lambda: "waiting for memory" in site.run("status", check=False).stdout)
    assert site.run("logs", "newcomer").stdout == ""

    site.run("kill", "--yes", "--signal", "USR1", "elder")
    site.wait_for_state("younger", "running")
    site.run("kill", "--yes", "--signal", "USR1", "younger")
    site.wait_for_state("younger", "exited")
    assert site.run("logs", "younger").stdout == "small\nlarge\n48\n"
    site.wait_for_lines("newcomer", 1)


def test_one_that_waits_for_memory_to_replay_its_log_can_be_paused(lone):
    for name in "ab":
        start(lone, name, 48)
        lone.wait_for_lines(name, 1)
        lone.run("kill", "--signal", "USR1", name)
        lone.wait_for_lines(name, 2)
        lone.run("checkpoint", name)
        # It is ignored, but logged.
        lone.run("kill", "--signal", "WINCH", name)
    lone.kill()
    described = lone.dir / "site.toml"
    described.write_text(
        described.read_text().replace("[[machine]]\n", "[[machine]]\nmemory_mib = 96\n"))
    lone.run("up")
    [waiter] = eventually(lambda: waiting(lone))

    lone.run("pause", waiter)

    assert lone.processes()[waiter]["state"] == "paused"
    lone.run("kill", "a" if waiter == "b" else "b")
    lone.run("resume", "--detach", waiter)
    lone.wait_for_state(waiter, "running")
    lone.run("kill", "--signal", "USR1", waiter)
    lone.wait_for_state(waiter, "exited")
    assert lone.run("logs", waiter).stdout == "small\nlarge\n48\n"
