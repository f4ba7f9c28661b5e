#!/bin/bash
# A program calls fallocate on a mount whose server is still of release 0.1.0, where that extended the file. It still must.
# OLD_PERDURE names that release's binary. Without it, a copy of this release that lacks the operation stands in.
# CONTROL=1 keeps this release's server.
. "$(dirname "$0")/case.sh"

old=${OLD_PERDURE:-$W/perdure}
[ -n "${OLD_PERDURE:-}" ] || /usr/bin/python3 - "$P" "$old" <<'END' || die "the stand-in"
import os, re, sys
# In the server's table of operations, PERDURE_OP_ALLOCATE follows PERDURE_OP_LOCATE and its function.
text, count = re.subn(rb"(?s)(\x18\x01\x01\0.{8,24})\x19\x01\0\0", lambda m: m[1] + b"\xff\x01\0\0", open(sys.argv[1], "rb").read())
os.write(os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT, 0o755), text)
sys.exit(count == 0)
END
[ -z "${CONTROL:-}" ] || old=$P
"$P" up --except storage-0 >/dev/null && "$old" up --only storage-0 >/dev/null || die up
"$P" run --mount /m=storage-0 -- sh -c 'echo >/m/file' </dev/null || die "the mount"
"$P" run --mount /m=storage-0 -- fallocate -l 4096 /m/file </dev/null || wrong "fallocate is refused"
exit $bad
