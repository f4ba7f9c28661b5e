# An undo brought the bad release back

**How it showed.** An interrupted `fleet undo` was repeated, and rolled the fleet forward to the release that it had just left. `auto_undo` did the same if a third release failed while an undo was under way.

**Found by.** A tester of release 0.4.0.

**Cause.** An undo went to the last earlier revision that was rolled out in full, and nothing recorded that one had been undone.

**Fix.** Each revision is [untried, proven or rejected](../trust-in-releases.md). An undo rejects the releases that it goes back past. One that finds the present revision made by the same undo stores nothing.

**Test.** The model in `tests/fleet`, `test_a_repeated_undo_stores_nothing`, `repeated-undo-brings-the-bad-release-back` and `auto-undo-returns-to-the-undone-release`.

**Cost.** Two steps back need `--to`.

**Failed attempts.** None.
