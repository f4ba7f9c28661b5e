# Root's commands left files that a user's site could not read

**How it showed.** On a user's site without etcd, root's `server retire` saved a binding as root, with mode 0600. The retired server ran on, and the owner's
`server retire` of any server failed. Root's `server rebind` and `sudo perdure up` were let into such a site too.

**Found by.** A tester of the operator's tools.

**Cause.** Commands write the local control store and parts' folders as whoever runs them.

**Fix.** Root is refused, before any change, a write to a `control` folder of another user's, and the folder of a part whose `lock` is another user's. The message
says how to run the command as that user.

**Test.** `test_root_saves_nothing_in_the_site_of_another_user`, whose three commands all succeeded without the fix.

**Cost.** To hand a site to root takes a `chown -R`. Files that root has left already need a `chown`.

**Failed attempts.** The first fix looked only at the part's own `lock`, so root still started a part that had never run. That is now refused if the key and another part's `lock` are
another user's, unless root has made the part's folder: `test_root_starts_no_new_part_in_the_site_of_another_user`, which failed before.

**Second reader.** On a user's site without etcd, root ran `status`, `ps`, `run`, `ledger open`, `undrain`, a rotation of the key and `down`. All worked as before and left no file of root's,
and the user started the site again. The three refusals were not tried.
