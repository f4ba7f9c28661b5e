# `rsync -X` to one disk stopped every job of a personal site

**How it showed.** A job had written one file to a second disk. The user later ran `rsync -aX src/ disk/`. From the site's next start, its storage server refused to run, since that disk "lacks confirmed changes".

**Found by.** An outside tester of the latest changes. Release 0.3.0 did not do this.

**Cause.** The copy removed the attribute by which the server [tells an old snapshot](old-snapshot-below-the-root.md). A personal site's root is `/`, so it marks any disk that a job writes to, and its user has never heard of that.

**Fix.** A mark's count is now at least the time at which it was raised. If the root is `/`, a top folder that lacks its mark passes if it has been changed since then, as the removal does. Other servers are as strict as before.

**Test.** `ClonedDisk.AServerOfTheWholeHostTellsCopiedMarksFromASnapshot`, and the tester's script, which failed before.

**Cost.** Such a server also serves an old snapshot, if the top folder has been changed since that came back.

**Failed attempts.** At first only a top with no mark at all passed. A tester of the fix showed that `rsync -aX data/ backup/` puts one disk's older mark on the other, and stopped the site again.
Not built: to hold up only the calls to that disk, which would still have stopped the user's jobs there.
