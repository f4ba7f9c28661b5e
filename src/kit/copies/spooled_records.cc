#include "kit/copies/spooled_records.h"

#include "kit/copies/spool.h"

namespace perdure::kit::copies {

void SpooledRecords::add(std::string_view encoded) {
  const auto record = sqlite::Record::decode(encoded);
  if (!record) return;
  const auto [place, is_new] =
      records_.try_emplace({record->previous.index, record->previous.hash});
  if (!is_new) return;
  place->second = {record->stamp, std::string(encoded)};
  bytes_ += encoded.size();
  // The one that passes the limit stays, so that no later and smaller one takes its place.
  for (auto last = std::prev(records_.end()); bytes_ - last->second.encoded.size() >= bytes_max_;
       last = std::prev(records_.erase(last))) {
    bytes_ -= last->second.encoded.size();
  }
}

void SpooledRecords::read(const Folder& folder, std::uint64_t after) {
  const auto visit = [&](const sqlite::Record& record, std::string_view encoded) {
    if (record.stamp.index > after) add(encoded);
  };
  // The spool comes first, since it may become a kept one meanwhile.
  may_lack_some |= !Spool::comb(folder.spool(), visit);
  const auto kept = folder.kept_spools();
  may_lack_some |= !kept;
  if (!kept) return;
  for (const Path& file : *kept) may_lack_some |= !Spool::comb(file, visit);
}

const std::string* SpooledRecords::successor_of(Stamp stamp) const {
  const auto found = records_.find({stamp.index, stamp.hash});
  return found == records_.end() ? nullptr : &found->second.encoded;
}

Stamp SpooledRecords::reach_from(Stamp stamp) const {
  for (;;) {
    const auto found = records_.find({stamp.index, stamp.hash});
    if (found == records_.end()) return stamp;
    stamp = found->second.stamp;
  }
}

std::vector<std::string_view> SpooledRecords::all() const {
  std::vector<std::string_view> records;
  records.reserve(records_.size());
  for (const auto& [previous, entry] : records_) records.emplace_back(entry.encoded);
  return records;
}

}  // namespace perdure::kit::copies
