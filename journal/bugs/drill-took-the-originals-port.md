# A test of a restore answered the original site's callers

**How it showed.** A site was restored beside its running original. When the original's web server was paused, the restored one took its published port, and confirmed five orders that the original's ledger never saw.

**Found by.** A tester of release 0.4.0.

**Cause.** `restore` moved the ports of machines and gateways, but a published port is part of a process's spec, and its node retries it for ever.

**Fix.** `restore` reads the fixed ports of all processes and fleets from the backup's logs, and lists them as `withheld_ports` in the new `site.toml`, whenever it moves the site to free ports.
A node gives a free port to a process that has one of those, and refuses a new process that asks for one.

**Test.** `test_a_restored_site_leaves_its_originals_port_alone`, and the script `drill-takes-the-originals-port`.

**Cost.** `restore` reads the processes' logs twice. After a real loss of a one-host site, the operator must remove the line to get the old ports back, and `restore` says so.
Restored programs still repeat their own TCP traffic to outside services, as **sockets** cannot hold across two sites.

**Failed attempts.** None was built. Withholding ports only while the original runs fails when it is stopped during the test and started again. One switch for all fixed ports would have affected every restored site, and every later `run --publish` there.
