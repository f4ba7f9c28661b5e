#include "kit/core/record_sender.h"

namespace perdure::kit {
namespace {

constexpr std::size_t batches_in_flight_max = 8;
constexpr Duration comparison_period = 24h;
/// How often it looks whether that has passed. Its first look is at random within this, since
/// servers that start together would all read their disks together.
constexpr Duration comparison_tick = 1h;

}  // namespace

RecordSender::RecordSender(io::Loop& loop, Replication& replication,
                           const volumes::OpenRecordLog& open, volumes::RecordLog::Start start,
                           volumes::RecordLog::Events events)
    : loop_(loop), replication_(replication), flushed_(replication.flushed().index) {
  events.on_compare = on_compare_ = [this, then = std::move(events.on_compare)] {
    replication_.compare_copies();
    then();
  };
  events.on_progress = [this, then = std::move(events.on_progress)] {
    const std::uint64_t committed = log_->committed();
    replication_.set_committed(committed);
    replication_.set_shard_room(log_->room());
    for (; !in_flight_.empty() && in_flight_.front().last_record <= committed;
         in_flight_.pop_front()) {
      committed_position_ = in_flight_.front().position;
    }
    then();
  };
  const std::uint64_t position = start.position.commit();
  log_ = open(std::move(start), std::move(events));
  send(position);
  comparison_.set_after(Duration(loop.random() % comparison_tick.count()));
}

void RecordSender::send(std::uint64_t position) {
  if (replication_.flushed().index > flushed_) note_flushed();
  std::vector<Replication::Record>& records = replication_.records();
  if (records.empty()) return;
  last_sent_ = records.back().stamp.index;
  in_flight_.push_back({last_sent_, position});
  for (auto& [stamp, bytes] : records) log_->append(stamp, std::move(bytes));
  records.clear();
}

void RecordSender::hurry() {
  log_->set_patience({});
  log_->prepare_reply(last_sent_);
}

bool RecordSender::is_full() const { return in_flight_.size() >= batches_in_flight_max; }

void RecordSender::compare_if_due() {
  comparison_.set_after(comparison_tick);
  if (abs(loop_.wall_time() - replication_.compared_at()) >= comparison_period) on_compare_();
}

}  // namespace perdure::kit
