"""Programs that write to their output and to a journal."""

# Each run adds a line to its journal, and prints how many that has.
COUNT = "j=/perdure/journal/runs; echo >>$j; sync $j; n=$(wc -l <$j); echo run $n; "
LINE_BYTES = 100


def writer(lines, then="exit"):
    """Writes numbered lines to its output and to a journal, and stops at the first refusal."""
    return ["/usr/bin/python3", "-c", f"""
import os, time
journal = os.open("/perdure/journal/notes", os.O_WRONLY | os.O_CREAT)
for number in range({lines}):
    for file in (1, journal):
        os.write(file, b"%099d\\n" % number)
{"time.sleep(1e6)" if then == "sleep" else ""}"""]
