#!/usr/bin/python3
"""A fleet's file has env = ["REGION = north"], spaced like every other line of the file. Right:
`apply` names the line, or the program sees REGION=north. CONTROL=1 leaves the spaces out."""


from operator_case import CONTROL, TMP, logs, main, need, perdure, said, state, until, verdict


def body():
    perdure("up")
    entry = "REGION=north" if CONTROL else "REGION = north"
    open(TMP + "/fleet.toml", "w").write(
        f'name = "worker"\nrestart = "no"\ncommand = ["/usr/bin/env"]\nenv = ["{entry}"]\n'
    )
    done = perdure("apply", "fleet.toml", check=False)
    if "fleet.toml:4" in done.stderr:
        verdict(True, said(done))
    need(
        done.returncode == 0 and until(lambda: state("worker-0").get("state") == "exited"),
        said(done),
    )
    seen = dict(line.split("=", 1) for line in logs("worker-0").splitlines() if "REGION" in line)
    verdict(seen == {"REGION": "north"}, f"apply gave 0, and the program has {seen}")


main(body)
