# A rotation missed a machine whose server had moved

**How it showed.** A machine was down, and its ledger ran on another. `key use` and `key retire` gave 0, and the first machine was locked out.

**Found by.** An outside tester of keys and rights.

**Cause.** Any answer of a part counted for the machine that site.toml lists it under.

**Fix.** A server's answer counts only if it comes from that machine's host.

**Test.** `test_a_server_that_has_moved_does_not_answer_for_its_old_machine`.

**Cost.** None.

**Failed attempts.** None.
