#!/bin/bash
# A process writes and closes 50 files, and has a checkpoint. Its node crashes before it has told
# the server. The server must still let go of those handles while the process lives on.
. "$(dirname "$0")/case.sh"

has_written() { "$P" logs "$1" | grep -q written; }
handles() {
  sqlite3 "file:$PERDURE_DIR/storage-0/server.db?mode=ro" 'SELECT count(DISTINCT handle) FROM kit_completions'
}
has_few() { [ "$(handles)" -lt 10 ]; }

"$P" up --nodes 1 >/dev/null || die up
cat >writer.py <<'PY'
import time
files = [open(f"/m/{number}", "wb", 0) for number in range(50)]
for file in files:
    file.write(b"x")
for file in files:
    file.close()
print("written")
time.sleep(600)
PY
# The node tells the server within 5 s, so on a busy machine a round can miss.
for name in writer-{1..4}; do
  node=$(pid_of node-0)
  "$P" run -d --name "$name" --mount /m=storage-0 -- /usr/bin/python3 -uc "$(<writer.py)" >/dev/null || die run
  within 30 has_written "$name" && "$P" checkpoint "$name" >/dev/null || die checkpoint
  kill -9 "$node" && gone "$node" && "$P" up >/dev/null || die restart
done
# The file is up to 5 s behind.
sleep 7
within 10 has_few || wrong "the server keeps the records of $(handles) closed handles"
exit $bad
