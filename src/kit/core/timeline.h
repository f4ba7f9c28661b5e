#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "kit/backend.h"

namespace perdure::kit {

/// Numbers the events of a volume, keeps its clocks, and writes its audit rows.
class Timeline {
 public:
  /// Running time carries on from where it was last saved, as of `started`.
  Timeline(Backend& backend, std::uint64_t incarnation, bool audit, Instant started);

  void set_time(Instant now, Duration wall_time);
  /// That much of the time since the last `set_time` is no running time.
  void leave_out(Duration span) { origin_ += span; }
  [[nodiscard]] Duration running_time() const { return progress_.running; }
  /// As of the last `set_time`.
  [[nodiscard]] Instant now() const { return origin_ + progress_.running; }
  [[nodiscard]] Duration wall_time() const { return wall_time_; }
  /// The running time that a crash now would take back.
  [[nodiscard]] Duration unsaved_time() const { return progress_.running - saved_.running; }
  [[nodiscard]] std::uint64_t saved_position() const { return saved_.position; }

  /// These three are about Progress::logged.
  [[nodiscard]] std::uint64_t saved_logged() const { return saved_.logged; }
  [[nodiscard]] bool is_logged_unsaved() const { return progress_.logged != saved_.logged; }
  void set_logged(std::uint64_t position) { progress_.logged = position; }

  std::uint64_t next_token() { return ++progress_.last_token; }
  /// For a new volume ID: its tokens must be above any that a lost disk gave out.
  void skip_lost_tokens();

  void record(std::string_view kind, const Call& call, const Outcome& outcome);
  /// A note waits for `flush_notes`, so that it follows the row of the call that caused it.
  void note(std::string_view kind, const Holder& holder, std::uint64_t object,
            const Outcome& values, std::uint64_t lease_token = 0);
  void flush_notes();
  void discard_notes() { notes_.clear(); }

  void save() { backend_.save(progress_); }
  void on_saved() { saved_ = progress_; }
  void on_rolled_back();

 private:
  void append(AuditRow& row);

  Backend& backend_;
  std::uint64_t incarnation_;
  bool audit_;
  Progress saved_;
  Progress progress_;
  /// When running time would have been 0, had the volume never been down.
  Instant origin_;
  Duration wall_time_{};
  std::vector<AuditRow> notes_;
  /// Of the latest call. It is kept for its memory.
  AuditRow row_;
};

}  // namespace perdure::kit
