#include "store/eraser.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace perdure::store {
namespace {

/// Each round writes all the logs again, so large logs rest for longer between rounds.
constexpr Ticks rest_ticks_min = ticks(2s);
constexpr Ticks rest_ticks_max = ticks(15s);
constexpr std::uint64_t bytes_per_rest_tick = 64 << 10;

}  // namespace

void Eraser::tick(bool has_damaged_files) {
  const bool is_hurried = ++now_ < hurry_until_;
  if (stage_ == Stage::idle && (now_ >= rest_until_ || is_hurried) && is_wanted() &&
      wal_.begin_erasing()) {
    begin(!has_damaged_files);
  }
  if (stage_ == Stage::log && !wal_.is_erasing()) {
    stage_ = Stage::blobs;
    blob_store_.erase([this] { finish(); });
  }
  if (stage_ == Stage::blobs && is_hurried) blob_store_.hurry_erasing();
}

void Eraser::begin(bool settles) {
  stage_ = Stage::log;
  for (Log* log : wal_.logs()) {
    if (settles && log->awaits_erasure()) askers_.emplace_back(log, log->erasures_asked());
  }
}

void Eraser::finish() {
  spdlog::debug("what was dropped is erased");
  for (const auto& [log, asked] : std::exchange(askers_, {})) {
    log->on_erased(asked);
    wal_.note(*log);
  }
  stage_ = Stage::idle;
  rest_until_ =
      now_ + std::clamp(wal_.live_bytes() / bytes_per_rest_tick, rest_ticks_min, rest_ticks_max);
}

}  // namespace perdure::store
