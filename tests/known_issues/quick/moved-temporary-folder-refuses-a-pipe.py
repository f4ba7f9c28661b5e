#!/usr/bin/python3
"""On a personal site, a job opens its temporary folder to others, renames it, which moves it to the
host, and makes a named pipe in it. Right: that works, as on Linux. CONTROL=1 does not rename it."""

from known_case import CONTROL, need, personal, python, verdict

JOB = f"""
import tempfile
folder = tempfile.mkdtemp(dir="/tmp")
os.chmod(folder, 0o755)
if not {CONTROL}:
    os.rename(folder, "/tmp/results")
    folder = "/tmp/results"
try:
    os.mkfifo(folder + "/pipe")
    print("made")
except OSError as error: print(error)
"""
job = personal("run", "--", *python(JOB))
text = job.communicate(timeout=60)[0]
need(job.returncode == 0, text)
verdict("made" in text.splitlines(), f"the job said {text!r}")
