"""Checks the planner's answers, with none of the planner's code. It reads only tidy files."""

import math
import re
from dataclasses import dataclass

from conftest import BUILD, ROOT

PLANNER = BUILD / "bin" / "perdure-planner"
TOWNS = ROOT / "examples" / "planner" / "towns.vrp"


def stated_cost(solution):
    return float(re.search(r"^Cost (\S+)", solution, re.MULTILINE)[1])


def routes_of(solution):
    return [[int(stop) for stop in stops.split()] for stops in re.findall(r"#\d+:(.*)", solution)]


@dataclass
class Instance:
    text: str
    unrounded: bool = False

    def __post_init__(self):
        self.demands = self.numbers("DEMAND_SECTION")[1::2]
        self.depot = int(self.numbers("DEPOT_SECTION")[0]) - 1
        self.points = self.numbers("NODE_COORD_SECTION")
        self.weights = self.numbers("EDGE_WEIGHT_SECTION")
        assert not self.weights or "LOWER_ROW" in self.text

    def numbers(self, key):
        found = re.search(rf"^{key}\s*:?([-+.\d\s]*)", self.text, re.MULTILINE)
        return [float(word) for word in found[1].split()] if found else []

    def distance(self, start, end):
        if self.weights:
            row, column = max(start, end), min(start, end)
            return self.weights[row * (row - 1) // 2 + column]
        exact = math.dist(*(self.points[3 * node + 1:3 * node + 3] for node in (start, end)))
        return exact if self.unrounded else math.floor(exact + 0.5)

    def length(self, route):
        return sum(map(self.distance, [self.depot, *route], [*route, self.depot]))

    def cost_of(self, solution):
        """Asserts that the solution is feasible, and that it states its true cost."""
        routes = routes_of(solution)
        assert sorted([self.depot, *sum(routes, [])]) == list(range(len(self.demands)))
        [service_time] = self.numbers("SERVICE_TIME") or [0]
        [duration_max] = self.numbers("DISTANCE") or [math.inf]
        for route in routes:
            assert sum(self.demands[stop] for stop in route) <= self.numbers("CAPACITY")[0]
            assert self.length(route) + service_time * len(route) <= duration_max
        cost = sum(map(self.length, routes))
        assert stated_cost(solution) == round(cost, 2)
        return cost
