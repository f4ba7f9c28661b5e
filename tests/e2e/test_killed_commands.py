"""`server rebind` and `server replicate`, killed at each of their renames and syncs in turn."""

import os

import pytest
from conftest import Site
from injection import Kills
from site_files import edit
from site_state import replicated

# The syncs take several minutes more: PERDURE_KILL_AT=fsync,fdatasync,syncfs.
CALLS = os.environ.get("PERDURE_KILL_AT", "rename").split(",")
# Large enough to be one of the kit's objects.
NOTE = "confirmed\n" * 4000


def read_note(site: Site, server: str) -> str:
    return str(site.run("storage", "cat", "note", "--server", server).stdout)


def check_up_alone(site: Site, server: str, command: str) -> bool:
    """Whether it serves all that was confirmed. Otherwise it must name the command to repeat."""
    up = site.run("up", "--only", server, check=False)
    if up.returncode == 0:
        assert read_note(site, server) == NOTE
    else:
        advice = f"`perdure server {command} {server}` has not finished"
        assert advice in up.stderr and advice in site.run("status").stdout
    return bool(up.returncode == 0)


@pytest.mark.parametrize("call", CALLS)
def test_a_killed_rebind_is_finished_by_a_repeat(empty_site: Site, call: str) -> None:
    site = empty_site.up(nodes=3, queue=0, ledger=0)
    site.run("storage", "put", "-", "note", input=NOTE)
    for _ in (kills := Kills(call)):
        site.run("down", "--only", "storage-0")
        kills.run(site, "server", "rebind", "storage-0")

        if not check_up_alone(site, "storage-0", "rebind"):
            site.run("server", "rebind", "storage-0")

        assert read_note(site.up(), "storage-0") == NOTE and replicated(site) == {"storage-0"}


@pytest.mark.parametrize("call", CALLS)
def test_a_killed_conversion_is_finished_by_a_repeat(empty_site: Site, call: str) -> None:
    site = empty_site.up(nodes=3, queue=0, ledger=0, pinned=True)
    for number in (kills := Kills(call)):
        server = f"storage-{number}"
        edit(site, '"storage-0"', f'"storage-0", "{server}"')
        site.run("up", "--only", server)
        site.run("storage", "put", "-", "note", "--server", server, input=NOTE)
        kills.run(site, "server", "replicate", server)
        check_up_alone(site, server, "replicate")
        expected = NOTE
        if (file := site.dir / server / "files/note").exists():
            file.write_text(expected := "from the host")

        site.run("server", "replicate", server)

        assert read_note(site, server) == expected and server in replicated(site)
        assert (site.dir / f"{server}.pinned/files/note").read_text() == expected
        site.run("down", "--only", server)
