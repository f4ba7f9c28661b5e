#!/bin/bash
# One bit flips in a page's count of rows, in a stopped ledger of over 32 MiB. The ledger must refuse,
# or know the key in that row. Padding stands in for a long history.
. "$(dirname "$0")/case.sh"

pay() { timeout 10 "$P" ledger transfer a b 100 --key invoice; }
file=$PERDURE_DIR/ledger-0/server.db
"$P" up >/dev/null && "$P" ledger open a 1000 && "$P" ledger open b && pay || die up
"$P" down >/dev/null || die down
start=$(sqlite3 "$file" "CREATE TABLE padding AS SELECT zeroblob(40000000);
  SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size
  WHERE name = 'entries_by_key'") || die sqlite3
dd if=/dev/zero of="$file" bs=1 seek=$((start + 4)) count=1 conv=notrunc status=none || die dd
"$P" up >/dev/null && pay
[ "$(timeout 10 "$P" ledger balance b)" != 200 ] || wrong "one key has paid twice"
exit $bad
