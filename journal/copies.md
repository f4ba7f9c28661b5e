# What a replicated volume logs, and how its copies are kept

## Problem

[Volume shards](volume-shards.md) give each server a log on four racks. To fail over, each member needs the server's data too: a SQLite
database, and for storage the files' bytes. A standby should need no service code, and the models require that no uncommitted change reaches a disk.

## What a record holds

| Option | Verdict |
|---|---|
| The statements and their arguments | Chosen. The redo log has that form already, and a usual call runs no SQL on the server |
| SQLite's changed pages | Every batch would have to run its SQL and commit, which the [redo log](redo-log.md) was built to avoid. Copies would be the same byte for byte |
| Changed rows, by SQLite's session extension | It also runs the SQL first, and leaves out the schema and tables with no primary key |
| The calls themselves | Standbys would run the service, whose every clock reading and order of waking would have to repeat |

Only the first was built. Its price is that a statement must do the same everywhere.

| Question | Chosen | Rejected |
|---|---|---|
| How to find a clock or randomness | Read the statement's compiled program with `EXPLAIN`, once for each text | The authorizer, which is not asked about the default of a column. Replacing the functions, which finds a deferred statement only after its commit |
| A record's number | The volume's own count, and a chained hash | The shard's log index. It has gaps, so a copy could not tell that it had missed a record, or had another history |
| A large batch | Parts of 2 MiB. A copy saves the parts so far with its stamp | A limit on a call's changes. The ending of a process that has taken tens of thousands of messages would be refused for ever |
| A flush of the primary | It waits until no record is in flight | Flushing only the committed statements, which means undoing the open transaction and running them all again |
| Where objects' checksums are | In the database | In the files, where a lost write or a lost file passes for a hole |
| A snapshot for a seeding | A reader, and then a checkpoint that moves the whole log. The main file is then the snapshot, and stays so | SQLite's backup to a second file, which needs the database's size free on the source |
| A digest | Of the rows, in any order | Of the files. Copies flush at different records, so their pages differ |

## Wrong guesses

- We had standbys skip every superseded statement. But `Database::run` may read the earlier row first. On a pinned server that forced a flush, so the
  question had never come up. The random test missed it until one of its statements copied one row into another; two of its runs then diverged.
  Nothing before a direct change is superseded any more.
- We first stopped any server that read a rotten block. With no other copy, the client sends the read again and the file can never be removed. A pinned server now fails only that call.
- A check of the objects seemed to need a lock, since they change while it runs. It does not: it notes the blocks that fail the snapshot's checksums,
  and looks at those again just after a flush. Files can be ahead of the rows after a crash, but never past a record that asks for a digest, since that forces a flush.
