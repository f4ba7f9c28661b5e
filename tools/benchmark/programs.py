"""Times Debian's programs natively and under `perdure run`, in turn, and prints tables.

Usage: /usr/bin/python3 tools/benchmark/programs.py [RUNS [PART...]], where a part is programs,
threads, operations, wrappers or solvers. The site is made in TMPDIR. The last part needs SOLVERS to
name a folder from `micromamba create -p FOLDER -c conda-forge ortools-python highs`. SEED chooses
its models. ROWS is a regular expression that chooses rows by name.
"""

import os
import random
import re
import shutil
import statistics
import sys
from collections.abc import Callable

from scratch_site import BIN, ROOT, Site, scratch_site, seconds

RUNS = int(sys.argv[1]) if len(sys.argv) > 1 else 5
TSP = "/usr/share/doc/glpk-utils/examples/tsp.mod"

TABLE = "DROP TABLE IF EXISTS stops; CREATE TABLE stops (id, name);"
INSERTS = "".join(f"INSERT INTO stops VALUES ({i}, 'stop {i}');" for i in range(300))
PIPELINE = """seq 3000000 | awk '{ print ($1 * 7919) % 10007, $1 }' | sort -n --parallel=1 |
              awk '{ sum += $2 * (NR % 5) } END { print sum }'"""
PROGRAMS = {
    "perdure-planner": [str(BIN / "perdure-planner"), "towns.vrp", "--iterations", "2000000"],
    "glpsol": ["glpsol", "--math", TSP, "--gomory"],
    "cbc": ["cbc", "tsp.lp", "solve"],
    "xz, one thread": ["xz", "--threads=1", "-6", "--keep", "--force", "words"],
    "sqlite3, 300 commits": ["sqlite3", "stops.db", TABLE + INSERTS],
    "python3 -c pass": ["python3", "-c", "pass"],
}
SORTING = """import numpy, concurrent.futures as f
work = lambda seed: sum(numpy.sort(numpy.random.default_rng(seed + i).random(500_000))[0]
                        for i in range(25))
print(sum(f.ThreadPoolExecutor(4).map(work, range(4))))"""
THREADED = {
    "xz, four threads": ["xz", "--threads=4", "-6", "--block-size=1MiB", "-kf", "words"],
    "numpy, sorting in four threads": ["python3", "-c", SORTING],
    "bash, sort and awk": ["bash", "-c", PIPELINE],
    "python3 with threads, asyncio and numpy": ["python3", "planning.py"],
    "sqlite3, 300 commits": PROGRAMS["sqlite3, 300 commits"],
}
OPERATIONS = {
    "read a clock": ["clock", "500000"],
    "rdtsc": ["rdtsc", "500000"],
    "getpid": ["getpid", "100000"],
    "getrusage": ["usage", "500000"],
    "write 32 bytes to the output": ["output", "100000"],
    "write 32 bytes to /tmp": ["scratch", "30000"],
    "write 32 bytes to a mount": ["mount", "2000"],
    "write 32 bytes to a pipe, and read them": ["pipe", "30000"],
    "stat on a mount": ["stat", "5000"],
}


def heading(*columns: str) -> None:
    print(f"\n| {' | '.join(columns)} |\n|---|{'--:|' * (len(columns) - 1)}")


def compare(cases: dict[str, list[str]], measure: Callable[[list[str]], float],
            *option_sets: list[str]) -> None:
    """A row has the native median, and for each set of options the median, worst and ratio."""
    starts = [[str(BIN / "perdure"), "run", *options, "--"] for options in option_sets]
    for name, command in cases.items():
        if not re.search(os.environ.get("ROWS", ""), name):
            continue
        rounds = [[measure(command), *(measure(start + command) for start in starts)]
                  for _ in range(RUNS)]
        native, *ways = zip(*rounds)
        cells = [f"{statistics.median(native):.3g}"]
        for way in ways:
            ratio = statistics.median(way) / statistics.median(native)
            cells += [f"{statistics.median(way):.3g}", f"{max(way):.3g}", f"{ratio:.2f}"]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def give_inputs(site: Site) -> None:
    chance = random.Random(1)
    words = [chance.randbytes(chance.randint(1, 5)).hex() for _ in range(5000)]
    (site.work / "words").write_text(" ".join(chance.choices(words, k=1_500_000)))
    shutil.copy(ROOT / "examples/planner/towns.vrp", site.work)
    shutil.copy(ROOT / "tests/e2e/planning.py", site.work)
    site.native("glpsol", "--math", TSP, "--check", "--wlp", "tsp.lp")


def time_programs(cases: dict[str, list[str]], *option_sets: list[str]) -> None:
    with scratch_site() as site:
        give_inputs(site)
        compare(cases, lambda command: seconds(lambda: site.native(*command)), *option_sets)


