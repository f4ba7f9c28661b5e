"""The planner on its own: what it reads, what it refuses, and the rules that its plans keep."""

import random
import re
import subprocess

import pytest
from cvrp import PLANNER, TOWNS, Instance, routes_of, stated_cost

CLEAN = TOWNS.read_text()


@pytest.fixture
def attempt(tmp_path):
    def run(text, *options, iterations=2000):
        path = tmp_path / "job.vrp"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return subprocess.run([PLANNER, path, f"--iterations={iterations}", *options], text=True,
                              capture_output=True, timeout=120)

    return run


@pytest.fixture
def plan(attempt):
    def run(text, *options, **effort):
        result = attempt(text, *options, **effort)
        assert result.returncode == 0, result.stderr
        return result.stdout

    return run


def explicit(layout, weights, size, capacity=2, keys=""):
    demands = "".join(f"{node} {int(node > 1)}\n" for node in range(1, size + 1))
    return (f"DIMENSION: {size}\nCAPACITY: {capacity}\n{keys}EDGE_WEIGHT_TYPE: EXPLICIT\n"
            f"EDGE_WEIGHT_FORMAT: {layout}\nEDGE_WEIGHT_SECTION\n{' '.join(map(str, weights))}\n"
            f"DEMAND_SECTION\n{demands}DEPOT_SECTION\n1\n-1\nEOF\n")


def on_a_plane(points, metric="EUC_2D"):
    rows = "".join(f"{node} {x} {y}\n" for node, (x, y) in enumerate(points, 1))
    demands = "".join(f"{node} {int(node > 1)}\n" for node in range(1, len(points) + 1))
    return (f"DIMENSION: {len(points)}\nCAPACITY: 10\nEDGE_WEIGHT_TYPE: {metric}\n"
            f"NODE_COORD_SECTION\n{rows}DEMAND_SECTION\n{demands}EOF\n")


@pytest.mark.parametrize("metric, depot, width", [
    ("EUC_2D", (52.5, -1.9), 0.2), ("CEIL_2D", (52.5, -1.9), 0.2),
    ("EUC_2D", (40.4, -3.7), 0.2), ("EUC_2D", (52.5, -1.9), 6)])
def test_points_whose_distances_rounding_would_erase_are_refused(attempt, plan, metric, depot,
                                                                 width):
    draw = random.Random(3)
    degrees = [depot] + [(52.4 + draw.random() * width, -2 + draw.random() * width)
                         for _ in range(40)]

    refused = attempt(on_a_plane(degrees, metric))

    assert refused.returncode != 0 and not refused.stdout
    assert f"line 3: {metric} rounds" in refused.stderr and "degrees" in refused.stderr
    assert len(routes_of(plan(on_a_plane(degrees, metric), "--unrounded"))) <= 5
    metres = [(x * 111e3, y * 68e3) for x, y in degrees]
    assert len(routes_of(plan(on_a_plane(metres, metric)))) <= 5


def test_stops_in_degrees_in_cities_far_apart_are_refused(attempt):
    draw = random.Random(3)
    cities = [(52.4, -2.0), (40.4, -3.7), (48.2, 16.3)] * 13
    degrees = [(x + draw.random() / 5, y + draw.random() / 5) for x, y in cities]

    refused = attempt(on_a_plane(degrees, "EUC_2D"))

    assert refused.returncode != 0 and "EUC_2D rounds" in refused.stderr


def test_more_search_gives_a_cheaper_feasible_plan(plan, tmp_path):
    subprocess.run([PLANNER, TOWNS, "--iterations=1", "-o", tmp_path / "first.sol"], check=True)
    towns = Instance(CLEAN)
    assert towns.cost_of(plan(CLEAN)) < towns.cost_of((tmp_path / "first.sol").read_text())


