"""Small writes to standard output and error, which a program's stub takes without the node."""

import pytest
from conftest import PROGRAMS
from crashes import survive_ten_crashes

# Enough that it seldom outruns four crashes that come at once.
LINES = 100_000


@pytest.mark.parametrize("checkpoint_every", [0.01, 0.2])
def test_each_line_comes_once_and_follows_from_those_before(lone, checkpoint_every):
    def check(survivor):
        assert survivor.status == 0, survivor.stderr[-500:]
        streams = [iter(survivor.stdout.decode().splitlines()), iter(survivor.stderr.splitlines())]
        total = 0
        for line in range(LINES):
            number, reading, claimed = map(int, next(streams[line % 7 == 6]).split())
            assert (number, claimed) == (line, total)
            total += reading
        assert [list(rest) for rest in streams] == [[], []]

    survive_ten_crashes(lone, [PROGRAMS / "chatter", LINES], check, native_s=1, steady=None,
                        kinds=("site", "process") * 2, checkpoint_every=checkpoint_every)


def test_output_is_not_held_while_the_program_computes(lone):
    lone.run("run", "--detach", "--name", "busy", "--", PROGRAMS / "chatter", 0)

    lone.wait_for_lines("busy", 2)

    assert lone.run("logs", "busy").stdout == "one\ntwo\n"
