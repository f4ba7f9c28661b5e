# Two restores of one backup were one site

**How it showed.** A backup was restored twice, machine by machine at the same addresses. A disk of the first site was accepted in the second, and
brought in a transfer.

**Found by.** It was a documented limit. An outside tester of the known bugs showed it.

**Cause.** Machines that cannot speak derive the ID from the backup and the addresses.

**Fix.** Each such store draws a number, and stores remember all that they hear of. Two are of different sites if either knows another number for the
other's node. `up` names the one that is outvoted.

**Test.** `test_two_such_restores_at_the_same_addresses_do_not_mix`.

**Cost.** An empty file for each node in each such store, and 12 bytes for each in greetings. A machine that is restored again after its site has run
is shut out, and must start empty. The two sites still have one key.

**Failed attempts.** Drawing a new ID at the first start was dropped unbuilt: all nodes would have to agree on it, and rewrite a site.toml that may be
read-only.
