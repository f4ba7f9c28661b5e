#!/usr/bin/env python3
"""The reply to a `run` is lost. Before the command can ask again, the job pays and exits, `rm`
forgets it, and its node restarts. The job must not run again. CONTROL=1 has no restart."""
import os
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from case import LIBRARY, PYTHON, crash, perdure, state, verdict
from late_link import Link

PAY = """
import perdure
perdure.Ledger.open("ledger-0").transfer("customer", "shop", 100)
"""
lost, healed = threading.Event(), threading.Event()


class ReplyLosingLink(Link):
    """Loses the first reply that comes once the job exists, and carries nothing until healed."""

    def relay(self, near, address, stall):
        if lost.is_set():
            healed.wait()
        try:
            with near, socket.create_connection(address) as far:
                while True:
                    side = select.select([near, far], [], [])[0][0]
                    data = side.recv(1 << 20)
                    if not data:
                        return
                    if side is far and address == self.node and not lost.is_set() and state("job"):
                        lost.set()
                        healed.wait()
                        return
                    (far if side is near else near).sendall(data)
        except OSError:
            pass


def paid():
    return int(perdure("ledger", "balance", "shop").stdout)


perdure("up")
perdure("ledger", "open", "customer", 1000)
perdure("ledger", "open", "shop")
link = ReplyLosingLink(0)
options = ["--detach", "--name", "job", "--grant", "ledger-0", *LIBRARY]
run = ThreadPoolExecutor().submit(
    perdure, "run", *link.site, *options, "--", PYTHON, "-c", PAY, check=False
)
assert lost.wait(40), "no reply was lost"
perdure("wait", "job")
perdure("rm", "job")
for _ in range(0 if "CONTROL" in os.environ else 2):
    time.sleep(3)  # The removed job has to leave the log, where a new owner would find it.
    crash("node-0")
assert paid() == 100 and not run.done(), "the command ended before the link healed"
healed.set()
run.result()
is_back = bool(state("job"))
if is_back:
    perdure("wait", "job", check=False)
verdict(not is_back, f"the job ran {'twice' if is_back else 'once'}, and paid {paid()} for 100")
