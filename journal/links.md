# Links: TLS on a bare socket, with a key exchange

**Problem.** At a site restart a node opens about 1,470 links, and keeps them. A prototype had shown an
Asio TLS stream holding 68 KiB, which alone breaks the memory target.

**What we built.** OpenSSL on the non-blocking socket through a small BIO of our own, with released
buffers. Writes gather in a queue and leave in one `send`. A short read counts as an empty socket, which
saves the `recv` that would only say so.

**Options for the handshake.** One process dialled itself 1,470 times, on a busy machine. Three runs each,
alternating, with both ends' CPU counted:

| Handshake | CPU for a connection | Heap for an end |
|---|---|---|
| pre-shared key and X25519 | 535, 629, 399 µs | 14.4 KiB |
| pre-shared key alone | 444, 310, 350 µs | 13.7 KiB |

OpenSSL 3.0 has no option to prefer the second. We forced it with `SSL_OP_ALLOW_NO_DHE_KEX` and a server
group that the client does not offer. The client still makes a key share, so the node, which is the busy
end, would get the smaller part of the saving.

**Choice.** Keep X25519. The saving is at most 0.2 core-seconds a node, and the price is that a leaked key
would open all recorded traffic. Fewer connections would save more.

**Wrong guess.** We expected an idle link to hold a few KiB. It holds 14, because OpenSSL keeps its
connection, session and cipher state after the buffers are gone. [Later](transport.md) we freed that too.

## Other libraries

A restart at full size spends a third of a machine's work on handshakes, so we looked for one that is ten times cheaper. Both ends ran in one
thread over a socket pair, 500 handshakes three times, on a busy machine. All are TLS 1.3 with a pre-shared key, from Debian 12.

| Library | Key exchange | CPU for both ends, µs |
|---|---|---|
| OpenSSL 3.0, as now | X25519 | 315, 379, 306 |
| wolfSSL 5.5 | X25519 | 400, 409, 421 |
| GnuTLS 3.7 | X25519 | 230, 239, 216 |
| GnuTLS 3.7 | none | 60, 59, 56 |

One X25519 takes 28 µs there, and a handshake needs four, so no library can gain more than 2.8 times and keep forward secrecy. A whole link
cost 500 to 690 µs in `reach_bench`, so its sockets alone forbid ten times. A handshake of our own that reused its key share for a second might take 70 µs,
by our estimate, but it would be cryptographic code that nobody else reviews. We changed nothing. What is left is fewer links: one process for all of a machine's servers needs a fifth as many.
