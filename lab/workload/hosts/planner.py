"""A planner as a Python program: the interpreter runs its loop, and a pool thread computes.

It makes its calls through the same library as the other planners. It also keeps a changing table
of Python objects, with their checksum in a number, and reports any difference to the checker.
"""

import ctypes
import sys
from concurrent.futures import ThreadPoolExecutor

ROUTES_KEPT = 256


class Routes:
    def __init__(self) -> None:
        self.stops: dict[int, list[int]] = {}
        self.checksum = 0

    def replan(self, state: int) -> None:
        route = [(state >> shift) % 1000 for shift in range(0, 64, 4)]
        self.checksum += sum(route) - sum(self.stops.get(state % ROUTES_KEPT, []))
        self.stops[state % ROUTES_KEPT] = route

    def are_whole(self) -> bool:
        return sum(sum(route) for route in self.stops.values()) == self.checksum


def main() -> None:
    planner = ctypes.CDLL(sys.argv[1])
    planner.planner_state.restype = ctypes.c_uint64
    words = [word.encode() for word in sys.argv[2:]]
    planner.planner_open(len(words), (ctypes.c_char_p * len(words))(*words))
    routes = Routes()

    def compute() -> None:
        planner.planner_compute()
        routes.replan(planner.planner_state())
        if not routes.are_whole():
            planner.planner_report_damage()

    with ThreadPoolExecutor(max_workers=1) as pool:
        planner.planner_wait()
        while planner.planner_act():
            computing = pool.submit(compute)
            planner.planner_wait()
            computing.result()


main()
