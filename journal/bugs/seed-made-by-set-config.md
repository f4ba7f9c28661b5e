# A rebuild lost a seed that was given by `set_config`

**How it showed.** After a crash of the proxy, `random()` gave other numbers than on a direct connection.

**Found by.** A tester of release 0.4.0.

**Cause.** Only `setseed` and `SET seed` were refused.

**Fix.** Every way of naming a setting goes through one function, which refuses that name.

**Test.** `ProxyRebuilds.ASeedIsRefusedHoweverItIsGiven`, and `seed-made-by-set-config-is-lost`.

**Cost.** Such a statement now fails with 0A000.

**Failed attempts.** None.
