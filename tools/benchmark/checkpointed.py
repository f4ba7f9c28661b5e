"""The programs that checkpoints.py runs. Each works for ever, and prints a line at each step."""

import importlib
import math
import random
import sqlite3
import sys
import time


def routing() -> None:
    """OR-Tools plans one day after another, of 300 stops each."""
    solver = importlib.import_module("ortools.constraint_solver.pywrapcp")
    while True:
        stops = [(random.uniform(0, 1e4), random.uniform(0, 1e4)) for _ in range(300)]
        manager = solver.RoutingIndexManager(len(stops), 20, 0)
        model = solver.RoutingModel(manager)
        distances = [[int(math.dist(one, other)) for other in stops] for one in stops]
        model.SetArcCostEvaluatorOfAllVehicles(model.RegisterTransitMatrix(distances))
        loads = model.RegisterUnaryTransitVector([random.randint(1, 9) for _ in stops])
        model.AddDimension(loads, 0, 100, True, "load")
        search = solver.DefaultRoutingSearchParameters()
        search.local_search_metaheuristic = 2  # Guided local search.
        search.solution_limit = 600
        print("solving", flush=True)
        model.SolveWithParameters(search)


def tracker() -> None:
    """Counts scans of half a million parcels, a thousand a second."""
    parcels = [[f"parcel-{random.getrandbits(64):x}", 0, 0.0] for _ in range(500_000)]
    while True:
        for parcel in random.choices(parcels, k=1000):
            parcel[1:] = [random.randrange(200), random.random()]
        print("scanned", flush=True)
        time.sleep(1)


def database() -> None:
    """Updates rows of SQLite in memory."""
    stock = sqlite3.connect(":memory:", isolation_level=None)
    stock.execute("CREATE TABLE stock (item INTEGER PRIMARY KEY, count, note)")
    rows = ((item, 1000, random.randbytes(60).hex()) for item in range(100_000))
    stock.executemany("INSERT INTO stock VALUES (?, ?, ?)", rows)
    while True:
        items = ((int(100_000 * random.random() ** 4),) for _ in range(300))
        stock.executemany("UPDATE stock SET count = count + 1 WHERE item = ?", items)
        print("counted", flush=True)
        time.sleep(1)


PROGRAMS = {program.__name__: program for program in (routing, tracker, database)}

if __name__ == "__main__":
    PROGRAMS[sys.argv[1]]()
