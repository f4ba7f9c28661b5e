#!/usr/bin/python3
"""Every process of a fleet with restart = "on-failure" fails until its restart_limit is used up.
Right: `fleet status` does not say `converged`, which means "none is failing". CONTROL=1 has restart
= "always"."""


from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet,
    fleet_file,
    main,
    need,
    perdure,
    processes,
    until,
    verdict,
)


def body():
    begin()
    perdure(
        "apply",
        fleet_file(
            "one",
            3,
            "fails-on-a-job",
            top="" if CONTROL else 'restart = "on-failure"\nrestart_limit = 1',
        ),
        "--wait",
    )
    enqueue(*[f"job-{n}" for n in range(50)])
    need(
        until(lambda: fleet()["restarting" if CONTROL else "exited"] == 3, 40),
        f"they did not fail: {fleet()}",
    )
    now = fleet()
    waited, health = perdure("fleet", "status", "worker", "--wait", check=False), perdure(
        "status", check=False
    )
    verdict(
        now["state"] != "converged",
        f"with {now['running']} of 3 running, and statuses {[p.get('exit_status') for p in processes().values()]}, the fleet is {now['state']}, "
        f"with the remarks {now['remarks']}; `fleet status --wait` gives {waited.returncode}, and `status` ends '{health.stdout.splitlines()[-1]}'",
    )


main(body)
