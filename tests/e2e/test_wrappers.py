"""The C++ wrapper and the Python module, in programs that run under Perdure."""

import errno
import json
import math
import random

import pytest
from conftest import BUILD, PROGRAMS, ROOT, eventually
from python_programs import GRANTS, start_python


def output_of(site, name):
    logs = site.run("logs", name)
    return logs.stdout + logs.stderr


@pytest.mark.parametrize("language", ["c++", "python"])
def test_the_wrappers_cases_pass(site, language):
    if language == "python":
        start_python(site, "cases", ROOT / "tests" / "wrapper" / "cases.py")
    else:
        site.run("run", "--detach", "--name", "cases", *GRANTS, "--",
                 BUILD / "tests" / "wrapper_cases")

    eventually(lambda: "crash me" in output_of(site, "cases")
               or site.json("ps")["processes"][0]["state"] == "exited")
    site.kill()
    site.run("up")
    site.run("queue", "enqueue", "resumed", "carry on")

    assert site.run("wait", "cases", check=False).returncode == 0, output_of(site, "cases")
    assert site.run("journal", "cases", "notes").stdout == "two\n"


# As tests/programs/lease_holder.cc.
LEASE_HOLDER = """
import perdure, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lease = perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "dock", 3600)
print(int(lease.held()), flush=True)
signal.sigwait([signal.SIGUSR1])
for _ in range(2):
    try: lease.renew()
    except OSError as error: print(error.errno, int(lease.held()))
"""


@pytest.mark.parametrize("program", [
    [PROGRAMS / "lease_holder"], ["/usr/bin/python3", "-c", LEASE_HOLDER]], ids=["c++", "python"])
def test_a_lease_is_not_held_once_a_renewal_has_met_a_rebind(site, program):
    site.run("run", "--detach", "--name", "holder", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", *GRANTS, "--", *program)
    site.wait_for_lines("holder", 1)
    site.run("down", "--only", "ledger-0")
    site.run("server", "rebind", "ledger-0")
    site.run("up")

    site.run("kill", "--signal", "USR1", "holder")
    site.run("wait", "holder")

    assert output_of(site, "holder") == f"1\n{errno.ESTALE} 0\n{errno.ENOLCK} 0\n"


def test_the_python_courier_pays_for_each_tour_once_across_crashes(site):
    def payments():
        return [(paid["memo"], paid["cents"]) for paid in site.json("ledger", "entries")["entries"]
                if paid["from"]]

    site.run("ledger", "open", "customer", 10**9)
    site.run("ledger", "open", "carrier")
    site.run("queue", "enqueue", "tours", "not a tour")
    chance = random.Random(1)
    jobs = {f"day-{day}": [[chance.randrange(1000), chance.randrange(1000)] for _ in range(500)]
            for day in range(6)}
    for name, stops in jobs.items():
        site.run("queue", "enqueue", "tours", json.dumps({"name": name, "stops": stops}))
    start_python(site, "courier", ROOT / "examples" / "python" / "courier.py")

    for paid in (1, 3):
        eventually(lambda: len(payments()) >= paid, f"{paid} payments")
        site.kill()
        site.run("up")
    eventually(lambda: site.json("queue", "length", "tours") == {"waiting": 0, "taken": 0})

    lines = site.run("journal", "courier", "tours").stdout.splitlines()
    assert len(set(lines)) == len(lines)
    tours = {tour["name"]: tour["stops"] for tour in map(json.loads, lines)}
    assert all(sorted(tours[name]) == sorted(stops) for name, stops in jobs.items())
    assert payments() == [(name, math.ceil(sum(map(math.dist, tour, tour[1:] + tour[:1]))))
                          for name, tour in tours.items()]
    assert output_of(site, "courier").count("is rejected") == 1
