#!/bin/sh
# The shell program of a stored fleet. Its jobs and its lines are those of threads.c.
set -eu
job=1
total=0
while :; do
  if [ -e stop ]; then stop=yes; else stop=; fi
  if [ ! -e "job-$job" ]; then
    [ -z "$stop" ] || exit 7
    sleep 0.2
    continue
  fi
  total=$((total + job))
  cat "job-$job" >/tmp/letter &
  wait $!
  # shellcheck disable=SC2002 # The pipe is wanted.
  letter=$(cd /tmp && cat letter | cat)
  echo "$letter $total $$@$(uname -n)" >/var/tmp/line
  cat /var/tmp/line >>./done
  cat /var/tmp/line
  job=$((job + 1))
done
