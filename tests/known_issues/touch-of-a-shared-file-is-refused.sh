#!/bin/bash
# On a site that is not root's, a program touches a file that another user owns and lets all write to.
# Linux allows that. With CONTROL set, the file is the site's user's. Needs root.
. "$(dirname "$0")/case.sh"

user=23456
as_user() { setpriv --reuid $user --regid $user --clear-groups -- "$@"; }
chmod 755 "$W" && chown $user "$W" . && as_user "$P" up >/dev/null || die up
stamp=$PERDURE_DIR/storage-0/files/stamp
for file in native "$stamp"; do
  touch -d 2020-01-01 "$file" && chmod 666 "$file" || die stamp
  [ -z "${CONTROL:-}" ] || chown $user "$file"
done
as_user touch native || die "Linux refuses it"
as_user "$P" run --mount /m=storage-0 -- touch /m/stamp </dev/null || wrong "touch fails, and works on Linux"
[ "$(date -r "$stamp" +%Y)" != 2020 ] || wrong "the file keeps its old time"
exit $bad
