#!/usr/bin/python3
"""Four machines are set up as in install.md, with the package, its example site.toml and a real
systemd. They lose their data disks. The operator stops the units, and runs `perdure restore` on
each as the site's user. If that is refused, they run it as root. Right: once it has given 0, the
units bring the site back with its ledger. CONTROL=1 first gives /etc/perdure to the site's user.
REBOOT=1 only reboots after the refusal. Right is then that the refused restore has left nothing
that can start."""
import os
from systemd_world import CONTROL, install, machines, need, sh, until, verdict

install()
first = machines[0]
need(
    first.as_user("perdure ledger open customer 4200 && perdure backup /var/tmp/backup").returncode
    == 0,
    "no backup was taken",
)
for machine in machines:
    machine.as_root(
        "systemctl stop perdure.target 'perdure-*'; find /var/lib/perdure -mindepth 1 -delete"
        + "; chown -R perdure: /etc/perdure" * CONTROL
    )
    if machine is not first:
        sh(f"cp -a {first.root}/var/tmp/backup {machine.root}/var/tmp/")
RESTORE = "perdure restore /var/tmp/backup --site /etc/perdure/site.toml"
statuses = [machine.as_user(RESTORE, show=machine is first).returncode for machine in machines]
reboots = any(statuses) and os.environ.get("REBOOT") == "1"
if any(statuses) and not reboots:
    statuses = [machine.as_root(RESTORE, show=machine is first).returncode for machine in machines]
for machine in machines:
    (
        (machine.halt(), machine.boot())
        if reboots
        else machine.as_root("systemctl start perdure.target")
    )


def balance():
    return first.as_user("perdure ledger balance customer").stdout


serves = until(lambda: any(map(balance().__contains__, ["4200", "no account"])), 45)
until(lambda: not serves or "healthy" in first.as_user("perdure status").stdout, 20)
verdict(
    "4200" in balance() or (reboots and not serves),
    (
        f"the last restore gave {statuses}. The ledger then says: {balance()}. `status` ends:"
        f" {first.as_user('perdure status').stdout.splitlines()[-1]} The node's log ends:"
        f" {first.as_root('tail -n1 /var/log/units/perdure-node@0.service').stdout}"
    ),
)