def programs() -> None:
    heading("Program", "Native, s", "Perdure, s", "Its worst", "Ratio")
    time_programs(PROGRAMS, [])


def threads() -> None:
    heading("Program", "Native, s", "Perdure, s", "Its worst", "Ratio", "`--parallel`, s",
            "Its worst", "Ratio")
    time_programs(THREADED, [], ["--parallel"])


def operations() -> None:
    heading("Operation", "Native, µs", "Perdure, µs", "Its worst", "Ratio")
    with scratch_site() as site:
        site.native("gcc", "-O2", "-o", "operations", ROOT / "tools/benchmark/operations.c")
        compare({name: ["./operations", *words] for name, words in OPERATIONS.items()},
                lambda command: float(site.native(*command)), [])


def wrappers() -> None:
    heading("One blocking transfer", "Median, µs", "The program's CPU, µs")
    with scratch_site("--ledger", 1) as site:
        site.native("g++", "-std=c++23", "-O2", "-o", "one_call", "-I", ROOT / "include",
                    ROOT / "tools/benchmark/one_call.cc", BIN.parent / "lib/libperdure.a")
        script = shutil.copytree(BIN.parent / "python", site.work / "app") / "one_call.py"
        shutil.copy(ROOT / "tools/benchmark/one_call.py", script)
        site.perdure("ledger", "open", "from", 10**15)
        site.perdure("ledger", "open", "to")
        ways = {"C": ["./one_call", "c"], "C++": ["./one_call", "c++"],
                "Python": ["python3", str(script)]}
        run = ["run", "--grant", "ledger-0", "--bundle", str(script.parent), "--"]
        rounds = [[site.perdure(*run, *command, 2000).split() for command in ways.values()]
                  for _ in range(RUNS)]
        for name, runs in zip(ways, zip(*rounds)):
            medians = (statistics.median(map(float, column)) for column in zip(*runs))
            print(f"| {name} | {' | '.join(f'{median:.0f}' for median in medians)} |", flush=True)


def write_depots(site: Site, seed: int, depots: int = 45, towns: int = 80) -> None:
    """Which depots to open, and which towns each serves."""
    chance = random.Random(seed)
    needs = [chance.randrange(5, 35) for _ in range(towns)]
    pairs = [[f"x{d}_{t}" for t in range(towns)] for d in range(depots)]
    costs = [f"{chance.randrange(10, 200)} {x}" for row in pairs for x in row]
    costs += [f"{chance.randrange(300, 700)} y{d}" for d in range(depots)]
    rows = [" + ".join(column) + " = 1" for column in zip(*pairs)]
    for d, row in enumerate(pairs):
        rows += [" + ".join(f"{need} {x}" for need, x in zip(needs, row)) + f" - 200 y{d} <= 0",
                 *(f"{x} - y{d} <= 0" for x in row)]
    (site.work / "depots.lp").write_text("\n".join(
        ["minimize", "\n+ ".join(costs), "subject to", *rows, "binary",
         *(f"y{d}" for d in range(depots)), "end\n"]))


def solvers() -> None:
    """Each times itself, which leaves out the upload of SOLVERS."""
    heading("Search", "Native, s", "Perdure, s", "Its worst", "Ratio")
    home, seed = os.environ["SOLVERS"], os.environ.get("SEED", "1")

    def search(model: str, workers: int = 1) -> list[str]:
        return [f"{home}/bin/python3", "searches.py", model, seed, str(workers)]

    def timed(command: str) -> list[str]:
        return ["bash", "-c", f"TIMEFORMAT=%R; exec 2>&1; time {command}"]

    with scratch_site() as site:
        def measure(command: list[str]) -> float:
            return float(site.native(*command).split()[-1])

        shutil.copy(ROOT / "tools/benchmark/searches.py", site.work)
        write_depots(site, int(seed))
        compare({"Routing with loads": search("loads"),
                 "Routing with time windows": search("windows"),
                 "CP-SAT, a job shop": search("job-shop"),
                 "CP-SAT, a tour": search("tour"),
                 "HiGHS, depots": timed(f"{home}/bin/highs depots.lp")},
                measure, ["--bundle", home])
        compare({f"CP-SAT, a {model}, four workers, `--parallel`": search(model, 4)
                 for model in ("job-shop", "tour")}, measure, ["--bundle", home, "--parallel=4"])
        compare({"glpsol, depots": timed("glpsol --lp depots.lp"),
                 "cbc, depots": timed("cbc depots.lp solve")}, measure, [])


PARTS = {part.__name__: part for part in (programs, threads, operations, wrappers, solvers)}
for wanted in sys.argv[2:] or list(PARTS)[:-1]:
    PARTS[wanted]()
