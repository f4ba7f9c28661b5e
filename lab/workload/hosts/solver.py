"""A real planner: OR-Tools routes one day after another, beside a heartbeat thread.

The heartbeat thread makes the calls of every other planner. Each solution's cost goes into its next
step, so a replay must bring the search to the same point. Each day's distances come from the shared
matrix, and the checker is told if those are wrong, or if a day's routes do not add up.
While an idle planner rests, its search waits too, and goes on from there after its sleep.
"""

import ctypes
import importlib
import mmap
import os
import random
import sys
import threading
from math import isqrt
from typing import Any

STOPS_PER_VAN = 15
VAN_LOAD = 100
SOLUTIONS_PER_DAY = 600

Table = list[list[int]]

routing = importlib.import_module("ortools.constraint_solver.pywrapcp")
enums = importlib.import_module("ortools.constraint_solver.routing_enums_pb2")
planner = ctypes.CDLL(sys.argv[1])


class Matrix:
    """The file that lab/workload/matrix.h describes."""

    def __init__(self, path: str) -> None:
        with open(path, "rb") as file:
            self.numbers = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("i")
        self.places = isqrt(len(self.numbers) + 1) - 1

    def row(self, place: int) -> memoryview:
        return self.numbers[place * (self.places + 2):][:self.places + 2]

    def between(self, stops: list[int]) -> Table:
        rows = [self.row(stop) for stop in stops]
        distances = [[row[stop] for stop in stops] for row in rows]
        points = [(row[-2], row[-1]) for row in rows]
        if distances != [[abs(x - u) + abs(y - v) for u, v in points] for x, y in points]:
            planner.planner_report_damage()
        return distances


def check_routes(index: Any, model: Any, routes: Any, distances: Table) -> None:
    legs = [(index.IndexToNode(stop), index.IndexToNode(routes.Value(model.NextVar(stop))))
            for stop in range(model.Size())]
    if (sum(distances[start][end] for start, end in legs) != routes.ObjectiveValue()
            or sorted(end for _, end in legs if end != 0) != list(range(1, len(distances)))):
        planner.planner_report_damage()


def plan_day(distances: Table, chance: random.Random, heartbeat: threading.Thread) -> None:
    index = routing.RoutingIndexManager(len(distances), len(distances) // STOPS_PER_VAN + 1, 0)
    model = routing.RoutingModel(index)
    model.SetArcCostEvaluatorOfAllVehicles(model.RegisterTransitMatrix(distances))
    loads = model.RegisterUnaryTransitVector([0] + [chance.randint(1, 9) for _ in distances[1:]])
    model.AddDimension(loads, 0, VAN_LOAD, True, "load")

    def on_solution() -> None:
        planner.planner_await_work()
        if not heartbeat.is_alive():
            os._exit(0)
        planner.planner_note_progress(ctypes.c_uint64(model.CostVar().Max()))

    model.AddAtSolutionCallback(on_solution)
    search = routing.DefaultRoutingSearchParameters()
    search.local_search_metaheuristic = enums.LocalSearchMetaheuristic.GUIDED_LOCAL_SEARCH
    # With a time limit it keeps reading the clock, as a real one does.
    search.solution_limit, search.time_limit.seconds = SOLUTIONS_PER_DAY, 86_400
    check_routes(index, model, model.SolveWithParameters(search), distances)


def main() -> None:
    settings = dict(word.split("=") for word in sys.argv[2:])
    words = [word.encode() for word in sys.argv[2:]]
    planner.planner_open(len(words), (ctypes.c_char_p * len(words))(*words))
    # The search holds the interpreter's lock, so the whole heartbeat is one foreign call.
    heartbeat = threading.Thread(target=planner.planner_run, daemon=True)
    heartbeat.start()

    matrix = Matrix(os.environ["MATRIX"])
    chance = random.Random(f"{settings['seed']} {os.environ['PERDURE_INDEX']}")
    while True:
        stops = chance.sample(range(matrix.places), int(settings["solver_stops"]))
        plan_day(matrix.between(stops), chance, heartbeat)


main()
