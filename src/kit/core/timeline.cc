#include "kit/core/timeline.h"

#include <algorithm>
#include <utility>

namespace perdure::kit {

Timeline::Timeline(Backend& backend, std::uint64_t incarnation, bool audit, Instant started)
    : backend_(backend),
      incarnation_(incarnation),
      audit_(audit),
      saved_(backend.progress()),
      progress_(saved_),
      origin_(started - saved_.running) {}

void Timeline::set_time(Instant now, Duration wall_time) {
  progress_.running = now - origin_;
  wall_time_ = wall_time;
}

// No server grants a lease every microsecond, so the wall clock is ahead of every count.
void Timeline::skip_lost_tokens() {
  const auto microseconds = static_cast<std::uint64_t>(std::max(wall_time_, Duration{}) / 1us);
  progress_.last_token = std::max(progress_.last_token, microseconds);
}

void Timeline::record(std::string_view kind, const Call& call, const Outcome& outcome) {
  if (!audit_) {
    ++progress_.position;
    return;
  }
  row_.kind = kind;
  row_.process = call.holder.process;
  row_.process_name = call.process_name;
  row_.handle = call.holder.handle;
  row_.sequence = call.sequence;
  row_.object = call.object.id;
  row_.code = call.operation.code();
  row_.tag = call.operation.tag();
  row_.lease_token = call.operation.lease_token();
  set_values(row_.arguments, call.operation);
  row_.error = outcome.error();
  set_values(row_.results, outcome);
  row_.opened = outcome.has_opened() ? outcome.opened().object() : 0;
  append(row_);
}

void Timeline::note(std::string_view kind, const Holder& holder, std::uint64_t object,
                    const Outcome& values, std::uint64_t lease_token) {
  notes_.push_back({.kind = std::string(kind),
                    .process = holder.process,
                    .handle = holder.handle,
                    .object = object,
                    .lease_token = lease_token,
                    .results = values_of(values)});
}

void Timeline::flush_notes() {
  for (AuditRow& row : notes_) append(row);
  notes_.clear();
}

void Timeline::append(AuditRow& row) {
  row.position = ++progress_.position;
  row.incarnation = incarnation_;
  row.wall_time = wall_time_;
  row.running_time = progress_.running;
  if (audit_) backend_.append(row);
}

void Timeline::on_rolled_back() {
  progress_.position = saved_.position;
  discard_notes();
}

}  // namespace perdure::kit
