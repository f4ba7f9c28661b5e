#include "store/log/entry.h"

#include <numeric>

#include "store/log/config.h"

namespace perdure::store {

Result<ShardConfig> Entry::config() const {
  ShardConfig config;
  if (!config.ParseFromString(payload) || !check_shape(config)) {
    return fail(EIO, "a log entry names members that make no sense");
  }
  return config;
}

void pack(const Entry& entry, wire::Entries& entries) {
  if (entry.is_config) entries.add_configs(entries.ballots_size());
  entries.add_ballots(entry.ballot.value());
  entries.add_payload_sizes(entry.payload.size());
  entries.add_blob_counts(entry.blobs.size());
  entries.mutable_payloads()->append(entry.payload);
  for (const BlobId id : entry.blobs) entries.mutable_blob_ids()->append(id.bytes());
}

Result<std::vector<Entry>> unpack(const wire::Entries& entries) {
  const auto sum = [](const auto& all) { return std::accumulate(all.begin(), all.end(), 0UZ); };
  const int count = entries.ballots_size();
  std::string_view payloads = entries.payloads();
  std::string_view ids = entries.blob_ids();
  if (entries.payload_sizes_size() != count || entries.blob_counts_size() != count ||
      sum(entries.payload_sizes()) != payloads.size() ||
      sum(entries.blob_counts()) * sizeof(BlobId) != ids.size()) {
    return fail(EIO, "the sizes of some log entries do not add up");
  }

  std::vector<Entry> unpacked(count);
  for (int at = 0; at < count; ++at) {
    Entry& entry = unpacked[at];
    entry.ballot = Ballot{entries.ballots(at)};
    entry.payload = payloads.substr(0, entries.payload_sizes(at));
    payloads.remove_prefix(entry.payload.size());
    entry.blobs.resize(entries.blob_counts(at));
    for (BlobId& id : entry.blobs) {
      id = *BlobId::parse(ids.substr(0, sizeof id));
      ids.remove_prefix(sizeof id);
    }
  }
  for (const std::uint32_t at : entries.configs()) {
    if (at >= unpacked.size()) return fail(EIO, "a change of members lies outside its log entries");
    TRY(unpacked[at].config());
    unpacked[at].is_config = true;
  }
  return unpacked;
}

}  // namespace perdure::store
