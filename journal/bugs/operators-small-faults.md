# Small faults of the operator's commands

All were known issues of release 0.4.0, found by its testers and reviews.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `apply` crashed on a key with 300,000 dotted parts, and so did any command for such a `site.toml` | The parser recurses for each part | Keys of over 16 parts are refused before it runs | `KeyDepth`, `test_a_key_of_very_many_parts_is_refused_in_either_file` |
| After a refused rebind, `up` advised `server replicate`, which failed | That command needs a whole folder, and this one was not | It advises only moving the folder away | `up-advises-a-conversion-that-fails` |
| `up --only` gave 0 for a server with no folder, which was then refused | No name service ran to give a verdict | It fails if the folder is new and the site has run before | `up-succeeds-for-a-refused-server` |
| `status` called a running site of 0.3.1 healthy | Its parts still gave their metrics | Another release is a problem | `test_a_running_site_of_an_older_release_is_refused_by_name_and_can_be_stopped` |
| `logs --tail` dropped the start of a line | The search distrusted only its first line, and not the first of each stream | It goes back for either, by up to 1 MiB | `test_tail_has_the_start_of_a_line_that_the_other_stream_has_interrupted` |
| A node that was killed just after `kill` had returned had no event of it | Events were written 0.2 s later | The reply to a change waits for the events before it, for at most 0.5 s | `crash-loses-the-last-events` |

**Cost.** A change's reply waits for one write, with no sync. A tail that has a stream's only recent line reads 1 MiB in place of 16 KiB.

## Left open

None of these loses data, and no fix was built.

| What happens | Why it stays |
|---|---|
| `up` gives 0 for a server with old data, or with `--machine`, before the rest of the site runs | Machines must be able to start in any order, and a sound server looks the same until then |
| `logs --tail` drops the start of a line that over 1 MiB interrupts | Without a limit, a lone line of errors would make it read the whole output. Frames do not say whether they begin a line |
| A published port is in use on a process's new node | The fleet is shown as degraded, and `ps --stuck` names the port. To hand the shard on would move its other processes, which may have ports of their own |
| A deferred statement that fails stops a custom server at every start | Nearly every `INSERT` or `UPDATE` can fail on its rows, so to run those first would end deferring. And a statement that is not deferred stops the server too, whenever its call is repeated |
| Two flipped bits stop a pinned queue server | The seal is of a page. Unlike a value in Redis, a page that fails it may have lost other rows, or the tree's own pointers |
| A replicated database of over 64 MiB keeps its free pages | `VACUUM` holds up calls and takes memory for the whole database. Steps need `auto_vacuum`, which only a `VACUUM` can turn on, and which adds writes to each commit |
| `run` says that a process may have run | Exactness needs the ID of every process that has gone, written again at each trim. A short list would only make it rarer |
| A power cut loses the last events | They are not synced, since that would compete with the commits of the logs |
| A viewer misses that etcd has no quorum | The keeper would have to read from etcd all the time, to have an answer ready. The viewer does see that no coordinator is elected |
| `status` reports a lost blob late | Only reading finds rot |
| `ps` starts a wait's age again at a move | The start would have to be in every checkpoint, by a clock that both machines share |
