# An undo proved a failed release

**How it showed.** `fleet undo --to` a failed revision gave it to a whole batch at once. That rollout failed too, but every process that was started or replaced afterwards got the bad program, and stayed in a crash loop.

**Cause.** Any copy became the fleet's proven release, which is the one to fall back on.

**Fix.** Only a release that some kept revision has rolled out in full does. Any other takes both steps.

**Test.** `test_an_undo_to_a_release_that_has_failed_does_not_make_it_the_one_to_fall_back_on`.