@pytest.mark.parametrize("resave", [
    lambda text: "\ufeff" + text.replace("\n", "\r\n"),
    lambda text: text.replace("\n", "\r"),
    lambda text: text.replace(" ", "\t").replace("\n", "\t\n\n  "),
    lambda text: text.replace(" ", "\N{NO-BREAK SPACE}"),
    lambda text: text.lower(),
    lambda text: text.replace(" : ", ":").replace("_SECTION", "_SECTION :"),
    lambda text: text.replace("\nEOF\n", ""),
    lambda text: text.replace("DIMENSION : 61\n", "").replace("EOF", "DIMENSION : 61"),
    lambda text: text.replace("1 500 500\n", "").replace("DEMAND", "1 5e2 +500.0\nDEMAND"),
    lambda text: text.replace("DEPOT_SECTION\n1\n-1\n", ""),
])
def test_a_file_saved_another_way_gives_the_same_plan(plan, resave):
    assert resave(CLEAN) != CLEAN
    assert plan(resave(CLEAN)) == plan(CLEAN)


@pytest.mark.parametrize("layout", ["FULL_MATRIX"] + [
    f"{half}{diagonal}_{order}"
    for half in ("LOWER", "UPPER") for diagonal in ("", "_DIAG") for order in ("ROW", "COL")])
def test_every_layout_of_weights_gives_the_same_plan(plan, layout):
    def weights(layout):
        for outer in range(9):
            for inner in range(9):
                row, column = (inner, outer) if "COL" in layout else (outer, inner)
                half = "DIAG" if row == column else "LOWER" if column < row else "UPPER"
                if half in layout or "FULL" in layout:
                    yield random.Random(2**row + 2**column).randint(1, 999)

    reference = explicit("LOWER_ROW", weights("LOWER_ROW"), 9)
    solution = plan(explicit(layout, weights(layout), 9))
    assert solution == plan(reference)
    Instance(reference).cost_of(solution)


def test_one_way_weights_decide_a_routes_direction(plan):
    solution = plan(explicit("FULL_MATRIX", [0, 9, 1, 1, 0, 9, 9, 1, 0], 3))
    assert solution == "Route #1: 2 1\nCost 3\n"


@pytest.mark.parametrize("size, routes", [(5, 1), (20, 1), (20, 3), (61, 4)])
@pytest.mark.parametrize("keys", ["", "DISTANCE: 200\n", "DISTANCE: 200\nVEHICLES: 4\n"])
def test_the_one_plan_that_avoids_the_forbidden_arcs_is_found(plan, size, routes, keys):
    order = random.Random(size).sample(range(1, size), size - 1)
    allowed = {arc for first in range(routes) for stops in [order[first::routes]]
               for arc in zip([0, *stops], [*stops, 0])}
    weights = [10 if (one, other) in allowed else 10**6
               for one in range(size) for other in range(size)]
    assert stated_cost(plan(explicit("FULL_MATRIX", weights, size, 100, keys))) == 10 * len(allowed)


@pytest.mark.parametrize("routes, is_two_way", [(1, False), (1, True), (4, False), (4, True)])
@pytest.mark.parametrize("seed", range(3))
def test_a_plan_is_found_among_arcs_that_mislead(plan, routes, is_two_way, seed):
    size, chance = 61, random.Random(seed)
    order = chance.sample(range(1, size), size - 1)
    allowed = {arc for first in range(routes) for stops in [order[first::routes]]
               for arc in zip([0, *stops], [*stops, 0])}
    allowed |= {tuple(chance.sample(range(size), 2)) for _ in range(size)}
    allowed |= {arc[::-1] for arc in allowed if is_two_way}
    weights = [10 if (one, other) in allowed else 10**6
               for one in range(size) for other in range(size)]
    solution = plan(explicit("FULL_MATRIX", weights, size, len(order) // routes,
                             f"DISTANCE: 1000\nVEHICLES: {routes}\n"), iterations=20_000)

    assert stated_cost(solution) == 10 * (len(order) + routes)
    assert sorted(stop for stops in routes_of(solution) for stop in stops) == sorted(order)


def test_a_stop_that_only_a_long_way_reaches_is_refused(attempt):
    ring = [10 if other == (one + 1) % 5 else 10**6 for one in range(5) for other in range(5)]
    refused = attempt(explicit("FULL_MATRIX", ring, 5, 100, "DISTANCE: 49\n"))
    assert "over the DISTANCE of 49" in refused.stderr


