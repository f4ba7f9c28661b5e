# A packaged node never counted its starts

**How it showed.** The packages keep site.toml in `/etc/perdure`, which the user `perdure` cannot write. The node logged a warning at each start, and an old copy of its folder was believed.

**Found by.** A reading of the code after earlier fixes.

**Cause.** The second count was kept only in `control/`, beside site.toml.

**Fix.** If that cannot be written, it is kept in `NODE.starts`, beside the node's folder.

**Test.** `test_starts_are_counted_though_the_folder_of_the_site_file_cannot_be_written`, which failed before.

**Cost.** A restore of the machine's whole `dir` brings back both counts, and passes unnoticed.

**Failed attempts.** None.

**Second reader.** Ran a site as a user who could not write beside site.toml. An old copy of the node's folder was refused, and the current one then started, also after `dir` had moved.
A program could not see `node-0.starts`.
