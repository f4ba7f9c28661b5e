# `up` took another user's key, and a password was used from an open file

**How it showed.** Another user made the folder that root then named for a site, and put a key in it. That user could
then move the site's money. A `site.toml` at mode 644 had its password used without a word.

**Found by.** The review of release 0.1.0.

**Cause.** Nothing looked at the key's owner, or at the mode of a file that holds a URL.

**Fix.** `up` refuses a key or a key's folder of any user but its own, root, and whoever ran `sudo`. Each part closes a
`site.toml` with a password to other users, and a server does the same for a `file:`. A server that cannot do so refuses
to use the password.

**Test.** `tests/e2e/test_other_users.py`, whose tests of both failed without the fix.

**Cost.** Root can no longer start a site whose key is another user's. A password in a file that every user can read,
and that the site's user does not own, stops its server until the mode is changed.

**Second reader.** A site.toml with a Redis password, at mode 644, was closed to others at the next `up`. The check of
the key's owner was not tried.
