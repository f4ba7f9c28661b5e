#!/bin/bash
# A site is cut into halves of two nodes and a name replica, and each half admits a folder of one ledger.
# Both are stopped, as is the first one's replica, and the network is mended. The first must be admitted again: neither has a confirmed write.
# CONTROL=1 starts only the first.
LAYOUT=("node-0 coordinator-0" node-1 node-2 node-3 "names-0 etcd-0 ledger-0" names-1)
. "$(dirname "$0")/machines.sh"
make_machines
up_all && within 30 settled || die up
"$P" ledger open firm 100 || die accounts
on 4 "$P" down --only ledger-0 >/dev/null && cp -a "$PERDURE_DIR/m4/ledger-0" "$PERDURE_DIR/m5/" || die copy
cp "$PERDURE_DIR/site.toml" "$PERDURE_DIR/first.toml"
LAYOUT[4]="names-0 etcd-0" LAYOUT[5]+=" ledger-0"
describe_site
cut_off() {
  for one in 0 1 4; do for other in 2 3 5; do
    on $one ip route "$1" blackhole 10.9.0.1$other && on $other ip route "$1" blackhole 10.9.0.1$one || die cut
  done; done
}
first() { on 4 "$P" "$@" --only ledger-0 --site "$PERDURE_DIR/first.toml" >/dev/null; }
second() { on 5 "$P" "$@" --only ledger-0 >/dev/null; }
cut_off add
first up --no-wait && { [ -n "${CONTROL:-}" ] || second up --no-wait; } || die starts
has_served() { [ "$(cat "$PERDURE_DIR"/m?/ledger-0/log | grep -c registered)" -ge "$1" ]; }
within 15 has_served $((${CONTROL:-0} ? 3 : 4)) || die "the admissions"
first down && second down && on 4 "$P" down --only names-0 --site "$PERDURE_DIR/first.toml" >/dev/null || die stops
cut_off del
within 20 settled || die "the meeting"
first up && [ "$("$P" ledger balance firm)" = 100 ] || wrong "the folder that was restarted does not serve"
exit $bad
