# The lab's checker ignored a renewal that a crash undid

- **How it showed:** `storm` at full size broke P13 6,242 times: calls were accepted under leases "after their term".
- **Found by:** a developer, with seed 90103.
- **Cause:** a renewal that waits in its node keeps its lease while its holder runs, as **leases** says. The checker allowed that only for calls of the surviving history. But a node that cannot commit runs its programs on, and tells the servers of their renewals. If it is then deposed, those steps are undone, though the holder really ran and renewed.
- **Fix:** in the checker, an undone renewal counts while the life that made it ran and was in touch. A second reader found that the first version went by any life's being in touch, and the figures here are of that version. The same record then broke P13 74 times, for 8 machines. In the two of those cases that we read to the end, the lease ended 2 to 4 s late, and the holder's link was stalling for seconds. We infer that its last notice arrived that late, which a server cannot tell from a late renewal.
- **Tests:** `UndoneRenewals`, whose second case shows that the next life adds nothing.
