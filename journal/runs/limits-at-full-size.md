# The three scenarios at full size

## Questions

Only separate hosts can answer these, since they concern 300 nodes on hosts of uneven and changing speed.

1. Do `site-restart`, `rack-gone` and `storm` pass the checker at `site`, with no false timeout and no lease lost by a timely holder? If not, what should the site have done?
2. Does a site that has lost a rack settle, now that an owner is no longer blamed for its slow replicas?
3. Does a fleet of 40,000 Python workers, fed through gateways, finish a rollout during which a rack is lost, and pay for each job once? `tools/benchmark/rollout.py` runs that.
4. What happens to one server with ten times the busiest one's load? Twenty hosts can offer that.
5. Do 1,000 nodes with a light load restart, and keep every promise?
6. Hosts of four cores were over 90% busy before any fault. Do the scenarios pass on hosts of five, which still have room once a rack is lost?
