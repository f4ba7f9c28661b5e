# A record lock outlasted its descriptor

**How it showed.** One thread closed a descriptor while another waited in `F_SETLKW` on it. The wait succeeded, and the lock stayed. Linux gives `EBADF`.

**Found by.** A tester of release 0.4.0.

**Cause.** The wait held the open file, and never looked at the descriptor again.

**Fix.** After the grant, `fcntl` checks that the descriptor still has that file. If not, it unlocks the range and gives `EBADF`.

**Test.** `Releases.ALockThatIsGrantedAfterItsDescriptorsCloseIsGivenBack`.

**Cost.** None.

**Failed attempts.** None.
