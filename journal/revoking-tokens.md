# How a revocation reaches every gateway

**The problem.** [A frozen or cut-off gateway served a revoked token](bugs/revoked-token-is-served.md) for up to 60 s.

| Option | Why, or why not |
|---|---|
| Keep the 60 s, and have `revoke` wait for each gateway's word | With one gateway down or frozen, `revoke` would take a minute or fail, just when a token has leaked. It would also have to know every gateway, and its `site.toml` may be old |
| Read afresh, but fall back on the copy if that fails | A gateway cannot tell a shard with no leader from a cut behind which the leader carries on |
| Read for every request | It needs no clock, but puts a quorum's round trip before every call |
| **A lease of one second, which `revoke` waits out** | Chosen. A healthy gateway renews it twice a second, so no request waits |

The lease counts from when the read was sent, by the monotonic and the wall clock, as a volume's does. A request that finds it over waits for a read that began after the request arrived. So a network that is slower than the lease costs time, and nothing else.

The price is that the tokens' shard is now on the path of every request. To keep one broken link from stopping a gateway, it reads through a node's `remote::ValueRelay`, and asks one more node after each 250 ms or so of silence. The relay for calls would not do, since it carries links only to servers, and a gateway behind a cut cannot learn which node leads.
