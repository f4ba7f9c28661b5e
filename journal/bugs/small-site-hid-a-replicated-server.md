# A rebind on two racks emptied a replicated ledger

**How it showed.** Two racks of four were lost and taken out of site.toml, and the ledger was listed on a survivor. `up` made an empty database there, was refused, and advised a rebind. That served the empty database, though two nodes had whole copies.

**Found by.** An outside tester of the operator's commands.

**Cause.** With fewer than three racks, an empty folder was taken for a new pinned server's without a question.

**Fix.** A server with an empty folder always asks the name service first, and goes on as a replicated one if its name means that. A small site's server still does not wait for the nodes.

**Test.** `test_a_new_folder_in_a_site_with_too_few_racks_hides_no_replicated_data`. The tester's script failed before, and passes.

**Cost.** A new pinned server makes its database only once the name service answers. `up` of a one-node site took 0.12 to 0.15 s, against 0.14 to 0.22 s before.

**Failed attempts.** None. An empty database that an earlier release has left still passes for data. By reading, a small site that has also lost etcd and every table of names starts the server afresh, and the copies stay on the nodes.
