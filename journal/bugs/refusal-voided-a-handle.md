# One refusal voided a kit server's handle

**How it showed.** A server refused an outdated update with `ESTALE`. Every later call on that handle failed, and its close was never sent, so its lease stayed held.

**Found by.** An outside tester of the clients and the kit.

**Cause.** The runtime took any `ESTALE` for the end of the handle.

**Fix.** The kit marks a service's own `ESTALE` as sparing the handle, unless the service says otherwise, as storage does. Outcomes in old logs have no such mark, and so replay as they ran.

**Test.** `Hooks.AServicesOwnStaleRefusalSparesTheHandle` and `Calls.ARefusalThatSparesItsHandleFailsNoOtherCall`.

**Cost.** None known.

**Failed attempts.** None.
