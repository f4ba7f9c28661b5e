# A cheaper handshake

## Problem

After a restart of 300 nodes, each dials 570 to 900 times and accepts as often. Each end of a handshake cost about 0.5 ms there, so 340 core-ms a machine or more.
A prototype with no key exchange halved the time until 80 nodes were back. [Earlier](links.md) we had found no library that was much faster than OpenSSL 3.0.

## Where the time goes

These are for one operation on an AMD EPYC, in µs.

| | OpenSSL 3.0 | libsodium 1.0.18 |
|---|--:|--:|
| Making an X25519 key pair | 48 | 36 |
| The shared secret | 48 | 38 |
| Setting up TLS in a process, once | 2,500 | 50 |

OpenSSL's handshake took 180 to 330 µs at each end. So about 100 µs are arithmetic, and most of the rest is looking algorithms up by name.

## Options

| Option | An end, µs | Verdict |
|---|--:|---|
| No key exchange | under 10, estimated | A leaked key would open all recorded traffic |
| Noise NNpsk0 on libsodium | 90, estimated | Not built. Noise forbids using an ephemeral key twice, so 74 µs is its floor. A part of an earlier release could no longer be refused by name, and that refusal counts as a sign that the site is running |
| The same TLS 1.3, put together from OpenSSL's primitives | 93, 100, 152 | Built in `6f8cf5bb` |
| That, with one key share for handshakes that overlap | 53, 58, 73 | Built in `6f8cf5bb`, and taken out again |
| OpenSSL's own, as before | 227, 271, 326 | **Kept** |

The measured rows are the CPU time of 1,600 handshakes over socket pairs, system calls included, eight at a time but for the third row. The old and new programs ran in turn on a busy machine.
So a storm's handshakes were four to five times cheaper, and a lone one about twice, with the same wire.

## Why it was taken out

- It gave the project about 330 lines that parse and sequence a handshake, and strangers could reach the parser. It knew one cipher, one group and one mode, and had no certificates, retries, tickets or early data.
  Its tests ran it against OpenSSL in both roles, flipped each bit of each flight, and replayed a recording. But no cryptographer had reviewed it, and it would get none of a library's fixes.
- Whoever reads a part's memory while a key share lives, and has the site's key, can open the recordings of the handshakes that used that share. They all began within one second.
  A share lives until its last handshake ends, which takes at most 10 s. Sharing only among handshakes that overlap needs no timer, and leaves no secret in an idle part.

The site's key controls everything, so its handshake stays in a maintained library. By the figures above that costs about 200 µs at each end, or 75 core-ms for a node that dials and accepts 186 times.
The [restarts that were measured](quiet-restart.md) at 20 and 40 nodes had the cheaper handshake. What is left is to make fewer: a node still opens several links to one peer.

## Not built

Two parts that open several links at once could keep the shared secret too. That is about a fifth of a node's dials, and would save about 5 core-ms.
