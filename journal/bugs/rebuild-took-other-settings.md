# A rebuilt session had other settings

**How it showed.** After `ALTER ROLE ... SET`, a rebuilt job wrote to another schema. A trigger's `SET LOCAL` became the session's value. A setting that needs the session's role ended the connection.

**Found by.** An outside tester of the proxy.

**Cause.** Only settings that the session had changed were noted. The scopes of triggers were not passed on. All settings were restored as the login's role.

**Fix.** The notes keep the defaults, and follow a reload. A backend that has others is replaced by one that is given them at its login, so `RESET` is right too. Triggers' scopes count. A refused setting is tried again after the role.

**Test.** `ASessionKeepsTheDefaultsOfItsLogin`, `ATriggersLocalSettingIsNotTakenForTheSessions` and `ASettingThatNeedsTheSessionsRoleIsRestored`, in `ProxyRebuilds`.

**Cost.** Two more reads of `pg_settings` at each login. A default that has been pinned no longer follows a reload.

**Failed attempts.** None.
