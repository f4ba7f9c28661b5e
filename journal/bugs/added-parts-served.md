# A storage server served a part that was added under its root

**How it showed.** A storage server with a root of its own, as on the personal site, gave programs the folder of a server
that had been added to the running site.

**Found by.** Not recorded. The review of release 0.1.0 lists the same fault in nodes.

**Cause.** It made its list of the site's private files once, at its start. A node already followed the links that later parts leave.

**Fix.** Each walk takes in new links. What has been hidden stays so.

**Test.** `test_a_part_that_is_added_under_a_served_root_is_not_served`, which failed without the fix.

**Cost.** Such a server makes one more `stat` for each path, and every server takes a mutex for each name; not measured.

**Second reader.** Read only, and found no fault.
