# A remembered answer outlived a new secret, or a change

**How it showed.** A program could read a remembered file for up to 1 s after the site had taken it for a secret.
Separately, a small test of inotify alone lost 74 of 127,934 changes while another thread kept adding a watch on the same folder. A node's threads do that, and a lost event leaves a stale answer until the folder next changes.

**Cause.** The list of secrets was trusted for 1 s, and an answer did not say which list it was found with. And `inotify_add_watch` clears the mask of an existing watch for a moment before it sets the new one.

**Fix.** Each folder on the way to a secret has a watch, and each answer has a hash of its list. Watches are added with `IN_MASK_ADD`, with which the same test lost none of 130,011.

**Tests.** `test_a_remembered_file_is_hidden_as_soon_as_it_becomes_a_secret`, `WhateverMayHideAnotherFileEndsTheGroundsOfTheHidden` and `ASecondWatchOfAFolderTakesNothingFromTheFirst`.
The last holds the flag in place. A test of the race itself through `ChangeWatch` did not meet it in 100 s.
