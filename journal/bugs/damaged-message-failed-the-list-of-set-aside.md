# One damaged message failed the whole list of those set aside

**How it showed.** Once a server had set a rotten message aside, `list_set_aside` gave `EBADMSG` and none of the sound ones.

**Found by.** A tester of release 0.4.0.

**Cause.** Both libraries fetch each body, and passed on any error but `ENOENT`.

**Fix.** They list it with an empty body, as `perdure queue list` does.

**Test.** `damaged-message-fails-the-list-of-set-aside`, for Python. The C++ line has no test of its own.

**Cost.** None.
