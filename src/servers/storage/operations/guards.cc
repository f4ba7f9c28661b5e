#include "servers/storage/operations/guards.h"

#include <fcntl.h>

#include "servers/storage/operations/promises.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE guards (
    object INTEGER, process BLOB, handles INTEGER NOT NULL, bytes INTEGER NOT NULL,
    PRIMARY KEY (object, process)) WITHOUT ROWID;
)";
constexpr Duration patience = 2s;

/// Empty if the call changes no file's bytes.
std::optional<std::string_view> changed_path(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_WRITE:
    case PERDURE_OP_APPEND:
    case PERDURE_OP_PUNCH_HOLE:
      return "";
    case PERDURE_OP_OPEN:
      if ((call.number(0) & (O_TRUNC | O_PATH)) != O_TRUNC ||
          (call.number(0) & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) {
        return std::nullopt;
      }
      [[fallthrough]];
    case PERDURE_OP_TRUNCATE:
      return call.string(0);
    default:
      return std::nullopt;
  }
}

bool is_abandoned(const kit::Call& call) {
  return is_promised(call) && call.context.has_ended(call.holder.process);
}

}  // namespace

Result<> Guards::start() {
  TRY(database_.declare("guards", format_version, schema));
  load();
  return {};
}

void Guards::load() {
  guards_.clear();
  for (const auto& [file, process, handles, end] :
       database_.rows<ObjectId, ProcessId, std::int64_t, std::int64_t>(
           "SELECT object, process, handles, bytes FROM guards")) {
    guards_[{file, process}] = {handles, end};
  }
}

void Guards::save(Key key, Guard guard) {
  if (guard.handles > 0) {
    guards_[key] = guard;
    database_.defer("REPLACE INTO guards VALUES (?, ?, ?, ?)", key.first, key.second, guard.handles,
                    guard.end);
  } else {
    guards_.erase(key);
    database_.defer("DELETE FROM guards WHERE object = ? AND process = ?", key.first, key.second);
  }
}

void Guards::add(ProcessId process, ObjectId file, std::int64_t end) {
  const Guard before = guards_[{file, process}];
  save({file, process}, {before.handles + 1, std::max(before.end, end)});
}

void Guards::close(kit::Context& context, const kit::Holder& holder, const kit::Object& object) {
  if (promises_.erase(holder) > 0 && has_waiters()) context.waker()();
  if ((object.rights & right_of_a_guard) == 0) return;
  const Key key{ObjectId{object.id}, holder.process};
  const Guard before = guards_[key];
  save(key, {before.handles - 1, before.end});
  if (has_waiters()) context.waker()();
}

void Guards::close_all(kit::Context& context, std::optional<ProcessId> process) {
  const auto is_ending = [&](ProcessId each) { return !process || each == *process; };
  std::erase_if(waiters_, [&](const auto& waiter) { return is_ending(waiter.first.process); });
  std::erase_if(promises_, [&](const auto& one) { return is_ending(one.first.process); });
  for (auto next = guards_.begin(); next != guards_.end();) {
    const Key key = next++->first;
    if (is_ending(key.second)) save(key, {});
  }
  if (has_waiters()) context.waker()();
}

Result<std::optional<Guards::Key>> Guards::find_conflict(const kit::Call& call) const {
  const auto path = guards_.empty() ? std::nullopt : changed_path(call);
  if (!path) return std::nullopt;
  const Result<File> file = find_(call, *path);
  // A fault may pass before the call looks for its file. Any other error it finds for itself.
  if (!file && is_fault(file.error())) return std::unexpected(file.error());
  if (!file) return std::nullopt;
  const std::int64_t start = call.code() == PERDURE_OP_OPEN     ? 0
                             : call.code() == PERDURE_OP_APPEND ? file->size
                                                                : call.number(0);
  for (auto next = guards_.lower_bound({file->id, {}});
       next != guards_.end() && next->first.first == file->id; ++next) {
    if (start < next->second.end) return next->first;
  }
  return std::nullopt;
}

Result<> Guards::check(const kit::Call& call) const {
  // Even with no guard in its way, since one may have stopped the write before it.
  if (is_abandoned(call)) return fail(ECANCELED);
  const std::optional<Key> guard = TRY(find_conflict(call));
  if (!guard) return {};
  return fail(ETXTBSY, "process {} maps this file; write a new one, and rename that",
              guard->second.hex());
}

void Guards::note_outcome(const kit::Call& call, kit::Outcome& outcome) {
  const auto last = promises_.find(call.holder);
  const bool is_ending = last != promises_.end() && last->second.is_last;
  const bool has_promise = call.code() == PERDURE_OP_WRITE && outcome.numbers_size() > 1;
  if (has_promise && !is_ending) {
    promises_[call.holder] = {ObjectId{call.object.id}, call.number(0) + std::ssize(call.string(0)),
                              call.context.running_time()};
    return;
  }
  if (has_promise) outcome.mutable_numbers()->RemoveLast();
  // Any other call shows that its burst is over.
  if (last == promises_.end() || is_promised(call)) return;
  promises_.erase(last);
  if (is_ending) call.context.waker()();
}

bool Guards::ends_bursts(const kit::Call& guard) {
  bool has_any = false;
  for (auto& [holder, promise] : promises_) {
    if (promise.file.value() == guard.object.id && promise.start < guard.number(0) &&
        holder.process != guard.holder.process &&
        guard.context.running_time() < promise.given_at + patience) {
      has_any = promise.is_last = true;
    }
  }
  return has_any;
}

bool Guards::must_wait(const kit::Call& call) {
  const bool is_held = call.code() == PERDURE_OP_GUARD
                           ? ends_bursts(call)
                           : find_conflict(call).value_or(std::nullopt).has_value();
  if (is_held && !is_abandoned(call)) {
    const Duration now = call.context.running_time();
    const Duration since = waiters_.try_emplace(call.holder, now).first->second;
    if (now < since + patience || (is_promised(call) && !call.context.has_run(call))) return true;
  }
  waiters_.erase(call.holder);
  return false;
}

}  // namespace perdure::servers::storage