def test_a_plan_does_not_overwrite_its_job(attempt, tmp_path):
    assert "would overwrite" in attempt(CLEAN, "-o", tmp_path / "job.vrp").stderr
    assert (tmp_path / "job.vrp").read_text() == CLEAN


def test_a_limit_on_vehicles_is_kept_though_it_costs_more(plan):
    far_apart = [1, 1, 50]
    assert stated_cost(plan(explicit("LOWER_ROW", far_apart, 3))) == 4
    assert stated_cost(plan(explicit("LOWER_ROW", far_apart, 3, keys="VEHICLES: 1\n"))) == 52


def test_any_node_may_be_the_depot(plan):
    text = re.sub(r"(?m)^7 \d+$", "7 0", CLEAN).replace("SECTION\n1\n", "SECTION\n7\n")
    Instance(text).cost_of(plan(text))


def test_routes_keep_within_distance_and_service_time(plan):
    text = "DISTANCE : 1300\nSERVICE_TIME : 40\n" + CLEAN
    solution = plan(text)
    Instance(text).cost_of(solution)
    assert len(routes_of(solution)) > len(routes_of(plan(CLEAN)))


def test_distances_may_be_left_unrounded(plan):
    text = CLEAN.replace("1 500 500", "1 -0.25 499.5")
    assert Instance(text, unrounded=True).cost_of(plan(text, "--unrounded")) % 1 != 0


@pytest.mark.parametrize("old, new, message", [
    ("1 500 500", "1 500,5 500", "line 8: '500,5' is not a number"),
    ("1 500 500", "1 500", "line 8: a row of NODE_COORD_SECTION needs 3 numbers"),
    ("1 500 500", "2 500 500", "line 9: node 2 was given already, on line 8"),
    ("1 500 500", "0 500 500", "line 8: a node must be a whole number from 1 to 61"),
    ("1 500 500\n", "", "line 7: NODE_COORD_SECTION lacks node 1"),
    ("CAPACITY : 100", "CAPACITY : 5", "more than the CAPACITY of 5"),
    ("CAPACITY : 100\n", "", "the file ends without CAPACITY"),
    ("DIMENSION : 61", "DIMENSION : 50001", "line 4: DIMENSION must be .* from 1 to 50000"),
    ("EUC_2D", "GEO", "line 5: EDGE_WEIGHT_TYPE 'GEO' is not"),
    ("TYPE : CVRP", "TYPE : VRPTW", "line 3: TYPE 'VRPTW' is not"),
    ("EOF", "TIME_WINDOW_SECTION", "'TIME_WINDOW_SECTION' is not a key"),
    ("\n1\n-1", "\n1\n2\n-1", "one depot, not 2"),
    ("\n1\n-1", "\n2\n-1", "node 2 is the depot, so its demand must be 0"),
    ("NAME", "DISTANCE : 10\nNAME", "over the DISTANCE of 10"),
    ("NAME", "VEHICLES : 2\nNAME", "no plan for 2 VEHICLES"),
])
def test_what_cannot_be_honoured_is_refused_by_name(attempt, old, new, message):
    result = attempt(CLEAN.replace(old, new))
    assert (result.returncode, result.stdout) == (1, "")
    assert re.search(message, result.stderr)


def test_a_damaged_file_is_planned_or_refused_but_never_crashes(attempt):
    chance = random.Random(1)
    scraps = [b"", b"\n", b" ", b"-", b"0", b"9" * 12, b"e9", b"nan", b"\0", b"\xff", b":", b"EOF"]
    for sample in [CLEAN, explicit("LOWER_ROW", range(6), 4)] * 150:
        data = bytearray(sample.encode())
        at = chance.randrange(len(data))
        data[at:at + chance.choice([0, 1, 3, 40])] = chance.choice(scraps)
        result = attempt(data.decode("latin-1"))
        assert result.returncode == 0 or re.search(r"line \d+: ", result.stderr), data
