# One flipped bit made a member of etcd use up its machine's memory

**How it showed.** A bit flipped in the length of a page of a stopped member's database. At its next start etcd never served, logged nothing, and took 300 MiB more each second.

**Found by.** A tester of release 0.4.0.

**Cause.** bbolt walks every page as it opens, and trusts that length. The keeper set data aside only after a crash, or after a review that needs the member's answers.

**Fix.** Until the member has first answered, its keeper looks at it each second (`site/etcd/opening.h`). It sets the data aside if etcd has more private memory than 256 MiB and eight times its data, or has computed for a minute without pause.

**Test.** `EtcdOpening.*`, and `flipped-bit-makes-etcd-eat-the-memory`. No damage was found that shows the second rule on a real member.

**Cost.** A damaged member may take about 1 GiB for a moment.

**Failed attempts.** None was built. A limit on the time of a start would cost sound data on a stalled disk. A limit on a serving member's memory could condemn all members at once, since they share one load.
