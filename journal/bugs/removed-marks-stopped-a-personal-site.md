# `rsync -X` to one disk stopped every job of a personal site

**How it showed.** A job had written one file to a second disk. The user later ran `rsync -aX src/ disk/`. From the site's next start, its storage server refused to run, since that disk "lacks confirmed changes".

**Found by.** An outside tester of the latest changes. Release 0.3.0 did not do this.

**Cause.** The copy removed the attribute by which the server [tells an old snapshot](old-snapshot-below-the-root.md). A personal site's root is `/`, so it marks any disk that a job writes to, and its user has never heard of that.

**Fix.** A mark's count is now at least the time at which it was raised. If the root is `/`, a top folder with no mark at all passes if it has been changed since then, as the removal does. Other servers are as strict as before.

**Test.** `ClonedDisk.AServerOfTheWholeHostTellsRemovedMarksFromASnapshot`, and the tester's script, which failed before.

**Cost.** Such a server also serves a snapshot from before its first write to that disk, if the top folder has been changed since the snapshot came back. A copy that puts an older mark in the current one's place is still refused.

**Failed attempts.** None was built. To hold up only the calls to that disk would still have stopped the user's jobs there.
