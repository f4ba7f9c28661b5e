# A stored site was not of the release that it named

**How it showed.** `test_all_three_carry_on` failed once the kernel read the clock at each prompt to the proxy: a process of
`databases/0.3.0.tar.xz` diverged, although the change has a quirk.

**Found by.** A developer, in a run of the whole suite.

**Cause.** The archive had been made by a build with 0.3.0's code and the next version of the emulation, so no quirk applied to it. Release
0.3.0 itself refuses its log, as format 5.

**Fix.** The archive was made again with release 0.3.0. The test is unchanged.

**Test.** That test.

**Cost.** None.

**Failed attempts.** None.
