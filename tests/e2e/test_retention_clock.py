"""What retention drops does not depend on the wall clock, nor on how a write was passed on."""

import pytest
from clocks import DAY_S, up_later
from conftest import eventually
from journal_writers import LINE_BYTES, writer
from site_state import limits


@pytest.mark.parametrize("then", ["exit", "sleep"])
def test_a_wall_clock_that_is_a_year_ahead_drops_nothing(lone, then):
    lone.run("run", "--detach", "--name", "w", "--keep-journals-for", "90d", "--",
             *writer(100, then))
    eventually(lambda: limits(lone)["journal_bytes"] == 100 * LINE_BYTES)
    if then == "exit":
        lone.run("wait", "w")
    lone.kill()

    up_later(lone, 365 * DAY_S)

    # Both limits are applied together.
    lone.run("retain", "w", "--keep-output-for", "1s")
    eventually(lambda: limits(lone)["output_bytes"] == 0)
    assert len(lone.run("journal", "w").stdout) == 100 * LINE_BYTES


def test_a_write_of_several_mebibytes_is_dropped_whole(lone):
    size = 3 << 20
    lone.run("run", "--name", "w", "--", "/usr/bin/python3", "-c", f"""
import os
journal = os.open("/perdure/journal/state", os.O_WRONLY | os.O_CREAT)
for letter in b"ABCD":
    for file in (1, journal):
        os.write(file, bytes([letter]) * {size})""")

    lone.run("retain", "w", "--keep-journals", "4MiB", "--keep-output", "4MiB")

    eventually(lambda: limits(lone)["journal_bytes"] < 4 * size)
    for command in ("journal", "logs"):
        kept = lone.run(command, "w").stdout
        assert (len(kept), kept[0]) == (2 * size, "C")
