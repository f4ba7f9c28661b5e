# A stolen key must not lead to its successor

In 0.1.0, `key add` sent the new key to every part, over links that the old key authenticates. The docs said that a thief
needed to intercept links to learn it. That was wrong. Any holder of the key can register a server of their own, and
`key add` then wrote the new key into the thief's key file. A thief could also send parts a key of their own choosing.

| Option | Why not |
|---|---|
| Send only to the parts in site.toml | Stops the registered server, and not one who answers at a stopped machine's address |
| A key pair for each machine, pinned at first sight, and the new key sealed to those | Keeps the one command. But every machine where an operator may type it must have pinned all 300 before the theft, a wiped machine needs a manual step anyway, and a key stolen before the first contact still wins. Not built |
| Derive the successor from a second shared secret | It is stolen with the same disk or backup |
| **Never send a key** | Chosen. Requests name keys by ID, and each part takes them from its own machine's file |

The price is one step on a site of several machines: the operator copies the key file after `key add`, by the means that
put it there at first. `use` refuses while any machine lacks the key, and names it. A site on one host sees no change.
The lab's `rotate-key` step now works only on one host, where it has always been run.
