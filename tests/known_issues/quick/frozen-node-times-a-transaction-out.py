#!/usr/bin/python3
"""A transaction through the proxy has an idle timeout of 3 s, and never idles for a second. Its
node is frozen for 5 s. Right: it commits. CONTROL=1 leaves out the freeze."""

import os
import signal
import time

from known_case import ended, parts
from known_pg import CONTROL, start_postgres, through_proxy, verdict

start_postgres()
through_proxy("""
import time
db.cursor().execute("SET LOCAL idle_in_transaction_session_timeout = '3s'")
print("ready", flush=True)
for _ in range(10):
    time.sleep(0.5)
    db.cursor().execute("SELECT")
db.commit()
print("committed")
""")
if not CONTROL:
    node = parts()["node-0"]["pid"]
    os.kill(node, signal.SIGSTOP)
    time.sleep(5)
    os.kill(node, signal.SIGCONT)
text = ended("job")
verdict("committed" in text, text)
