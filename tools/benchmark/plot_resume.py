"""Plots the time to resume against the size of the site, from journal/runs/plots/sizing.csv.

    python3 tools/benchmark/plot_resume.py
    python3 tools/benchmark/plot_resume.py --add results.jsonl --series measured --note "30 hosts"

The results are lines that perdure-lab or site_bench printed. Only runs of site-restart and
rack-loss are taken, and of the lab's only those that passed.
"""

import argparse
import csv
import json
import math
import pathlib
import statistics
import tomllib
from collections.abc import Iterator
from typing import NamedTuple

ROOT = pathlib.Path(__file__).resolve().parents[2]
POINTS = ROOT / "journal/runs/plots/sizing.csv"
PLOT = ROOT / "journal/runs/plots/sizing.svg"

# By scenario: the title, and the target in seconds.
PANELS = {"site-restart": ("Site restart", 5), "rack-loss": ("Rack loss", 3)}
# By name: the colour, and the legend.
SERIES = {
    "measured": ("#1b1b1b", "Measured on virtual hosts"),
    "model-lab": ("#c4510c", "SIMULATED: such hosts"),
    "model-plain": ("#1f6fb5", "SIMULATED: equal hosts of 2 cores, no tunnels"),
}
TICKS = [10, 30, 100, 300, 1000]
WIDTH, HEIGHT, TOP, LEFT, GAP = 350, 270, 34, 52, 60


class Point(NamedTuple):
    series: str
    scenario: str
    nodes: int
    back_s: float
    # Calls were also quick from then on, so this is a time to resume.
    settled: bool
    note: str


def read_points() -> list[Point]:
    with POINTS.open(newline="") as file:
        return [Point(row["series"], row["scenario"], int(row["nodes"]), float(row["back_s"]),
                      row["settled"] == "True", row["note"]) for row in csv.DictReader(file)]


def write_points(points: list[Point]) -> None:
    with POINTS.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([Point._fields, *sorted(set(points))])


def points_in(results: pathlib.Path, series: str, note: str) -> Iterator[Point]:
    nodes = {name: scale["machines"] for workload in (ROOT / "workloads").glob("*.toml")
             for name, scale in tomllib.loads(workload.read_text()).get("scale", {}).items()
             if "machines" in scale}
    for line in results.read_text().splitlines():
        run = json.loads(line) if line.startswith("{") else {}
        if run.get("scenario") not in PANELS or run.get("verdict", "passed") != "passed":
            continue
        back_s = run["resume"].get("probed_s")
        if back_s is not None:
            yield Point(series, run["scenario"], nodes[run["scale"]], back_s,
                        run["resume"].get("settled_s") == back_s, note)


def text(x: float, y: float, words: str, anchor: str = "middle", more: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}"{more}>{words}</text>'


def line(corners: list[tuple[float, float]], colour: str, dashes: str = "none") -> str:
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in corners)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-dasharray="{dashes}"/>'


def mark(x: float, y: float, series: str, settled: bool = True) -> str:
    colour = SERIES[series][0]
    if series != "measured":
        return (f'<path d="M{x:.1f},{y - 5:.1f}l5,5l-5,5l-5,-5z" fill="white" stroke="{colour}" '
                'stroke-width="1.5"/>')
    if settled:
        return f'<circle cx="{x:.1f}" cy="{y:.1f}" r="4" fill="{colour}"/>'
    return f'<path d="M{x - 4:.1f},{y - 4:.1f}l8,8m0,-8l-8,8" stroke="{colour}" stroke-width="2"/>'


def panel(left: float, scenario: str, points: list[Point]) -> Iterator[str]:
    title, target_s = PANELS[scenario]
    top_s = math.floor(max(target_s, *(point.back_s for point in points))) + 1

    def place(nodes: float, seconds: float) -> tuple[float, float]:
        return (left + WIDTH * math.log(nodes / 7) / math.log(1400 / 7),
                TOP + HEIGHT * (1 - seconds / top_s))

    yield text(left, TOP - 14, f"{title}: seconds until every process is back", "start",
               ' font-weight="bold"')
    for seconds in range(0, top_s + 1, math.ceil(top_s / 10)):
        yield line([place(7, seconds), place(1400, seconds)], "#ddd" if seconds else "#555")
        yield text(left - 8, place(7, seconds)[1] + 4, str(seconds), "end")
    for nodes in TICKS:
        yield text(place(nodes, 0)[0], TOP + HEIGHT + 17, f"{nodes:,}")
    yield text(left + WIDTH / 2, TOP + HEIGHT + 35, "Nodes, each with 133 processes and 7 servers")
    yield line([place(7, target_s), place(1400, target_s)], "#555", "2 3")
    yield text(left + 4, place(7, target_s)[1] - 5, "Target at 300 nodes", "start", ' fill="#555"')

    for series, (colour, _) in reversed(SERIES.items()):
        own = [point for point in points if point.series == series]
        medians = [place(nodes, statistics.median(p.back_s for p in own if p.nodes == nodes))
                   for nodes in sorted({point.nodes for point in own})]
        if series != "measured":
            yield line(medians, colour, "6 4")
        yield from (mark(*place(p.nodes, p.back_s), series, p.settled) for p in own)


def legend(top: float) -> Iterator[str]:
    entries = [("measured", True, SERIES["measured"][1] + ": resumed"),
               ("measured", False, "The same, but calls were not yet quick for 30 s"),
               *((name, True, words) for name, (_, words) in SERIES.items() if name != "measured")]
    for index, (series, settled, words) in enumerate(entries):
        x, y = LEFT + index // 2 * (WIDTH + GAP), top + index % 2 * 20
        yield mark(x + 5, y - 4, series, settled)
        yield text(x + 18, y, words, "start")


def draw(points: list[Point]) -> str:
    width, height = LEFT + 2 * WIDTH + GAP + 20, TOP + HEIGHT + 96
    parts = [f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
             'font-family="sans-serif" font-size="12">',
             f'<rect width="{width}" height="{height}" fill="white"/>']
    for index, scenario in enumerate(PANELS):
        parts += panel(LEFT + index * (WIDTH + GAP), scenario,
                       [point for point in points if point.scenario == scenario])
    return "\n".join([*parts, *legend(TOP + HEIGHT + 62), "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--add", nargs="+", type=pathlib.Path, default=[], metavar="RESULTS")
    parser.add_argument("--series", choices=SERIES, default="measured")
    parser.add_argument("--note", help="the commit and the hosts; by default the file's name")
    options = parser.parse_args()
    points = read_points()
    for results in options.add:
        points += points_in(results, options.series, options.note or results.stem)
    write_points(points)
    PLOT.write_text(draw(read_points()))


if __name__ == "__main__":
    main()
