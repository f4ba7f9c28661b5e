# After a reboot, logins and jobs came before the locks

**How it showed.** Linux keeps no lock through a reboot. So a user or a cron job could take a process's file lock before its pinned storage server had started, and read half-finished work.
Stopping a personal site's unit also killed the process that keeps such locks.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** The unit counted as started at its `exec`, so nothing could be ordered after its locks.

**Fix.** The server tells systemd once it has taken its locks again, which needs no other part of the site. Its unit comes before logins, `cron` and `atd`. A personal site's unit leaves `perdure keep-locks` running.

**Test.** `test_a_server_is_ready_for_systemd_once_it_has_its_locks_though_the_site_is_down`, `test_a_replicated_server_keeps_no_unit_waiting_for_the_site` and `test_logins_and_jobs_wait_for_a_storage_servers_locks`.
`systemd-analyze verify` accepts the units. No machine was booted with them, so the order itself rests on systemd.unit(5).

**Cost.** On a machine with such a unit, logins wait for the network and the server's start, for at most 90 s of that start. `systemctl start` now waits too, and reports a refusal.

**What stays.** Other services need `After=perdure-storage@N.service`. A personal site starts only after its user's login or lingering, and without systemd nothing orders the start. `host-reads-half-done-work-after-a-reboot` still shows such a gap.
