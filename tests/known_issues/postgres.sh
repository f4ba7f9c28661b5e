# shellcheck shell=bash disable=SC2034
# A PostgreSQL of the case's own, with a role and a database named books. Load it before case.sh.
# Usage: start_postgres HOST [OPTION...]
bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | tail -n 1)
as_owner=()
[ "$(id -u)" = 0 ] && as_owner=(setpriv --reuid 65534 --regid 65534 --clear-groups)
port=$(/usr/bin/python3 -c "import socket;s=socket.socket();s.bind((\"127.0.0.1\",0));print(s.getsockname()[1])")
sql() { psql -qAt -v ON_ERROR_STOP=1 -h "$W/pg" -p $port -U admin "$@"; }
start_postgres() {
  chmod 755 "$W"
  mkdir "$W/pg"
  [ "$(id -u)" = 0 ] && chown 65534 "$W/pg"
  "${as_owner[@]}" "$bin/initdb" -N -D "$W/pg" -E UTF8 --no-locale -A trust -U admin >/dev/null || die initdb
  echo "host all all 192.0.2.0/24 trust" >>"$W/pg/pg_hba.conf"
  trap '"${as_owner[@]}" "$bin/pg_ctl" -D "$W/pg" -m immediate stop >/dev/null 2>&1; finish' EXIT
  "${as_owner[@]}" "$bin/pg_ctl" -w -D "$W/pg" -l "$W/pg/log" -o "-p $port -k $W/pg -h $*" start >/dev/null || die postgres
  sql postgres -c 'CREATE ROLE books LOGIN' -c 'CREATE DATABASE books OWNER books' || die "the database"
  url=postgresql://books@$1:$port/books
}
