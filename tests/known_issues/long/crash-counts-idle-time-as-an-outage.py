#!/usr/bin/python3
"""A program waits for a signal, with no timer, for 25 s. The site then crashes. Right: its
monotonic clock has most of those 25 s. CONTROL=1 gives the wait a timeout of an hour."""

import time
from known_case import CONTROL, crash, ended, perdure, python, reach, start, verdict

WAITER = f"""
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
began = time.monotonic()
print("ready")
signal.sigtimedwait([signal.SIGUSR1], 3600) if {CONTROL} else signal.sigwait([signal.SIGUSR1])
print(time.monotonic() - began)
"""
perdure("up")
start("waiter", python(WAITER))
reach("waiter")
time.sleep(25)
crash()
perdure("kill", "--signal", "USR1", "waiter")
counted = float(ended("waiter").split()[-1])
verdict(counted > 20, f"its clock counted {counted:.0f} s")
