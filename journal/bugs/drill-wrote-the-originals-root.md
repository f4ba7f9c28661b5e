# A drill overwrote the original's files

**How it showed.** A site with a folder under `[roots]` was restored beside itself. The rebind that `restore` asks for gave 0, and the drill's programs overwrote confirmed files.

**Found by.** An outside tester of the operator's commands.

**Cause.** A restore keeps that path, and several sites may share a root.

**Fix.** A server binds an abstract socket whose name has its root and its site (`site/root_sign.h`). The rebind of a folder that is not yet this site's refuses while another site holds one. `restore` names each root.

**Test.** `test_a_drill_leaves_the_running_originals_root_alone`. The tester's script failed before, and passes.

**Cost.** One descriptor. Sites that share a root on purpose must stop the other server to rebind a lost folder.

**Failed attempts.** The first sign was a read lock on one far byte of the root. A second reader found that `F_GETLK` showed it to programs.

**A second fix.** An original that was stopped, or in another network namespace, was not seen. No mark can tell it from a site that was destroyed, but the operator can.
So `restore` now writes `"?"` for every root, database and proxy's URL, which starts and rebinds refuse, and the sockets are gone. A site.toml that the operator supplies counts as having named them.
The tests are `drill-writes-a-stopped-originals-root` and `test_a_drill_has_no_root_until_one_is_named`. The cost is that a real recovery must type those names again.
