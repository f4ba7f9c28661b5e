"""Runs a program through crashes at seeded random moments, and proves that they came mid-run."""

import random
import subprocess
import time
from dataclasses import dataclass, replace

from conftest import eventually, kill_and_wait

# Where the program finds storage-0, which is also its working folder.
MOUNT = "/job"
# What is killed: the program's host process, its node, or every part of the site.
TEN_CRASHES = ("process",) * 3 + ("node",) * 3 + ("site",) * 4
ROUND_END = b"<end of round>"
UNTIL_ENOUGH = ["sh", "-c", f"""until [ -e enough ]; do
    "$@" || exit; printf '{ROUND_END.decode()}'; printf '{ROUND_END.decode()}' >&2; done""", "sh"]


@dataclass
class Native:
    stdout: bytes
    status: int
    seconds: float


@dataclass
class Survivor:
    name: str
    stdout: bytes
    stderr: str
    status: int
    # Of the crashes, how many it came back from with work still to do, and how many moved it.
    resumes: int
    moves: int


def run_natively(command, folder, env=()):
    start = time.monotonic()
    done = subprocess.run(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          env={"PATH": "/usr/bin:/bin", "LC_ALL": "C", **dict(env)})
    return Native(done.stdout, done.returncode, time.monotonic() - start)


def crash(site, process, kind):
    if kind == "process":
        kill_and_wait([process["pid"]])
    elif kind == "node":
        site.kill(process["node"])
    else:
        site.kill()
        site.run("up")


def await_life(site, name, resumes, checkpoints):
    """The process, once it runs with at least these counts. None if it has ended."""
    def has_come(process):
        assert process["state"] != "parked", process["reason"]
        return process["state"] == "exited" or (
            process["state"] == "running" and process["resumes"] >= resumes
            and process["checkpoints"] >= checkpoints)

    process = site.wait_for(name, has_come)
    return process if process["state"] == "running" and process["pid"] else None


def crash_until_done(site, name, kinds, gap):
    """Each crash waits for a new checkpoint, so no two resume from the same point."""
    resumes = moves = 0
    process = await_life(site, name, 0, 0)
    for kind in kinds:
        if process is None or await_life(site, name, 0, process["checkpoints"] + 1) is None:
            break
        time.sleep(gap())
        before = await_life(site, name, 0, 0)
        if before is None:
            break
        crash(site, before, kind)
        process = await_life(site, name, before["resumes"] + 1, 0)
        if kind == "node":
            site.run("up")
        resumes += process is not None
        moves += process is not None and process["node"] != before["node"]
    return resumes, moves


def run_with_crashes(site, name, command, *, seed, gap_s, kinds=TEN_CRASHES, options=(),
                     checkpoint_every=0.05, then=lambda: None):
    """Crashes it once for each of `kinds`, in a random order and up to `gap_s` apart."""
    chance = random.Random(seed)
    site.run("run", "--detach", "--name", name, "--checkpoint-every", checkpoint_every,
             "--mount", f"{MOUNT}=storage-0", "--workdir", MOUNT, "--env", "LC_ALL=C",
             "--env", "PATH=/usr/bin:/bin", *options,
             "--", *command)
    resumes, moves = crash_until_done(site, name, chance.sample(kinds, len(kinds)),
                                      lambda: chance.uniform(0, gap_s))
    then()
    last = site.wait_for_state(name, "exited", "parked")
    assert last["state"] == "exited", last["reason"]
    assert last["resumes"] >= resumes
    output = site.run("logs", name, text=False)
    return Survivor(name, output.stdout, output.stderr.decode(), last["exit_status"], resumes,
                    moves)


def repeat_through_crashes(site, command, steady, check, **options):
    """One process runs the command over and over until the crashes end. Every round must agree,
    or with no `steady`, pass the check by itself."""
    survivor = run_with_crashes(site, "job-repeated", [*UNTIL_ENOUGH, *command], **options,
                                then=lambda: give(site, "enough", b""))
    assert survivor.status == 0, survivor.stderr
    *rounds, rest = survivor.stdout.split(ROUND_END)
    *errors, last_words = survivor.stderr.split(ROUND_END.decode())
    assert rest == b""
    errors[-1] += last_words
    if steady is not None:
        assert all(steady(output) == steady(rounds[-1]) for output in rounds)
        return replace(survivor, stdout=rounds[-1], stderr="".join(errors))
    for output, error in zip(rounds, errors, strict=True):
        check(replace(survivor, stdout=output, stderr=error))
    return replace(survivor, stdout=rounds[-1], stderr=errors[-1])


def survive_ten_crashes(site, command, check, *, native_s, seed=1, kinds=TEN_CRASHES,
                        steady=lambda output: output, **options):
    """Gives `check` each Survivor, until one has been through all ten crashes.

    A program can end before the tenth, since this driver may be slow on a busy machine. Such a run
    must be right too. It is followed by another, whose crashes come sooner, and at last by one
    that cannot end first. So the command must give the same result when it is run again, but for
    what `steady` drops from its output. If it does not, `steady` is None.
    """
    for attempt in range(5):
        options.update(seed=seed + attempt, gap_s=native_s / 10 / 4**attempt, kinds=kinds)
        survivor = (run_with_crashes(site, f"job-{attempt}", command, **options) if attempt < 4
                    else repeat_through_crashes(site, command, steady, check, **options))
        check(survivor)
        if survivor.resumes == len(kinds) and (survivor.moves > 0 or "node" not in kinds):
            return survivor
    raise AssertionError(f"it ended after {survivor.resumes} resumes and {survivor.moves} moves")


def give(site, name, content, mode=0o644):
    """Puts a file in the working folders of both the native and the durable run."""
    (site.work / name).write_bytes(content)
    (site.work / name).chmod(mode)
    site.run("storage", "put", name, name)


def stored(site, path):
    """The bytes of a file that the program left under MOUNT."""
    def fetch():
        done = site.run("storage", "cat", path, text=False, check=False)
        return [done.stdout] if done.returncode == 0 else None
    return eventually(fetch, path)[0]
