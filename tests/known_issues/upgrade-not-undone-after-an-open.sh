#!/bin/bash
# A new program opens an existing file as open(path, "a") does, writes nothing, and fails. That is
# no change, so the old program must carry on. CONTROL=1 opens it without O_CREAT.
. "$(dirname "$0")/case.sh"

"$P" up >/dev/null || die up
mkdir app && cp -r "$PERDURE_PREFIX/lib/python3/dist-packages/perdure" app/ || die cp
printf 'import time, perdure\nwhile True: perdure.upgrade_point(); time.sleep(0.1)\n' > app/p.py
echo earlier | "$P" storage put - /log || die put
"$P" run -d --name w --bundle app --mount /d=storage-0 -- /usr/bin/python3 "$PWD/app/p.py" || die run
create=os.O_CREAT
[ -z "${CONTROL:-}" ] || create=0
"$P" upgrade w --watch 20 -- /usr/bin/python3 -c \
  "import os; os.open('/d/log', os.O_WRONLY | os.O_APPEND | $create); os._exit(3)" &&
  die "the upgrade passed"
"$P" ps w | grep -q 'running\|resuming' || wrong "nothing was changed, and the old program is gone"
exit $bad
