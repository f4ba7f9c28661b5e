# One program could fill a shared file with zeros

A lazy file is one memfd with holes, which all of a node's programs map. Their mappings reported only touches of *missing* pages.
A program that tampers with its stub can drop that guard. Its touch of a hole then made Linux put a page of zeros into the memfd, and no other program's touch of that page was reported any more.
They read zeros in place of the file. It was found by reading.

| Option | Outcome |
|---|---|
| Keep the stub from having an unguarded mapping | It must map a descriptor that it is handed, and `mremap` drops the guard too. Each such call would need the node's leave |
| One memfd for each program | A matrix of 100 MB would be held 133 times |
| One memfd for each user or fleet | One spoiled planner would still spoil the rest |
| A sealed memfd for each piece | A file of 2 GiB would use all the mappings that a process may have |
| **Report minor faults too, and map only what the node has loaded** | Chosen |

[The first trial](rights-that-stay-wide.md) found two costs. A fault for each piece is avoided by mapping all that is loaded of an aligned MiB.
The node's own reads fail on a page that is not mapped, but they already retried after a missing piece, and now map it first. Checkpoints needed no change, since they read only a program's own copies.
A load that finds zeros in its place overwrites them.

`test_an_unguarded_mapping_spoils_a_file_for_no_program` makes such a mapping beside two readers. Before the fix both printed the checksum of zeros.
