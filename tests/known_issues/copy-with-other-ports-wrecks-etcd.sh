#!/bin/bash
# A copy of a running site is given other ports in its site.toml, and is started and stopped.
# The original must not notice. It is a race, and shows in most runs.
# CONTROL=1 never starts the copy. NEW_KEY=1 also gives it a key of its own.
. "$(dirname "$0")/case.sh"

copy=$W/site-copy
"$P" up --nodes 3 >/dev/null || die up
"$P" down >/dev/null || die down
cp -a "$W/site" "$copy"
awk '$1 == "port" { $3 += 1000 } 1' "$W/site/site.toml" >"$copy/site.toml"
[ -z "${NEW_KEY:-}" ] || rm "$copy/key"
"$P" up >/dev/null || die "the second up"
for _ in 1 2 3; do
  [ -n "${CONTROL:-}" ] || "$P" up --dir "$copy" --timeout 20
  sleep 5
  "$P" down --dir "$copy" >/dev/null
done
grep -H "disk is old" "$W"/site/etcd-*/log && wrong "a sound member of the original's etcd lost its data"
is_healthy() { "$P" status | grep -q 'is healthy'; }
within 40 is_healthy || wrong "the original does not recover: $("$P" status | sed -n '/owned/,$p')"
exit $bad
