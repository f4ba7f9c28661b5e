#include "process/log/tape.h"

#include <array>

#include "base/hash.h"
#include "outside/emulation.h"

namespace perdure::process {
namespace {

/// More than can be sent to one process while a command waits to ask again.

bool is_resume(const Entry& entry) { return entry.has_started() || entry.has_resumed_ns(); }

bool is_event(const Entry& entry) {
  return entry.has_answered() || entry.has_timed_out() || entry.has_alarm() || entry.has_signal() ||
         entry.has_readings() || entry.has_expired() || entry.has_disk_bytes_max() ||
         entry.has_memory_bytes_max() || entry.has_lost_locks() || entry.has_mark();
}

}  // namespace

Entry& reused_entry(Entry::KindCase kind) {
  thread_local std::array<Entry, Entry::kObserved + 1> entries;
  return entries.at(kind);
}

Tape::Tape(io::Loop& loop, const History& history, Recorder& recorder, Events events)
    : loop_(loop),
      recorder_(recorder),
      is_logged_(!history.spec().has_parallel_cores()),
      clock_(history.spec().clock()),
      history_(history),
      events_(std::move(events)) {}

void Tape::restore(Position position) {
  position_ = std::move(position);
  load_batch();
}

void Tape::on_history_extended() {
  if (!has_entries() && !divergence_) load_batch();
}

// During a replay the history's batches change only by History::extend_to.
void Tape::load_batch() {
  Batch batch;
  while (batch.entries().empty() && next_batch_ < history_.batches().size()) {
    batch = history_.batches()[next_batch_++].batch.decode();
  }
  entries_.Swap(batch.mutable_entries());
  next_entry_ = 0;
}

void Tape::begin_step(std::uint64_t trap_fingerprint) {
  if (has_entries() && peek().step() <= position_.step())
    diverge("it left out an input or an output");
  position_.set_step(position_.step() + 1);
  position_.set_trail(hash64(trap_fingerprint, position_.trail()));
}

bool Tape::is_at_last_mark() {
  const bool is_last =
      next_entry_ + 1 == entries_.size() && next_batch_ == history_.batches().size();
  if (!is_last || !peek().has_mark() || peek().step() != position_.step()) return false;
  if (peek().trail() != position_.trail()) diverge("it made other system calls");
  return !divergence_;
}

bool Tape::catch_up() {
  if (is_live()) return false;
  bool has_moved = false;
  while (has_entries() && is_resume(peek()) && peek().step() == position_.step()) {
    if (take() == nullptr) return true;
    events_.on_resumed(taken_);
    has_moved = true;
  }
  if (has_entries() || divergence_) return has_moved;
  go_live();
  return true;
}

void Tape::go_live() {
  INVARIANT(next_batch_ == history_.batches().size());
  const Duration last(position_.running_ns());
  const Duration running = std::max({last, history_.ticked(), first_running_time});
  live_since_ = loop_.now() - running;
  Entry entry;
  if (position_.started()) {
    const Duration passed = loop_.wall_time() - Duration(position_.wall_ns());
    entry.set_resumed_ns(std::max(passed - (running - last), Duration{}).count());
    if (clock_ == outside::Spec::WALL) *live_since_ -= Duration(entry.resumed_ns());
  } else {
    entry.set_started(outside::emulation_version);
    entry.set_earlier_away_ns(history_.earlier_away(loop_.wall_time()).count());
  }
  *entry.mutable_cuts() = history_.cuts();
  record(entry);
  events_.on_resumed(entry);
  events_.on_live();
}

const Entry* Tape::replay(Entry::KindCase kind, std::uint64_t fingerprint) {
  if (divergence_) return nullptr;
  if (peek().kind_case() != kind || peek().step() != position_.step()) {
    diverge("it asked for another input or output");
  } else if (peek().fingerprint() != fingerprint) {
    diverge(kind == Entry::kSending ? "it made a request with other arguments"
                                    : "it wrote other bytes, or asked for others");
  }
  return take();
}

const Entry* Tape::take_event() {
  if (!is_event(peek()) || peek().step() != position_.step()) return nullptr;
  return take();
}

const Entry& Tape::record(Entry& event) {
  event.set_step(position_.step());
  event.set_trail(position_.trail());
  event.set_running_ns(running_now().count());
  event.set_wall_ns(loop_.wall_time().count());
  if (event.has_append() || !event.readings().output().empty()) {
    event.set_written_s(ceil<std::chrono::seconds>(retention_time()).count());
  } else {
    event.clear_written_s();
  }
  pass(event);
  if (!is_logged_) recorder_.break_replay();
  // Appended bytes pile up until a checkpoint, so the recorder counts them even to drop them.
  if (is_logged_ || event.has_append()) recorder_.record(event);
  return event;
}

void Tape::diverge(std::string_view how) {
  if (divergence_) return;
  divergence_ = fmt::format(
      "diverged from its log by system call {}: {}. It depends on something that cannot be "
      "recorded, such as the rdrand instruction",
      position_.step(), how);
  next_entry_ = entries_.size();
}

const Entry* Tape::take() {
  if (has_entries() && peek().trail() != position_.trail()) diverge("it made other system calls");
  if (divergence_) return nullptr;
  taken_.Swap(&entries_[next_entry_++]);
  if (!has_entries()) load_batch();
  pass(taken_);
  return &taken_;
}

void Tape::pass(const Entry& entry) {
  position_.set_running_ns(entry.running_ns());
  position_.set_wall_ns(entry.wall_ns());
  if (entry.has_cpu_ns()) position_.set_cpu_ns(entry.cpu_ns());
  if (entry.readings().cpu_ns() != 0) position_.set_cpu_ns(entry.readings().cpu_ns());
  if (entry.has_signal() && entry.fingerprint() != 0) {
    auto& signals = *position_.mutable_signals();
    if (signals.size() == signals_remembered) signals.erase(signals.begin());
    signals.Add(entry.fingerprint());
  }
  if (entry.has_started()) {
    position_.set_started(true);
    position_.set_earlier_away_ns(entry.earlier_away_ns());
  }
  if (entry.has_resumed_ns()) {
    position_.set_resumes(position_.resumes() + 1);
    position_.set_away_ns(position_.away_ns() + entry.resumed_ns());
  }
}

}  // namespace perdure::process
