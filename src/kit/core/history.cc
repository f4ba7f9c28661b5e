#include "kit/core/history.h"

#include <algorithm>
#include <utility>

namespace perdure::kit {

History::History(Backend& backend, std::uint64_t incarnation, bool audit, Instant started)
    : backend_(backend),
      incarnation_(incarnation),
      audit_(audit),
      saved_(backend.progress()),
      progress_(saved_),
      origin_(started - saved_.running) {}

void History::set_time(Instant now, Duration wall_time) {
  progress_.running = now - origin_;
  wall_time_ = wall_time;
}

// No server grants a lease every microsecond, so the wall clock is ahead of every count.
void History::skip_lost_tokens() {
  const auto microseconds = static_cast<std::uint64_t>(std::max(wall_time_, Duration{}) / 1us);
  progress_.last_token = std::max(progress_.last_token, microseconds);
}

void History::record(std::string_view kind, const Call& call, const Outcome& outcome) {
  if (!audit_) {
    ++progress_.position;
    return;
  }
  append({.kind = std::string(kind),
          .process = call.holder.process,
          .process_name = std::string(call.process_name),
          .handle = call.holder.handle,
          .sequence = call.sequence,
          .object = call.object.id,
          .code = call.operation.code(),
          .tag = call.operation.tag(),
          .lease_token = call.operation.lease_token(),
          .arguments = values_of(call.operation),
          .error = outcome.error(),
          .results = values_of(outcome),
          .opened = outcome.opened().object()});
}

void History::note(std::string_view kind, const Holder& holder, std::uint64_t object,
                   const Outcome& values, std::uint64_t lease_token) {
  notes_.push_back({.kind = std::string(kind),
                    .process = holder.process,
                    .handle = holder.handle,
                    .object = object,
                    .lease_token = lease_token,
                    .results = values_of(values)});
}

void History::flush_notes() {
  for (AuditRow& row : std::exchange(notes_, {})) append(std::move(row));
}

void History::append(AuditRow row) {
  row.position = ++progress_.position;
  row.incarnation = incarnation_;
  row.wall_time = wall_time_;
  row.running_time = progress_.running;
  if (audit_) backend_.append(row);
}

void History::on_rolled_back() {
  progress_.position = saved_.position;
  discard_notes();
}

}  // namespace perdure::kit
