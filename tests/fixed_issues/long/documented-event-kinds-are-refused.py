#!/usr/bin/python3
"""docs/watching.md lists the kinds of event `heavy-checkpoints` and `node-staying`, and nodes
record both. Right: `events --kind` accepts them. CONTROL=1 asks for two others of that table."""


from operator_case import CONTROL, main, perdure, said, verdict


def body():
    perdure("up")
    answers = {
        kind: perdure("events", "--kind", kind, check=False)
        for kind in (
            ("evicted", "node-stopping") if CONTROL else ("heavy-checkpoints", "node-staying")
        )
    }
    refused = [said(done).split(";")[0] for done in answers.values() if done.returncode]
    verdict(not refused, "; ".join(refused) or "both are accepted")


main(body)
