#include "files/mounts/write_behind.h"

#include <algorithm>
#include <system_error>

#include "files/tree/services.h"

namespace perdure::files {
namespace {

/// With this many of a handle's writes in flight, the next can wait for more bytes at no loss.
constexpr int burst_writes = 8;
constexpr std::size_t joined_bytes_max = 256 << 10;

/// All of a write but its bytes, as if it began `skipped` bytes later.
std::uint64_t shape_of(const calls::Operation& write, bool moves_cursor, std::size_t skipped) {
  const std::uint64_t offset = write.numbers().empty() ? 0 : write.numbers(0) + skipped;
  return Key("write", write.code(), write.lease_token(), moves_cursor, offset).value();
}

}  // namespace

Result<> WriteBehind::wait_for_room(std::size_t size) {
  reap();
  for (const Write& write : in_flight_) size += write.size;
  if (in_flight_.size() >= writes_behind_max || size > bytes_behind_max) return blocked();
  return {};
}

Result<> WriteBehind::start(Target target, const calls::Operation& write, bool moves_cursor) {
  if (join(target.handle, write, moves_cursor)) return {};
  const std::size_t size = write.strings(0).size();
  const auto is_its_own = [&](const Write& other) { return other.target.handle == target.handle; };
  const bool may_grow =
      size < joined_bytes_max && std::ranges::count_if(in_flight_, is_its_own) >= burst_writes;
  const std::uint64_t sequel = may_grow ? shape_of(write, moves_cursor, size) : 0;
  const Result<CallId> call =
      may_grow ? outside_.call_soon(target.handle, write) : outside_.call(target.handle, write);
  if (!call && call.error().code == EAGAIN) return blocked();
  in_flight_.push_back({TRY(call), target, size, moves_cursor, sequel});
  writers_.try_emplace(target.handle);
  return {};
}

bool WriteBehind::join(HandleId handle, const calls::Operation& write, bool moves_cursor) {
  const auto last = std::find_if(in_flight_.rbegin(), in_flight_.rend(),
                                 [&](const Write& other) { return other.target.handle == handle; });
  const std::string& bytes = write.strings(0);
  if (last == in_flight_.rend() || last->sequel != shape_of(write, moves_cursor, 0) ||
      last->size + bytes.size() > joined_bytes_max || !outside_.extend(last->call, bytes)) {
    return false;
  }
  last->size += bytes.size();
  last->sequel = shape_of(write, moves_cursor, bytes.size());
  return true;
}

CallId WriteBehind::newest() const {
  return in_flight_.empty() ? CallId{} : in_flight_.back().call;
}

bool WriteBehind::are_answered_through(CallId last) const {
  return in_flight_.empty() || in_flight_.front().call > last;
}

template <typename Matches>
Result<> WriteBehind::wait_for_earlier(Memo& memo, Key mark, Matches matches) {
  reap();
  const CallId last{memo.first(mark, newest().value())};
  Result<> result;
  for (Write& write : in_flight_) {
    if (write.call > last || !matches(write)) continue;
    if (std::exchange(write.sequel, 0) != 0) outside_.hasten(write.call);
    result = blocked();
  }
  return result;
}

Result<> WriteBehind::wait_for_all(Memo& memo) {
  return wait_for_earlier(memo, Key("all writes"), [](const Write&) { return true; });
}

Result<> WriteBehind::wait_for_others(Memo& memo, Target target) {
  return wait_for_earlier(memo, Key("others' writes"), [&](const Write& write) {
    return write.target.inode == target.inode && write.target.handle != target.handle;
  });
}

Result<> WriteBehind::wait_for_own(Memo& memo, HandleId handle) {
  return wait_for_earlier(memo, Key("own writes", handle.value()),
                          [&](const Write& write) { return write.target.handle == handle; });
}

Result<> WriteBehind::take_error(HandleId handle) {
  const auto writer = writers_.find(handle);
  if (writer == writers_.end() || writer->second.error == 0) return {};
  return fail(std::exchange(writer->second.error, 0));
}

Result<std::optional<std::uint64_t>> WriteBehind::take_cursor(HandleId handle) {
  const auto writer = writers_.find(handle);
  if (writer == writers_.end()) return std::nullopt;
  reap();
  const auto moves_it = [&](const Write& write) {
    return write.moves_cursor && write.target.handle == handle;
  };
  if (std::ranges::any_of(in_flight_, moves_it)) return blocked();
  return std::exchange(writer->second.cursor, std::nullopt);
}

void WriteBehind::reap() {
  std::erase_if(in_flight_, [&](const Write& write) {
    const outside::Answer* answer = outside_.answer(write.call);
    if (answer == nullptr) return false;
    finish(write, answer->outcome);
    outside_.forget(write.call);
    return true;
  });
}

void WriteBehind::finish(const Write& write, const calls::Outcome& outcome) {
  const auto found = writers_.find(write.target.handle);
  if (found == writers_.end()) {
    report(error_in(outcome));
    return;
  }
  Writer& writer = found->second;
  if (writer.error == 0) writer.error = error_in(outcome);
  if (write.moves_cursor && outcome.error() == 0 && !outcome.numbers().empty()) {
    writer.cursor = outcome.numbers(0) + write.size;
  }
}

void WriteBehind::on_closed(HandleId handle) {
  if (const auto writer = writers_.extract(handle)) report(writer.mapped().error);
}

Result<> WriteBehind::check_none_lost() {
  for (auto& [handle, writer] : writers_) report(std::exchange(writer.error, 0));
  if (first_untold_error_ != 0) return fail(first_untold_error_);
  return {};
}

bool WriteBehind::has_untold_failure() const {
  const auto has_failed = [&](const Write& write) {
    const outside::Answer* answer = outside_.answer(write.call);
    return answer != nullptr && error_in(answer->outcome) != 0;
  };
  return first_untold_error_ != 0 || std::ranges::any_of(in_flight_, has_failed) ||
         std::ranges::any_of(writers_, [](const auto& entry) { return entry.second.error != 0; });
}

void WriteBehind::report(int error) {
  if (error == 0) return;
  if (first_untold_error_ == 0) first_untold_error_ = error;
  outside_.report(
      fmt::format("a write on a mount failed, and no fsync or close told the program: {}",
                  std::generic_category().message(error)));
}

SavedWrites WriteBehind::save() const {
  SavedWrites saved;
  saved.set_first_untold_error(first_untold_error_);
  for (const Write& write : in_flight_) {
    SavedWrites::Write& saved_write = *saved.add_in_flight();
    saved_write.set_call(write.call.value());
    saved_write.set_handle(write.target.handle.value());
    saved_write.set_inode(write.target.inode);
    saved_write.set_size(write.size);
    saved_write.set_moves_cursor(write.moves_cursor);
    saved_write.set_sequel(write.sequel);
  }
  for (const auto& [handle, writer] : writers_) {
    SavedWrites::Writer& saved_writer = *saved.add_writers();
    saved_writer.set_handle(handle.value());
    saved_writer.set_error(writer.error);
    if (writer.cursor) saved_writer.set_cursor(*writer.cursor);
  }
  return saved;
}

void WriteBehind::restore(const SavedWrites& saved) {
  first_untold_error_ = saved.first_untold_error();
  for (const SavedWrites::Write& write : saved.in_flight()) {
    in_flight_.push_back({CallId{write.call()},
                          {HandleId{write.handle()}, write.inode()},
                          write.size(),
                          write.moves_cursor(),
                          write.sequel()});
  }
  for (const SavedWrites::Writer& writer : saved.writers()) {
    writers_[HandleId{writer.handle()}] = {
        writer.error(), writer.has_cursor() ? std::optional(writer.cursor()) : std::nullopt};
  }
}

}  // namespace perdure::files
