# A rebuilt prepared statement was not the same one

**How it showed.** After a migration and a restart, an asyncpg job inserted 250 and stored 1.2e-321. Others read columns under the wrong names, deleted 18 rows for 12 after a change of time zone,
or lost a statement that had been prepared under `SET LOCAL search_path`.

**Found by.** An outside tester of the proxy.

**Cause.** A rebuild sent each Parse again, under the latest settings and schema, and dropped any that failed. The client still had the first description.

**Fix.** A Describe follows each Parse. The note keeps the parameter types, a digest of the columns, and the five reported settings by which text is read.
A rebuild pins the types. A statement that fails, has other columns or had other settings gets a stand-in, and is tried again at each use under its own settings.
Other columns give PostgreSQL's own error, on which drivers prepare anew.

**Test.** The four `ProxyRebuilds.AStatement*`.

**Cost.** One more message for each Parse, in the same round trip, and a round trip for each statement at a rebuild. Statements that 0.3.0 noted are described only at their first rebuild.

**Failed attempts.** None was built. Parsing only at the next use would have left the constants wrong.
