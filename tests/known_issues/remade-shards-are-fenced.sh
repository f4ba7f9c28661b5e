#!/bin/bash
# The folders of every node and of the control store are lost, and those of the servers and the name service are not.
# The site must refuse to start, or run new processes. CONTROL=1: the control store is kept, and the loss is accepted.
. "$(dirname "$0")/case.sh"
library=$PERDURE_PREFIX/lib/python3/dist-packages
pay() {
  timeout 20 "$P" run --name payer --grant ledger-0 --bundle "$library" -e "PYTHONPATH=$library" -- /usr/bin/python3 \
    -c "import perdure; perdure.Ledger.open('ledger-0').transfer('firm', 'carrier', 1)" </dev/null
}
"$P" up >/dev/null && "$P" ledger open firm 100 && "$P" ledger open carrier || die up
for _ in 1 2 3; do
  crash
  "$P" up >/dev/null || die restart
done
pay && "$P" down >/dev/null || die "the first payment"
rm -r "$PERDURE_DIR/node-0"
if [ -n "${CONTROL:-}" ]; then
  timeout 5 "$P" up
  "$P" shard accept-loss --yes >/dev/null || die accept-loss
else
  rm -r "$PERDURE_DIR/control"
fi
timeout 30 "$P" up || exit 0
pay || wrong "a new process cannot pay: $("$P" inspect payer | head -n 1). $("$P" status | tail -n 1)"
exit $bad
