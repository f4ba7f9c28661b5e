"""Calls from a program, through the output gate, to a server."""

from conftest import PROGRAMS


def test_a_close_cancels_a_waiting_call_even_with_a_read_between_them(site):
    done = site.run("run", "--grant", "queue-0", "--", PROGRAMS / "closer")
    assert done.stdout == "cancelled\n"
