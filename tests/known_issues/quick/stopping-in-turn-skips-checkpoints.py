#!/usr/bin/python3
"""A site of four machines is stopped as for an upgrade of Perdure: `perdure down` on every
machine, in turn. Its --parallel programs have computed for 20 s since their last checkpoints.
Right: `down` loses nothing, so each comes back with that work. It is also right if a `down` fails
or warns. CONTROL=1 runs `perdure checkpoint` first."""
import time
from promises_world import (
    CONTROL,
    Machine,
    each,
    found,
    machines,
    perdure,
    python,
    say,
    unable,
    until,
    verdict,
)

SOLVER = """
import perdure, time
print("ready")
last, resumes = time.time(), perdure.status().resumes
while True:
    now = time.time()
    if perdure.status().resumes != resumes:
        resumes = perdure.status().resumes
        print(last)
    last = now
    time.sleep(0.2)
"""
found(4)
python("solver", SOLVER, "--count", 8, "--parallel", "--checkpoint-every", 600)


def lines():
    return [perdure("logs", f"solver-{n}").stdout.split() for n in range(8)]


if not until(lambda: all(lines()), 60):
    unable("the programs did not start")
time.sleep(20)
stopped_at = time.time()
if CONTROL:
    perdure("checkpoint", "solver-*", check=True)
downs = []
for machine in machines:
    machine.supervised = False
    downs.append(perdure("down", on=machine, timeout=90))
    say(machine, downs[-1].returncode, (downs[-1].stdout + downs[-1].stderr).strip())
each(Machine.power_off, machines), each(Machine.power_on, machines)
if not until(lambda: all(len(words) > 1 for words in lines()), 80):
    unable(f"the programs did not resume: {lines()}")
lost = [max(0, round(stopped_at - float(words[1]))) for words in lines()]
is_told = any(done.returncode or "checkpoint" in done.stdout + done.stderr for done in downs)
verdict(
    max(lost) < 10 or is_told,
    (
        f"`down` gave {[done.returncode for done in downs]},"
        f" {'with a' if is_told else 'with no'} warning; seconds of work lost by each process:"
        f" {lost}"
    ),
)
