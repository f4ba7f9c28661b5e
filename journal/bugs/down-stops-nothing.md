# `down` gave status 0, and the part ran on

**How it showed.** The part was another user's, in another PID namespace or on another machine. `status` called the
first kind stopped. A plain `down` on one machine of several also had the other machines' nodes stop their processes.

**Found by.** The review of release 0.1.0.

**Cause.** A lock that could not be read counted as free, and a part that was not found as stopped. Every selected
node was quiesced, wherever it ran.

**Fix.** `find_holder` fails when it cannot tell. `down` refuses parts of other hosts that are named, asks over the
network for those that hold no folder here, and fails with the names of all that may run on. It quiesces only the
nodes that it is about to end.

**Test.** `tests/e2e/test_up_and_down.py`. Its tests of another machine, PID namespace and folder failed before.

**Cost.** Up to 4 s more when a selected part is already stopped and others do not answer. Stopping a site machine by
machine now moves shards to those that still run.

**Second reader.** Read the locks. On one host, `down` stopped a frozen ledger. Other hosts and users were not tried.
