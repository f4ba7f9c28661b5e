#include "process/log/recorder.h"

#include "base/invariant.h"

namespace perdure::process {
namespace {

constexpr std::size_t batch_bytes_max = 1 << 20;
/// The open batch keeps its memory if that is no more than this.
constexpr std::size_t kept_bytes_max = 2 << 10;
constexpr std::size_t uncommitted_bytes_max = 8 << 20;
/// With no more than this uncommitted, a process does not wait because others crowd the log.
constexpr std::size_t light_bytes_max = 64 << 10;
constexpr std::size_t since_cut_bytes_max = 32 << 20;

}  // namespace

Recorder::~Recorder() {
  for (const InFlight& record : in_flight_) history_.log().room().on_batch_committed(record.bytes);
}

bool Recorder::needs_cut() const { return bytes_since_cut_ > since_cut_bytes_max; }

bool Recorder::is_congested() const {
  // Only its own commit is sure to wake it.
  const bool crowds_log =
      uncommitted_bytes_ > light_bytes_max && !in_flight_.empty() && history_.log().is_congested();
  return crowds_log || uncommitted_bytes_ > uncommitted_bytes_max || needs_cut();
}

void Recorder::record(const Entry& entry) {
  if (is_broken_ || open_.batch.bytes().size() >= batch_bytes_max) flush();
  const std::size_t before = open_.batch.bytes().size();
  open_.batch.add(entry);
  bytes_since_cut_ += open_.batch.bytes().size() - before;
  open_.mark = mark_ = mark_.next();
}

void Recorder::resume() {
  is_paused_ = false;
  if (std::exchange(hurry_at_resume_, false)) hurry();
}

void Recorder::on_hurry() {
  hurry_at_resume_ = is_paused_;
  if (is_paused_) return;
  flush();
  if (is_broken_) events_.need_checkpoint();
}

void Recorder::hurry_gently() {
  if (in_flight_.empty() && !is_holding_) return hurry();
  hurry_at_commit_ = true;
}

void Recorder::flush() {
  if (!has_unflushed()) return;
  Pending pending = open_.batch.bytes().capacity() > kept_bytes_max ? std::move(open_) : open_;
  open_.batch.clear();
  if (is_broken_) return;
  uncommitted_bytes_ += pending.batch.bytes().size();
  if (is_holding_) {
    held_.push_back(std::move(pending));
  } else {
    append(std::move(pending));
  }
}

void Recorder::break_replay() {
  flush();
  is_broken_ = true;
  // The event counts as an entry, so that no effect of it passes on an earlier commit.
  mark_ = mark_.next();
}

Recorder::Cut Recorder::cut() {
  INVARIANT(!is_holding_);
  flush();
  is_holding_ = std::exchange(is_broken_, false);
  bytes_since_cut_ = 0;
  return {history_.next_batch(), mark_};
}

void Recorder::on_checkpoint_appended(Cut cut, LogIndex index) {
  await(index, {.mark = cut.mark});
  is_holding_ = false;
  bool is_whole = true;
  for (Pending& pending : std::exchange(held_, {})) {
    if (is_whole) {
      is_whole = append(std::move(pending));
    } else {
      uncommitted_bytes_ -= pending.batch.bytes().size();
    }
  }
}

bool Recorder::append(Pending pending) {
  const std::size_t bytes = pending.batch.bytes().size();
  if (!History::fits_in_a_record(pending.batch) || !history_.allowance().admits_batch(bytes)) {
    uncommitted_bytes_ -= bytes;
    is_broken_ = true;
    hurry();
    return false;
  }
  await(history_.append(std::move(pending.batch)), {pending.mark, bytes});
  return true;
}

void Recorder::await(LogIndex index, InFlight record) {
  in_flight_.push(record);
  ShardLog& log = history_.log();
  log.room().on_batch_sent(record.bytes);
  const Duration patience = patience_.after_pause(loop_.turn_time() - committed_at_);
  log.when_committed(index, lifetime_.guard([this] { on_committed(); }), patience);
}

void Recorder::on_committed() {
  INVARIANT(!in_flight_.empty());
  const auto [mark, bytes] = in_flight_.pop();
  INVARIANT(mark <= mark_ && bytes <= uncommitted_bytes_);
  uncommitted_bytes_ -= bytes;
  history_.log().room().on_batch_committed(bytes);
  committed_at_ = loop_.turn_time();
  if (std::exchange(hurry_at_commit_, false)) hurry();
  events_.on_committed(mark);
}

}  // namespace perdure::process
