"""The fleet that planners.py runs: planners that wait for jobs, and one dispatcher.

Usage: fleet_programs.py planner TABLE_MIB, or fleet_programs.py dispatcher COUNT
"""

import importlib
import json
import math
import os
import random
import sys
import time
from typing import Any

perdure = importlib.import_module("perdure")

STOPS = 25
SOLUTIONS = 5


def make_table(index: int, mib: int) -> Any:
    """Distances between the crossings of a grid of streets, whose blocks no other planner's has."""
    numpy = importlib.import_module("numpy")
    crossings = numpy.arange(math.isqrt(mib << 18), dtype=numpy.int32)
    east, north = crossings % 64 * (100 + index), crossings // 64 * 80
    table = numpy.empty((len(crossings), len(crossings)), numpy.int32)
    for place in crossings:
        table[place] = abs(east - east[place]) + abs(north - north[place])
    return table


def route(table: Any, seed: str) -> int:
    """The length of a day's routes."""
    solver = importlib.import_module("ortools.constraint_solver.pywrapcp")
    stops = random.Random(seed).sample(range(len(table)), STOPS)
    index = solver.RoutingIndexManager(STOPS, 2, 0)
    model = solver.RoutingModel(index)
    legs = [[int(table[start, end]) for end in stops] for start in stops]
    model.SetArcCostEvaluatorOfAllVehicles(model.RegisterTransitMatrix(legs))
    search = solver.DefaultRoutingSearchParameters()
    search.solution_limit = SOLUTIONS
    return int(model.SolveWithParameters(search).ObjectiveValue())


def planner(table_mib: int) -> None:
    """Answers a message that begins with "job" once it has planned and paid, and others at once."""
    index = int(os.environ["PERDURE_INDEX"])
    table = make_table(index, table_mib)
    known_length = route(table, "known")
    jobs, answers = (perdure.Queue.open("queue-0", name) for name in (f"jobs-{index}", "answers"))
    ledger = perdure.Ledger.open("ledger-0")
    while True:
        job = jobs.take()
        text = job.body.decode()
        if text.startswith("job"):
            ledger.transfer("customer", "carrier", route(table, text), f"{text} {index}")
        if text.startswith("check"):
            assert route(table, "known") == known_length
            assert (table == make_table(index, table_mib)).all()
        answers.enqueue(f"{text} {index} {time.time()}")
        job.ack()


def dispatcher(count: int) -> None:
    """A round is its text and how many planners get that. Its result is when each answered."""
    rounds, answers = (perdure.Queue.open("queue-0", name) for name in ("rounds", "answers"))
    queues = [perdure.Queue.open("queue-0", f"jobs-{index}") for index in range(count)]
    while True:
        job = rounds.take()
        text, wanted = job.body.decode().split()
        sent_at = time.time()
        for call in [queue.start_enqueue(text) for queue in queues[:int(wanted)]]:
            call.wait()
        heard = [answers.dequeue().body.decode().split() for _ in range(int(wanted))]
        assert sorted((said, int(index)) for said, index, _ in heard) == [
            (text, index) for index in range(int(wanted))]
        job.ack(json.dumps({"sent_at": sent_at, "heard_at": time.time(),
                            "first_at": min(float(at) for _, _, at in heard)}))


if __name__ == "__main__":
    {"planner": planner, "dispatcher": dispatcher}[sys.argv[1]](int(sys.argv[2]))
