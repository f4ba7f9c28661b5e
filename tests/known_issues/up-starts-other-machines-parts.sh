#!/bin/bash
# A plain `perdure up` is given on one of several machines. It must start only that machine's parts,
# or refuse. It must not make the others' folders there.
[ -n "${IN_NS:-}" ] || IN_NS=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/case.sh"
. "$(dirname "$0")/hosts.sh"

four_machines
LIMIT=20 on 3 up
for part in node-0 storage-0 etcd-1; do
  [ ! -e "$W/m3/$part" ] || wrong "machine-3 now has a folder for $part"
done
exit $bad
