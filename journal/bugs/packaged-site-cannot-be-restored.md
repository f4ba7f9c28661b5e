# A site under /etc could not be restored

**How it showed.** As the site's user, `restore` failed at its last step, since site.toml was read-only, and the next boot founded an empty site. As
root it made folders that the parts could not read.

**Found by.** An outside tester of the operator's tools.

**Cause.** The restore insisted on writing the ID, and did not look at who owned the folders.

**Fix.** It prints the line to add, as a founding does, and refuses root in another user's folder.

**Test.** `test_a_restore_asks_for_the_id_to_be_added_to_a_read_only_site_file`.

**Cost.** None.

**Failed attempts.** The restore's intent was first kept beside site.toml, where that user cannot write. It is now beside the key.
