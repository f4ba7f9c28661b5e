#include "legacy/store/entry_columns.h"

#include <algorithm>
#include <numeric>

namespace perdure::store {

Result<std::vector<Entry>> entries_in(const disk::EntryColumns& columns) {
  const auto sum = [](const auto& all) { return std::accumulate(all.begin(), all.end(), 0UZ); };
  const int count = columns.ballots_size();
  std::string_view payloads = columns.payloads();
  std::string_view ids = columns.blob_ids();
  if (columns.payload_sizes_size() != count || columns.blob_counts_size() != count ||
      sum(columns.payload_sizes()) != payloads.size() ||
      sum(columns.blob_counts()) * sizeof(BlobId) != ids.size() ||
      std::ranges::any_of(columns.configs(), [&](std::int64_t at) { return at >= count; })) {
    return fail(EIO, "the sizes of some log entries do not add up");
  }
  const auto take = [](std::string_view& from, std::size_t bytes) {
    return std::exchange(from, from.substr(bytes)).substr(0, bytes);
  };
  std::vector<Entry> entries;
  for (int at = 0; at < count; ++at) {
    const bool is_config = std::ranges::count(columns.configs(), at) > 0;
    entries.push_back(TRY(Entry::from_fields(Ballot{columns.ballots(at)}, is_config,
                                             take(payloads, columns.payload_sizes(at)),
                                             take(ids, columns.blob_counts(at) * sizeof(BlobId)))));
  }
  return entries;
}

}  // namespace perdure::store
