#include "node/successions.h"

namespace perdure::node {
namespace {

/// By then another member has been elected, or none can be.
constexpr Duration rehearsal_time_max = 3s;
/// Overload makes owners late, and must not be fed by the false alarms that this causes.
constexpr Duration wary_time = 30s;
/// It is copied in one turn of the loop.
constexpr std::size_t log_bytes_max = 16 << 20;

process::HistoryReader read_all(const std::vector<std::string>& records) {
  process::HistoryReader reader;
  // The adoption gives them their real places.
  store::LogIndex index;
  for (const std::string& record : records) reader.read(index = index.next(), record);
  while (!reader.digest()) continue;
  return reader;
}

}  // namespace

void Successions::expect(ShardId shard) {
  if (facilities_.loop.now() < wary_until_ || successions_.contains(shard)) return;
  // In a restart, owners are late because they are as busy as this node.
  if (successions_.empty() && facilities_.replays.is_crowded()) return;
  std::vector<std::string> records;
  std::size_t bytes = 0;
  facilities_.store.peek(shard, [&](std::string_view record) {
    bytes += record.size();
    if (bytes <= log_bytes_max) records.emplace_back(record);
  });
  if (records.empty() || bytes > log_bytes_max) return;

  Succession& succession = successions_[shard];
  succession.deadline =
      facilities_.loop.after(rehearsal_time_max, [this, shard] { call_off(shard); });
  facilities_.reader.compute(
      [records = std::move(records)] { return read_all(records); },
      succession.lifetime.guard([this, shard, &succession](process::HistoryReader log) {
        succession.shard = Shard::rehearse(facilities_, admission_, shard, std::move(log));
      }));
}

void Successions::call_off(ShardId shard) {
  if (!successions_.contains(shard)) return;
  wary_until_ = facilities_.loop.now() + wary_time;
  successions_.erase(shard);
}

std::unique_ptr<Shard> Successions::take(ShardId shard) {
  const auto succession = successions_.extract(shard);
  return succession ? std::move(succession.mapped().shard) : nullptr;
}

}  // namespace perdure::node
