# Making replicated servers the default

## Problem

A replicated server is the child of whichever node owns its volume's shard. But site.toml, `up`, `down`, `status` and the systemd units all
took a server for a process with a folder on one machine, and so do users' scripts. An empty folder had one meaning, "new or lost", and the name
service refused the lost ones. Now it can also mean "the nodes have it".

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where site.toml lists a replicated server | In a machine's `parts`, as before. That machine creates it, and its shard is at home there | A list of its own. Every file and unit of 0.2.0 would have kept all servers pinned |
| What its part does | It creates the volume, and exits with 0. A mark in its folder keeps `up` from launching it again | Staying, so that killing it stops the server. That is 2,000 more processes in a restart, and a machine's shutdown would stop servers that should move |
| Who binds a new name | The volume's server, by registering | The part, straight in etcd. That leaves no orphan, but after a wipe of etcd it could take a pinned server's name, which the name service guards against |
| How a missing pinned folder is told from a replicated server | The part asks the bound volume's shard | A flag in the name's entry: a second record of the same fact, which a restored etcd could contradict |
| `down --only SERVER` | A flag in the volume's log | Refusing it. Backups, rebinds and the lab's late servers all need a stop |
| What a conversion seeds from | A copy that the command makes and offers on a port, under the same volume ID | A new volume, which would make every handle stale |
| What a rebind goes on from | The best copy, fetched into the server's folder. The pinned rebind and the conversion then follow unchanged, so an interruption leaves a sound pinned server | An empty volume. A rebind of a pinned server keeps its data, so this would surprise |

## What no longer works as in 0.2.0

On three racks or more, and only for new servers: reaching into `files/`; killing a server to keep it down; giving one server its own environment;
copying its folder as a backup; a rebind while the nodes are stopped. After `shard accept-loss` a replicated server waits for a rebind, where a pinned one goes on.
About 25 of 1,060 end-to-end tests leaned on one of these, and now pin their servers or stop them with `down --only`.

## Wrong guesses

- The lab first looked for the servers among the nodes' children by a command line that they did not have. Three runs passed with no server's
  place recorded, and with all their CPU counted as the nodes'. A figure of 0 µs showed it.
- A first rule for P13 excused every silence of a server while two racks were harmed. Four tests of the checker caught that. It now excuses only the wait of a write.
- A rotation of the key took a replicated server for a part of the machine that lists it. So a machine that was off seemed to hold the new key.
- A copy on a node that is away was first listed as a problem. That only repeated `replicas-away`, once for each server.

[The runs](runs/replicated-lab.md) have the costs.
