# A missing disk broke the listing of its parent

**How it showed.** `perdure storage ls` failed for a folder in which a disk had been mounted that was now gone.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** The command asks for each entry's status with the listing, and failed if any could not be had.

**Fix.** It lists the disk's place as a folder, with 0 for its size and time. A command that would go below it still fails, so nothing takes it for an empty disk.

**Test.** `lost-disk-holds-up-a-listing`.

**Cost.** None.

**Failed attempts.** None.
