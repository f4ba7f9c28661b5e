"""Runs one of OR-Tools' searches for a fixed amount of work, and prints the seconds that it took.

Usage: searches.py MODEL SEED WORKERS. Each has a time limit, so that it keeps reading the clock.
"""

import importlib
import itertools
import random
import sys
import time
from collections.abc import Callable
from typing import Any

DRAW = random.Random(int(sys.argv[2]))
Search = Callable[[], object]


def routing(stops: int, has_windows: bool) -> Search:
    solver = importlib.import_module("ortools.constraint_solver.pywrapcp")
    enums = importlib.import_module("ortools.constraint_solver.routing_enums_pb2")
    places = [complex(DRAW.randrange(1000), DRAW.randrange(1000)) for _ in range(stops)]
    index = solver.RoutingIndexManager(stops, stops // 10, 0)
    model = solver.RoutingModel(index)
    legs = model.RegisterTransitMatrix([[int(abs(a - b)) for b in places] for a in places])
    model.SetArcCostEvaluatorOfAllVehicles(legs)
    model.AddVectorDimension([0] + [1] * (stops - 1), 22, True, "load")
    if has_windows:
        model.AddDimension(legs, 9000, 9000, False, "time")
        for stop in range(1, stops):
            opens = DRAW.randrange(5000)
            model.GetDimensionOrDie("time").CumulVar(stop).SetRange(opens, opens + 1500)
    how = solver.DefaultRoutingSearchParameters()
    how.time_limit.seconds, how.solution_limit = 600, 400
    how.local_search_metaheuristic = enums.LocalSearchMetaheuristic.GUIDED_LOCAL_SEARCH
    how.first_solution_strategy = enums.FirstSolutionStrategy.PARALLEL_CHEAPEST_INSERTION
    return lambda: (index, model.SolveWithParameters(how).ObjectiveValue())


def job_shop(model: Any, size: int = 15) -> None:
    machines: list[list[object]] = [[] for _ in range(size)]
    last = model.NewIntVar(0, 9999, "")
    for _ in range(size):
        end = 0
        for machine in DRAW.sample(machines, size):
            start, length = model.NewIntVar(0, 9999, ""), DRAW.randrange(1, 99)
            model.Add(start >= end)
            end = start + length
            machine.append(model.NewFixedSizeIntervalVar(start, length, ""))
        model.Add(last >= end)
    for machine in machines:
        model.AddNoOverlap(machine)
    model.Minimize(last)


def tour(model: Any, size: int = 70) -> None:
    places = [complex(DRAW.randrange(1000), DRAW.randrange(1000)) for _ in range(size)]
    legs = [(a, b, model.NewBoolVar("")) for a, b in itertools.product(range(size), repeat=2)]
    model.AddCircuit(legs)
    model.Add(sum(int(abs(places[a] - places[b])) * is_used for a, b, is_used in legs) <= 3000)
    model.Minimize(sum(DRAW.randrange(1, 99) * is_used for a, b, is_used in legs if a == b))


def cp_sat(build: Callable[[Any], None], work: float) -> Search:
    sat = importlib.import_module("ortools.sat.python.cp_model")
    model, solver = sat.CpModel(), sat.CpSolver()
    build(model)
    solver.parameters.num_workers = int(sys.argv[3])
    solver.parameters.max_deterministic_time = work
    solver.parameters.max_time_in_seconds = 600
    return lambda: solver.Solve(model)


MODELS: dict[str, Callable[[], Search]] = {
    "loads": lambda: routing(150, False), "windows": lambda: routing(100, True),
    "job-shop": lambda: cp_sat(job_shop, 0.5), "tour": lambda: cp_sat(tour, 3)}
search = MODELS[sys.argv[1]]()
began = time.monotonic()
search()
print(time.monotonic() - began)
