#!/bin/bash
# The root is on another file system than the server's folder, and a file in it has a second name
# outside the root. A program removes the first while it has the file open. It must still read it
# after a restart.
. "$(dirname "$0")/case.sh"

disk=$(mktemp -d /dev/shm/t.XXXXXX) || die mktemp
trap 'finish; rm -rf "$disk"' EXIT
mkdir -m 777 "$disk/root" && echo plan >"$disk/twin" && ln "$disk/twin" "$disk/root/file" || die files
"$P" up --except storage-0 >/dev/null && "$P" down >/dev/null || die up
printf '\n[roots]\nstorage-0 = "%s"\n' "$disk/root" >>"$PERDURE_DIR/site.toml"
"$P" up >/dev/null && "$P" run -d --name reader --mount /m=storage-0 --workdir /m -- sh -c \
  'exec <file; rm -f file; echo ready; until [ -e go ]; do sleep 0.1; done; cat' || die run
is_ready() { "$P" logs reader | grep -q ready; }
within 30 is_ready && "$P" down >/dev/null && touch "$disk/root/go" && "$P" up >/dev/null || die restart
timeout 60 "$P" wait reader || wrong "$("$P" logs reader 2>&1 | tail -n 1)"
exit $bad
