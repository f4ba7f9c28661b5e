#!/usr/bin/python3
"""A job enters a folder on a mount, loads a file there by a relative path, and ends after its
`run --replace` was interrupted. The file is edited, and the command repeated. Right: it fails, or
runs the new code. CONTROL=1 loads the file by its full path."""

from known_case import CONTROL, ONLY_STORAGE, attempt, launch, need, perdure, put, said, verdict

FOLDER = "/m/app" if CONTROL else "."
RUN = ["run", "--replace", "--name", "job", "--mount", "/m=storage-0", "--", "sh", "-c",
       f"cd /m/app; M=rates; . {FOLDER}/$M.sh; echo $CENTS; until [ -e /m/go ]; do sleep .1; done"]
perdure("up", *ONLY_STORAGE)
perdure("storage", "mkdir", "app")
put("app/rates.sh", "CENTS=12")
first = launch(*RUN)
need(first.stdout.readline() == "12\n", "the job did not start")
first.kill()
put("go")
perdure("wait", "job")
put("app/rates.sh", "CENTS=1500")
repeat = attempt(*RUN)
verdict(repeat.returncode != 0 or repeat.stdout == "1500\n", said(repeat))
