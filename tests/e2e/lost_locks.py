"""For tests of a process that may have lost a file lock, and so may be ended at any moment."""

from conftest import Site


def wake(site: Site, name: str) -> None:
    """Sends it SIGUSR1, unless it has ended."""
    site.wait_for_state(name, "running", "exited")
    site.run("kill", "--signal", "USR1", name, check=False)


def resume(site: Site, name: str) -> None:
    site.run("resume", "--detach", name, check=False)


def output_of_loser(site: Site, name: str, server: str = "storage-0") -> list[str]:
    """Waits until it has been ended for the loss, and gives all the lines that it printed."""
    ended = site.wait_for_state(name, "exited")
    assert f"it lost a file lock on {server}" in (ended["reason"] or ""), ended
    assert ended["exit_status"] != 0
    return site.run("logs", name).stdout.splitlines()
