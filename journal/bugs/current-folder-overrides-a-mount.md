# The current folder overrode a mount above it

**How it showed.** On a personal site, `run --mount /data=storage-0:/data:ro` was typed in `/data/2026`, and the program removed files there. With a trial copy mounted at `/data`, it overwrote the live files.

**Found by.** An outside tester of the rights.

**Cause.** `run` added a writable mount of the current folder unless one had exactly that path, and the innermost mount wins. The same went for bundles, and for `/tmp` and `/var/tmp`.

**Fix.** None of those is added within a bundle, or within a mount that shows anything else or is read-only. `run` checks that such a mount has the current folder.

**Test.** `test_the_current_folder_overrides_no_mount_or_bundle_above_it`. It fails on release 0.3.0.

**Cost.** With `--bundle ..` the current folder is now read-only, as it was with `--bundle .`.

**Failed attempts.** None.
