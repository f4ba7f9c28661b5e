"""The planner under Perdure, across crashes."""

import math
import re
import subprocess

import pytest
from conftest import ROOT, eventually
from cvrp import PLANNER, TOWNS, Instance, stated_cost

# CVRPLIB's instances belong to their authors, so they are not in the repository.
CVRPLIB = ROOT.parent / "shared" / "data" / "cvrp"
GRANTS = ["--mount", "/plans=storage-0", "--grant", "queue-0", "--grant", "ledger-0"]


def offer(site, name, text):
    site.run("storage", "put", "-", name, input=text)
    site.run("queue", "enqueue", "jobs", f"/plans/{name}")


def open_accounts(site, cents=10**9):
    site.run("ledger", "open", "customer", cents)
    site.run("ledger", "open", "carrier")


def payments(site):
    return [(entry["memo"], entry["cents"]) for entry in site.json("ledger", "entries")["entries"]
            if entry["from"]]


def plan_across_crashes(site, name, text, *options):
    """Gives the solution, once it has proved to be that of one search which no crash disturbed."""
    open_accounts(site)
    offer(site, f"{name}.vrp", text)
    site.run("run", "--detach", "--name", "plan", "--checkpoint-every", 0.2, *GRANTS, "--",
             PLANNER, *options)
    for crash in range(2):
        eventually(lambda: site.run("journal", "plan").stdout.count("Cost") > crash
                   or payments(site), "another plan")
        site.kill()
        site.run("up")
    eventually(lambda: site.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0})

    solution = site.run("storage", "cat", f"{name}.sol").stdout
    journal = site.run("journal", "plan", "plans").stdout
    costs = [float(cost) for cost in re.findall(r"Cost (\S+)", journal)]
    assert costs == sorted(set(costs), reverse=True) and journal.endswith(solution)
    assert payments(site) == [(f"/plans/{name}.vrp", math.floor(stated_cost(solution) + 0.5))]
    return solution


def test_crashes_do_not_change_the_plan(site):
    effort = ["--iterations=500000", "--seed=5"]
    with subprocess.Popen([PLANNER, TOWNS, *effort], stdout=subprocess.PIPE, text=True) as native:
        solution = plan_across_crashes(site, "towns", TOWNS.read_text(), *effort)
        assert solution == native.stdout.read()
    Instance(TOWNS.read_text()).cost_of(solution)


def test_busy_and_idle_planners_are_upgraded_and_each_job_is_paid_once(lone):
    open_accounts(lone)
    lone.run("run", "--detach", "--name", "plan", "--count", 4, *GRANTS, "--", PLANNER,
             "--iterations=20000")
    names = [f"{number}.vrp" for number in range(6)]
    for name in names[:3]:
        offer(lone, name, TOWNS.read_text())
    upgrade = lone.run("upgrade", "plan-*", "--batch", 100, "--watch", 0.1, "--", PLANNER,
                       "--iterations=10000")
    assert upgrade.stdout == "4 upgraded\n"
    for name in names[3:]:
        offer(lone, name, TOWNS.read_text())
    eventually(lambda: lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0})
    assert sorted(memo for memo, _ in payments(lone)) == [f"/plans/{name}" for name in names]


@pytest.mark.parametrize("path", [pytest.param(path, id=path.stem)
                                  for path in sorted(CVRPLIB.glob("*.vrp"))])
def test_a_cvrplib_instance_is_planned_well_and_paid_once_across_crashes(site, path):
    text = path.read_bytes().decode()
    best_known = path.with_suffix(".sol").read_text()
    # Only a fractional best cost shows that an instance is meant to be left unrounded.
    instance = Instance(text, unrounded=stated_cost(best_known) % 1 != 0)
    options = ["--iterations=200000"] + ["--unrounded"] * instance.unrounded

    solution = plan_across_crashes(site, path.stem, text, *options)

    assert instance.cost_of(solution) <= 1.03 * instance.cost_of(best_known)


def test_bad_jobs_are_rejected_unpaid_and_the_next_is_planned(site):
    open_accounts(site)
    offer(site, "bad.vrp", TOWNS.read_text().replace("1 500 500", "1 500 five"))
    site.run("queue", "enqueue", "jobs", "/plans/missing.vrp")
    offer(site, "good.vrp", TOWNS.read_text())

    result = site.run("run", *GRANTS, "--", PLANNER, "--iterations=100", "--until-empty")

    assert "/plans/bad.vrp: rejected: line 8: 'five' is not a number" in result.stderr
    assert "/plans/missing.vrp: rejected: cannot read it: No such file" in result.stderr
    assert [memo for memo, _ in payments(site)] == ["/plans/good.vrp"]
    names = [entry["name"] for entry in site.json("storage", "ls")["entries"]]
    assert names == ["bad.vrp", "good.sol", "good.vrp"]
    assert site.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0}


def test_a_job_whose_search_finds_no_plan_is_kept_for_an_operator(site):
    open_accounts(site)
    offer(site, "hard.vrp", "VEHICLES : 2\n" + TOWNS.read_text())
    offer(site, "towns.vrp", TOWNS.read_text())

    site.run("run", *GRANTS, "--", PLANNER, "--iterations=100", "--until-empty")

    [kept] = site.json("queue", "list")["messages"]
    assert kept["body"].endswith("hard.vrp") and "search for longer" in kept["reason"]
    assert len(payments(site)) == 1


def test_a_job_that_cannot_be_paid_for_is_set_aside(site):
    open_accounts(site, cents=1)
    offer(site, "towns.vrp", TOWNS.read_text())

    assert "holds only 1 cents" in site.refusal("run", *GRANTS, "--", PLANNER, "--iterations=100")

    eventually(lambda: site.json("queue", "length", "jobs")
               == {"waiting": 0, "taken": 0, "set_aside": 1})
    assert payments(site) == []
