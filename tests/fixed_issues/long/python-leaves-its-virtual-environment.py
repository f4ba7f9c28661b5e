#!/usr/bin/python3
"""A fleet's command is ["venv/bin/python", ...], relative to its file, and the environment is
bundled. The same is tried with a bare "python3" while the environment is active, and with `run`.
Right: each runs in that environment, as on Linux, or is refused. CONTROL=1 gives the interpreter's
full path."""

import os
import subprocess

from operator_case import CONTROL, PYTHON, TMP, logs, main, need, perdure, state, until, verdict


def body():
    subprocess.run([PYTHON, "-m", "venv", "--without-pip", TMP + "/venv"], check=True)
    os.mkdir(TMP + "/app")
    script, full = TMP + "/app/plan.py", TMP + "/venv/bin/python3"
    open(script, "w").write("import sys; print(sys.prefix)")
    os.environ["PATH"] = f"{TMP}/venv/bin:{os.defpath}"  # As `. venv/bin/activate` does.
    perdure("up")
    wrong = []
    for name, program in ("relative", "venv/bin/python"), ("active", "python3"):
        program = full if CONTROL else program
        need(
            subprocess.run(
                [program, script], cwd=TMP, text=True, capture_output=True
            ).stdout.strip()
            == TMP + "/venv",
            "not even on Linux",
        )
        open(TMP + "/fleet.toml", "w").write(
            f'name = "{name}"\nrestart = "no"\ncommand = ["{program}", "{script}"]\nbundle = ["app", "venv"]\n'
        )
        if perdure("apply", "fleet.toml", check=False).returncode == 0:
            need(until(lambda: state(name + "-0").get("state") == "exited"), "it did not end")
            if logs(name + "-0").strip() != TMP + "/venv":
                wrong.append(f"a fleet of {program} ran in {logs(name + '-0')}")
        done = perdure(
            "run", "--bundle", "app", "--bundle", "venv", "--", program, script, check=False
        )
        if done.returncode == 0 and done.stdout.strip() != TMP + "/venv":
            wrong.append(f"a run of {program} ran in {done.stdout}")
    verdict(not wrong, "; ".join(wrong) or "all ran in the environment, or were refused")


main(body)
