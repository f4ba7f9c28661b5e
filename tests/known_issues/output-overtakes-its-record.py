#!/usr/bin/python3
"""A producer with no grant appends a record to an open mounted file, and then prints a line. The
storage server stalls meanwhile. Right: once the line can be read, the record is in the file, as it
would be on Linux. With CONTROL=1 the producer has a grant."""
import os
import signal

from case import FILES, MOUNT, PYTHON, logs, parts, perdure, ready, start, until, verdict

PRODUCER = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
spool = os.open("spool", os.O_WRONLY | os.O_CREAT)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
os.write(spool, b"record")
print("written", flush=True)
"""

perdure("up")
grant = ["--grant", "queue-0"] if os.environ.get("CONTROL") else []
start("producer", [PYTHON, "-c", PRODUCER], *MOUNT, *grant)
ready("producer")
os.kill(parts()["storage-0"]["pid"], signal.SIGSTOP)
perdure("kill", "--signal", "USR1", "producer", check=False)
is_announced = until(lambda: "written" in logs("producer"), 5)
size = os.path.getsize(FILES + "/spool")
verdict(not is_announced or size > 0, f"announced: {is_announced}, with {size} bytes in the file")
