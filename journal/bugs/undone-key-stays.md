# A key that was dropped stayed on the other machines

**How it showed.** A new key was copied to every machine, and `key add --undo` said that it was gone. The other key files still
held it, and their parts accepted it from their next start.

**Found by.** A tester of the operator's tools.

**Cause.** The command told only the parts that held other keys than the wanted ones. A part takes up a copied file only when it is told.

**Fix.** `--undo` tells every part. A member of etcd restarts only if its own keys change.

**Test.** `test_a_key_that_is_dropped_leaves_the_files_that_it_was_copied_to`.

**Cost.** One more request to each part.

**Failed attempts.** None.

**Second reader.** On three nodes, ran `key add --undo` twice after a `key add`, and both worked. After `key use` it was
refused. Copied no key file between machines.
