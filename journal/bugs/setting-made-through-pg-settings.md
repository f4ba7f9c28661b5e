# A rebuild lost a setting that was made through `pg_settings`

**How it showed.** A loader turned triggers off with `UPDATE pg_settings`. After a crash of the proxy they fired again.

**Found by.** A tester of release 0.4.0.

**Cause.** A setting that needs a right was watched only once some `SET` or `set_config` had named it. SQL that was read from a table lost one in the same way. And `SET local.x` was read as `SET LOCAL`.

**Fix.** A write to `pg_settings` counts as a change of any setting. After that, or after SQL from data, the proxy reads all that the session has changed.

**Test.** `ASettingThatNeedsARightIsKeptHoweverItWasMade`, `AnExtensionsSettingIsKeptFromAnUpdateOfPgSettings` and `ASettingMayBeNamedLocal` in `ProxyRebuilds`, and `setting-made-through-pg-settings-is-lost`.

**Cost.** The commit of such a transaction reads `pg_settings` twice.

**Failed attempts.** Always watching all of PostgreSQL's own settings. Debian adds one that only a superuser may read, and nothing says which those are, so each probe failed after a `SET ROLE`.
