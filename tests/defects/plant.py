#!/usr/bin/env python3
"""Plants each defect alone in a scratch copy of the sources, and sees that the checker names it.

Each runs on replicated and on pinned servers, and each scenario must also pass without a defect.
Prints one row for each run, and exits with 1 if any is not as it should be. Needs root, as true
power cuts and partitions do.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# With fuzz, a patch that is out of date may land where it does no harm.
PATCH = ("patch", "-p1", "--batch", "--fuzz=0", "--input")
SERVERS = ("replicated", "pinned")


@dataclass
class Run:
    title: str
    scenario: str
    servers: str
    # Empty for a run without a defect.
    caught_by: list[str]


def read_defect(patch: Path, servers: str) -> Run:
    header = patch.read_text().split("\n\n")[0]
    fields = dict(line.split(": ", 1) for line in header.splitlines())
    scenario = fields.get(f"{servers.title()}-scenario", fields["Scenario"])
    return Run(fields["Defect"], scenario, servers, fields["Caught-by"].split())


class Scratch:
    """One copy of the sources, and a folder of programs for each build of it."""

    def __init__(self, folder, jobs):
        self.folder = folder
        self.jobs = jobs
        self.sources = folder / "sources"
        shutil.copytree(ROOT, self.sources, ignore=shutil.ignore_patterns("build*", ".git"))
        self.command("cmake", "--preset", "default", "-DBUILD_TESTING=OFF")

    def command(self, *words):
        done = subprocess.run(words, cwd=self.sources, text=True, capture_output=True,
                              env=os.environ | {"CCACHE_BASEDIR": str(self.folder)})
        if done.returncode != 0:
            sys.exit(f"{' '.join(map(str, words))} failed:\n{done.stdout}{done.stderr}")

    def build(self, name):
        self.command("ninja", "-C", "build", f"-j{self.jobs}")
        programs = shutil.copytree(self.sources / "build" / "bin", self.folder / name / "bin")
        self.command("strip", "--strip-debug", programs / "perdure", programs / "perdure-lab")
        return programs

    def build_with(self, defect: Path) -> Path:
        patch = (*PATCH, defect)
        self.command(*patch, "--forward")
        programs = self.build(defect.stem)
        self.command(*patch, "--reverse")
        return programs


def judge(run, programs, out):
    """Runs the lab, prints the row, and says whether the verdict was the right one."""
    lab = subprocess.run([programs / "perdure-lab", "run", HERE / "workload.toml",
                          "--scale", "tiny", "--scenario", run.scenario, "--out", out,
                          *["--pinned"] * (run.servers == "pinned")],
                         text=True, capture_output=True)
    if lab.returncode in (0, 1):
        result = json.loads(lab.stdout.splitlines()[-1])
        broken = [name for name, word in result.get("properties", {}).items() if word == "broken"]
        said = ", ".join(broken) or result["verdict"]
    else:
        broken, said = [], f"no verdict: {lab.stderr.strip()[-200:]!r}"
    right = bool(set(broken) & set(run.caught_by)) if run.caught_by else lab.returncode == 0
    wanted = " or ".join(run.caught_by) or "passed"
    print(f"| {run.title} | {run.servers} | {run.scenario} | {wanted} | {said} |",
          "" if right else f"WRONG: {out}", flush=True)
    if right:
        shutil.rmtree(out)
    else:
        out.with_suffix(".log").write_text(lab.stderr)
    return right


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("numbers", nargs="*", type=int, help="of the defects; by default all")
    parser.add_argument("--at-once", type=int, default=2, help="runs, of about two cores each")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for the builds")
    parser.add_argument("--servers", choices=SERVERS, help="only this kind")
    options = parser.parse_args()
    defects = [patch for patch in sorted(HERE.glob("*.patch"))
               if not options.numbers or int(patch.name[:2]) in options.numbers]
    if os.geteuid() != 0 or not defects:
        parser.error("it needs root" if defects else "no defect has such a number")

    folder = Path(tempfile.mkdtemp(prefix="perdure-defects-"))
    scratch = Scratch(folder, options.jobs)
    sound = scratch.build("sound")
    kinds = [options.servers] if options.servers else SERVERS
    runs = {defect: [read_defect(defect, servers) for servers in kinds] for defect in defects}
    controls = sorted({(run.scenario, run.servers) for own in runs.values() for run in own})
    with ThreadPoolExecutor(options.at_once) as pool:
        verdicts = [pool.submit(judge, Run("None", *control, []), sound, folder / "-".join(control))
                    for control in controls]
        for defect in defects:
            programs = scratch.build_with(defect)
            verdicts += [pool.submit(judge, run, programs, programs.parent / run.servers)
                         for run in runs[defect]]
    if not all(verdict.result() for verdict in verdicts):
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
