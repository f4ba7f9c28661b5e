# A viewer's folder had the password of a proxy's key

**How it showed.** A proxy's URL had `sslpassword=`. `key viewer` copied it into the viewer's `site.toml`, and the site's own file stayed readable by all users.

**Found by.** A tester of release 0.4.0.

**Cause.** Both checks looked only at the URLs of ledgers and queues, since a proxy's URL may not have a login's password.

**Fix.** Both now treat a proxy's URL as they do the others.

**Test.** `Viewers.GetNoPasswordWithTheSitesFile`, and the script `viewer-gets-the-proxys-key-password`.

**Cost.** None.

**Failed attempts.** None.
