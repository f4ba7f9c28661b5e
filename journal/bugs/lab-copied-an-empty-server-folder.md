# The lab took an empty folder for a server's data

- **How it showed:** a restart at full size had no verdict, for seven servers had a second, empty copy in its record. One of 1,000 nodes had 70 such copies, and some servers had no other.
- **Found by:** a developer, with seeds 90130 and 90132.
- **Cause:** each host asks `status` which servers it runs. We infer that some shards answered too late while all hosts asked at once. `status` then gives a server's place in `site.toml`, whose folder holds no data.
- **Fix:** the lab believes only an entry that a shard has reported, and asks again for the others, up to five times. A server that stays unknown is still a gap.
- **Test:** none of its own. Every lab test with replicated servers reads its record this way.
