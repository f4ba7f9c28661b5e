#!/usr/bin/python3
"""A rebind ends a lease, and the holder's `renew` fails. Right: `held()` is then false. CONTROL=1
releases the lease before the rebind."""

from known_case import (CONTROL, ONLY_LEDGER, SITE, WORKER, ended, need, perdure, python, reach,
                        remove, start, verdict)

HOLDER = f"""
import perdure, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lease = perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "dock", 300)
if {CONTROL}: lease.release()
print("ready")
signal.sigwait([signal.SIGUSR1])
try: lease.renew()
except OSError as error: print("renew failed:", error)
print("held:", lease.held())
"""
perdure("up", "--pinned", *ONLY_LEDGER)
start("holder", python(HOLDER), *WORKER)
reach("holder")
perdure("down", "--only", "ledger-0")
remove(SITE + "/ledger-0")
perdure("server", "rebind", "ledger-0")
perdure("up")
perdure("kill", "--signal", "USR1", "holder")
text = ended("holder")
need("renew failed" in text and "held:" in text, text)
verdict("held: False" in text, text)
