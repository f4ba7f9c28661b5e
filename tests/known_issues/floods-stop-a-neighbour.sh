#!/bin/bash
# Thirty processes fill /tmp until the nodes' small disks are tight. A small neighbour must still
# be able to run. CONTROL=1 has one such process.
. "$(dirname "$0")/case.sh"

for node in "$PERDURE_DIR"/node-{0..3}; do
  mkdir -p "$node" && mount -t tmpfs -o size=128m,mode=700 tmpfs "$node" || die mount
  mounts+=("$node")
done
count=30
[ -z "${CONTROL:-}" ] || count=1
"$P" up --nodes 4 >/dev/null || die up
"$P" run -d --name neighbour --checkpoint-every 0.5 -- /usr/bin/python3 -uc 'import random, time
while heap := random.randbytes(1 << 20): print("on"); time.sleep(0.1)' || die run
"$P" run -d --name hog --count $count -- sh -c 'while head -c 1M /dev/urandom; do sleep 0.1; done > /tmp/large' ||
  die "the floods"
is_held() { "$P" ps --stuck | grep -q 'hog.*waits for disk space'; }
within 60 is_held || die "no flood was held"
sleep 10
before=$("$P" logs neighbour | wc -l)
goes_on() { [ "$("$P" logs neighbour | wc -l)" -gt $((before + 50)) ]; }
within 30 goes_on || wrong "the neighbour has stopped"
exit $bad
