#include "node/successions.h"

#include <algorithm>

namespace perdure::node {
namespace {

/// By then another member has been elected, or none can be.
constexpr Duration rehearsal_time_max = 3s;
/// The machines of a site start up to this far apart.
constexpr Duration voters_wait_max = 60s;
/// Overload makes owners late, and must not be fed by the false alarms that this causes.
constexpr Duration wary_time = 30s;
/// Longer than any owner waits for an answer.
constexpr Duration question_time_max = 70s;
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

bool is_open(const std::optional<store::ShardStatus>& status) {
  return status && !status->removed() && !status->is_claimed_elsewhere();
}

}  // namespace

void Successions::expect(ShardId shard) {
  if (facilities_.loop.now() < wary_until_ || successions_.contains(shard)) return;
  // In a restart, owners are late because they are as busy as this node.
  const auto is_own = [](const auto& entry) { return entry.second.is_at_home; };
  if (std::ranges::all_of(successions_, is_own) && facilities_.replays.is_crowded()) return;
  if (Succession* succession = rehearse(shard)) {
    succession->deadline =
        facilities_.loop.after(rehearsal_time_max, [this, shard] { call_off(shard); });
  }
}

void Successions::expect_at_home(ShardId shard, NodeId self) {
  const auto status = facilities_.store.find_status(shard);
  if (successions_.contains(shard) || !is_open(status) || status->config().members().empty() ||
      NodeId{status->config().members(0)} != self) {
    return;
  }
  if (Succession* succession = rehearse(shard)) {
    succession->is_at_home = true;
    succession->deadline =
        facilities_.loop.after(voters_wait_max, [this, shard] { successions_.erase(shard); });
  }
}

void Successions::follow(ShardId shard, const store::HeirQuestion& question) {
  Succession& succession = successions_[shard];
  if (!succession.heir) {
    succession.lifetime.renew();
    succession.is_at_home = false;
    if (!succession.shard) succession.shard = Shard::rehearse(facilities_, admission_, shard, {});
    succession.heir =
        std::make_unique<Heir>(facilities_, succession.shard->log(), succession.shard->rehearsal());
  }
  if (succession.heir->question() != question) {
    succession.deadline =
        facilities_.loop.after(question_time_max, [this, shard] { stop_following(shard); });
  }
  succession.heir->on_asked(question);
}

Successions::Succession* Successions::rehearse(ShardId shard) {
  std::vector<std::string> records;
  std::size_t bytes = 0;
  facilities_.store.peek(shard, [&](std::string_view record) {
    bytes += record.size();
    if (bytes <= log_bytes_max) records.emplace_back(record);
  });
  if (records.empty() || bytes > log_bytes_max) return nullptr;

  Succession& succession = successions_[shard];
  facilities_.reader.compute(
      [records = std::move(records)] { return read_all(records); },
      succession.lifetime.guard([this, shard, &succession](process::HistoryReader log) {
        succession.shard = Shard::rehearse(facilities_, admission_, shard, std::move(log));
      }));
  return &succession;
}

void Successions::tick() {
  std::erase_if(successions_, [&](const auto& entry) {
    const auto& [shard, succession] = entry;
    return succession.is_at_home && !is_open(facilities_.store.find_status(shard));
  });
}

void Successions::call_off(ShardId shard) {
  const auto found = successions_.find(shard);
  if (found == successions_.end() || found->second.heir) return;
  if (!found->second.is_at_home) wary_until_ = facilities_.loop.now() + wary_time;
  successions_.erase(found);
}

std::unique_ptr<Shard> Successions::take(ShardId shard) {
  const auto succession = successions_.extract(shard);
  return succession ? std::move(succession.mapped().shard) : nullptr;
}

}  // namespace perdure::node
