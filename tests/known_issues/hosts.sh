# shellcheck shell=bash
# Machines with addresses and folders of their own, each in a network namespace. Load it after
# case.sh. Needs root and `ip`. `on N COMMAND...` gives a perdure command on machine N, whose
# site.toml, key and parts are in $W/mN.
holder=()
ip link add br0 type bridge && ip link set br0 up || die "a bridge"
inside() {
  local n=$1
  shift
  nsenter -n -t "${holder[n]}" "$@"
}
on() {
  local n=$1
  shift
  PERDURE_DIR=$W/m$n inside "$n" timeout "${LIMIT:-60}" "$P" "$@"
}
new_host() {
  local n=$1
  unshare -n sleep 600 &
  holder[n]=$!
  pids+=($!)
  until [ "$(readlink "/proc/${holder[n]}/ns/net")" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.02; done
  ip link add "v$n" type veth peer name eth0 netns "${holder[n]}" && ip link set "v$n" master br0 up &&
    inside "$n" sh -c "ip addr add 10.9.0.$((10 + n))/24 dev eth0 && ip link set eth0 up && ip link set lo up" || die "machine $n"
  mkdir "$W/m$n"
  [ -e "$W/key" ] || od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$W/key"
  install -m 600 "$W/key" "$W/m$n/key"
}
toml_head() { printf 'version = 1\nkey = "key"\nshards = 32\nrepair_after_s = 10\nbalance_after_s = 2\n'; }
toml_machine() {
  local n=$1
  shift
  printf '\n[[machine]]\nname = "machine-%s"\nrack = "rack-%s"\nhost = "10.9.0.%s"\nport = 11000\ndir = "."\nparts = [%s]\n' \
    "$n" "$n" $((10 + n)) "$(printf '"%s", ' "$@")"
}
all_ok() { [ "$(on "${1:-0}" shard list 2>/dev/null | grep -c ' ok$')" = 32 ]; }
power_off() {
  local p
  p=$(on "$1" status 2>/dev/null | awk '$2 ~ /^running/ && $5 != "-" { print $5 }')
  [ -z "$p" ] || {
    kill -9 $p
    gone $p
  }
}
# The example site.toml's four machines, with all shards whole.
four_machines() {
  local n
  for n in 0 1 2 3; do
    new_host $n
    {
      toml_head
      toml_machine 0 node-0 names-0 etcd-0 coordinator-0 storage-0
      toml_machine 1 node-1 names-1 etcd-1 coordinator-1
      toml_machine 2 node-2 names-2 etcd-2 coordinator-2
      toml_machine 3 node-3
    } >"$W/m$n/site.toml"
    on $n up --machine machine-$n >/dev/null || die "up on machine $n"
  done
  within 60 all_ok || die "the site did not start"
}
trap 'for n in "${!holder[@]}"; do power_off $n; done; finish' EXIT
