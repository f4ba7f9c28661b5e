#include "kit/copies/primary.h"

#include <spdlog/spdlog.h>

namespace perdure::kit::copies {

Result<std::unique_ptr<Primary>> Primary::open(const Folder& folder) {
  const VolumeId volume = TRY(folder.volume());
  Hold lock = TRY(folder.lock_to_write());
  TRY(folder.check_whole());
  return std::make_unique<Primary>(folder, volume, std::move(lock));
}

Primary::Primary(const Folder& folder, VolumeId volume, Hold lock)
    : folder_(folder), volume_(volume), lock_(std::move(lock)), inspector_(folder) {}

Result<> Primary::read_base(sqlite::Database& database) {
  last_ = flushed_ = TRY(Progress::read(database)).stamp;
  committed_ = flushed_.index;
  return {};
}

void Primary::add(sqlite::Changes changes, std::string_view texts, std::uint64_t edits_end) {
  constexpr std::size_t part_bytes = sqlite::Record::part_bytes_max;
  changes.asks_for_digest = wants_digest_ && wants_digest_.exchange(false);
  const std::string body = changes.encode(texts);
  for (std::size_t at = 0; at < body.size(); at += part_bytes) {
    sqlite::Record record{.previous = last_,
                          .is_first_part = at == 0,
                          .is_last_part = at + part_bytes >= body.size(),
                          .part = std::string_view(body).substr(at, part_bytes)};
    std::string bytes = record.encode();
    last_ = record.stamp;
    records_.push_back({last_, std::move(bytes)});
  }
  if (!changes.edits.empty()) edits_ends_.emplace_back(last_.index, edits_end);
  if (changes.asks_for_digest) digest_index_ = last_.index;
}

std::uint64_t Primary::committed_edits() {
  for (; !edits_ends_.empty() && edits_ends_.front().first <= committed_; edits_ends_.pop_front()) {
    committed_edits_ = edits_ends_.front().second;
  }
  return committed_edits_;
}

// Only damage stops the server. A digest that is missing is asked for again in time.
Result<> Primary::inspect(sqlite::Database& database) {
  const auto warn = [](const Error& error) {
    spdlog::warn("cannot take the copy's digest: {}", error.message);
  };
  if (const auto passed = inspector_.conclude(database); !passed) warn(passed.error());
  TRY(database.status());
  if (std::exchange(digest_index_, std::nullopt) == last_.index) {
    if (const Result<> started = inspector_.start(true); !started) warn(started.error());
  }
  return folder_.check_whole();
}

}  // namespace perdure::kit::copies
