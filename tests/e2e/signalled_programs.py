"""A Python program whose calls a test interrupts with signals."""

from python_programs import start_python

# SIGUSR1 lets it go on, and SIGUSR2 raises.
HEAD = """
import perdure, signal
class Rang(Exception): pass
def ring(*_): raise Rang
signal.signal(signal.SIGUSR2, ring)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def hold():
    print("ready", flush=True)
    signal.sigwait([signal.SIGUSR1])
jobs = perdure.Queue.open("queue-0", "jobs")
ledger = perdure.Ledger.open("ledger-0")
jobs.limit_deliveries(5)  # Once this is answered, no earlier call waits for the queue.
"""


def start(site, text, *options):
    script = site.work / "program.py"
    script.write_text(HEAD + text)
    start_python(site, "program", script, *options)
    site.wait_for_lines("program", 1)


def waiting(site):
    return site.json("queue", "length", "jobs")["waiting"]


def last_words(site):
    site.run("wait", "program")
    return site.run("logs", "program").stdout.splitlines()[-1]
