# Waits and refusals of the store that were left open

None of these loses data. They come from reviews of release 0.3.0, and no fix was built. The scripts are in `tests/known_issues`, and each was seen to fail.

| What happens | Why it stays | Script |
|---|---|---|
| With one rack of three away, a restart of another node waits for `shard vouch` | The idea was to believe a restart in the same boot, on the same lock file. But a snapshot can be rolled back within a boot, and then a record that only the absent rack has would be lost | `restart-with-a-rack-away-waits` |
| A shard's only member waits for every listed node | The count of starts lies on the same machine, so a restore of that machine passes it | `only-member-waits-for-every-node` |

These have no script, and were not reproduced: etcd that is lost during the import from 0.2.0, a start on a full Btrfs or ZFS disk, and [old checkpoints on a slow disk](large-checkpoints-starve.md).
