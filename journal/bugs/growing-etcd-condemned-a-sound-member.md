# Growing etcd could cost a sound member its data

**How it showed.** Two of three members were paused, and `etcd-3` and `etcd-4` were added to site.toml and started. The third member set its data aside. Release 0.3.1 kept it.
The three empty parts were then enough to found a cluster. Had the two been beyond a partition, they would have kept their own quorum beside it.

**Cause.** A member [gives up its data](../etcd-without-a-quorum.md) if it reaches most of the parts in site.toml. That rules out a quorum elsewhere only while those parts are the cluster's voters.

**Fix.** It keeps its data while most of its own voters are silent and still in site.toml. An operator who takes them out of the file has declared them lost.
The rule only removes a step from `models/etcd_quorum.pml`, and never applies while the parts are the voters, as they are there.

**Test.** `EtcdOutlook.NewPartsDoNotOutvoteASilentMajorityThatTheSiteStillLists`.
