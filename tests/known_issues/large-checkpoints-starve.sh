#!/bin/bash
# Five processes keep dirtying 16 MiB each, while every node's disk takes 16 MiB/s. Right: no checkpoint gets over 30 s old.
# This is the outside check's fault `slow_disks`, alone, for three turns. About one turn in four fails. It needs cgroup v1.
out=$(mktemp -d /var/tmp/perdure-slow-disks.XXXXXX)
trap 'rm -rf "$out"' EXIT
chmod 755 "$out"
verdict=$(CHECK_SITES=1 CHECK_OUT=$out/record "$(dirname "$0")/../check/check.py" 140 8 slow_disks | grep -w slow-disk)
echo "$verdict"
case $verdict in
  *BROKEN*) exit 1 ;;
  *held*) exit 0 ;;
  *) exit 2 ;;
esac
