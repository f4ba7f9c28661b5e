#include "files/write_behind/write_behind.h"

#include <algorithm>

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

Result<> WriteBehind::wait_for_room(std::uint64_t device, std::size_t size) {
  reap();
  std::size_t count = 0;
  for (const Write& write : in_flight_) {
    if (write.author.process != 0 && write.target.file.device != device) continue;
    ++count;
    size += write.size;
  }
  if (count >= writes_behind_max || size > bytes_behind_max) return blocked();
  return {};
}

Result<> WriteBehind::start(Target target, const calls::Operation& write, bool moves_cursor) {
  lost_.on_written(target.file);
  // This must not overtake what is held back. A server runs an image's calls in their order.
  for (Write& other : in_flight_) {
    if (author_.process != 0 && other.target.handle != target.handle &&
        other.target.file.device == target.file.device) {
      hasten(other);
    }
  }
  if (join(target.handle, write, moves_cursor)) return {};
  const std::size_t size = write.strings(0).size();
  const auto is_its_own = [&](const Write& other) { return other.target.handle == target.handle; };
  const bool may_grow =
      size < joined_bytes_max && std::ranges::count_if(in_flight_, is_its_own) >= burst_writes;
  const std::uint64_t sequel = may_grow ? shape_of(write, moves_cursor, size) : 0;
  const Result<CallId> call = may_grow ? outside_.calls.call_soon(target.handle, write)
                                       : outside_.calls.call(target.handle, write);
  if (!call && call.error().code == EAGAIN) return blocked();
  in_flight_.push_back(
      {TRY(call), target, size, moves_cursor, sequel, author_, author_.process != 0});
  writers_.try_emplace(target.handle);
  return {};
}

bool WriteBehind::join(HandleId handle, const calls::Operation& write, bool moves_cursor) {
  const auto last = std::find_if(in_flight_.rbegin(), in_flight_.rend(),
                                 [&](const Write& other) { return other.target.handle == handle; });
  const std::string& bytes = write.strings(0);
  if (last == in_flight_.rend() || last->sequel != shape_of(write, moves_cursor, 0) ||
      last->author != author_ || last->size + bytes.size() > joined_bytes_max ||
      !outside_.calls.extend(last->call, bytes)) {
    return false;
  }
  last->size += bytes.size();
  last->sequel = shape_of(write, moves_cursor, bytes.size());
  return true;
}

void WriteBehind::hasten(Write& write) {
  if (std::exchange(write.sequel, 0) != 0) outside_.calls.hasten(write.call);
}

void WriteBehind::hasten_all() {
  for (Write& write : in_flight_) hasten(write);
}

void WriteBehind::forget_failures() {
  lost_.clear();
  for (auto& [handle, writer] : writers_) writer.error = 0;
}

CallId WriteBehind::newest() const {
  return in_flight_.empty() ? CallId{} : in_flight_.back().call;
}

void WriteBehind::on_heard(int process) {
  for (Write& write : in_flight_) write.is_unheard &= write.author.process != process;
}

bool WriteBehind::are_answered_through(CallId last, std::uint64_t device) const {
  return std::ranges::all_of(in_flight_, [&](const Write& write) {
    return write.call > last || (write.is_unheard && write.target.file.device != device);
  });
}

template <typename Matches>
Result<> WriteBehind::wait_for_earlier(Memo& memo, Key mark, Matches matches) {
  reap();
  const CallId last{memo.first(mark, newest().value())};
  Result<> result;
  for (Write& write : in_flight_) {
    if (write.call > last || !matches(write)) continue;
    hasten(write);
    result = blocked();
  }
  return result;
}

Result<> WriteBehind::wait_for_all(Memo& memo) {
  return wait_for_earlier(memo, Key("all writes"), [](const Write&) { return true; });
}

bool WriteBehind::precedes(const Write& write, std::uint64_t device) const {
  return !write.is_unheard || write.target.file.device == device ||
         write.author.process == author_.process;
}

Result<> WriteBehind::allow_overwriting(Memo& memo, MountedInode file) {
  TRY(wait_for_earlier(memo, Key("writes to other files"), [&](const Write& write) {
    return write.target.file != file && precedes(write, file.device);
  }));
  return lost_.allow_destroying(file, author_);
}

Result<> WriteBehind::wait_for_preceding(Memo& memo, std::uint64_t device) {
  // What others hear of meanwhile cannot matter to a call that may have been made.
  const Key passed("preceding writes", device);
  if (author_.process != 0 && memo.note(passed) != nullptr) return {};
  TRY(wait_for_earlier(memo, Key("all writes"),
                       [&](const Write& write) { return precedes(write, device); }));
  if (author_.process != 0) memo.set_note(passed, {});
  return {};
}

Result<> WriteBehind::wait_for_unheard(Memo& memo) {
  return wait_for_earlier(memo, Key("unheard writes"), [&](const Write& write) {
    return write.is_unheard && write.author.process == author_.process;
  });
}

Result<> WriteBehind::wait_for_others(Memo& memo, Target target) {
  // Release 0.1.0 did not tell servers apart.
  const auto is_same = [&](const Write& write) {
    return write.author.process == 0 ? write.target.file.inode == target.file.inode
                                     : write.target.file == target.file;
  };
  return wait_for_earlier(memo, Key("others' writes"), [&](const Write& write) {
    return is_same(write) && write.target.handle != target.handle;
  });
}

Result<> WriteBehind::wait_for_own(Memo& memo, HandleId handle) {
  return wait_for_earlier(memo, Key("own writes", handle.value()),
                          [&](const Write& write) { return write.target.handle == handle; });
}

Result<> WriteBehind::wait_for_authored(Memo& memo, HandleId handle) {
  return wait_for_earlier(memo, Key("authored writes"), [&](const Write& write) {
    return write.target.handle == handle && write.author.process == author_.process;
  });
}

bool WriteBehind::has_writes_by(int process) const {
  return std::ranges::any_of(in_flight_,
                             [&](const Write& write) { return write.author.process == process; });
}

bool WriteBehind::is_alone(Target target, std::size_t size) const {
  const auto is_own = [&](const Write& write) {
    return write.target.file == target.file && write.author == author_;
  };
  return lost_.check(target.file) && std::ranges::count_if(in_flight_, is_own) == 1 &&
         std::ranges::find_if(in_flight_, is_own)->size == size;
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
    const outside::Answer* answer = outside_.calls.answer(write.call);
    if (answer == nullptr) return false;
    finish(write, answer->outcome);
    outside_.calls.forget(write.call);
    return true;
  });
}

void WriteBehind::finish(const Write& write, const calls::Outcome& outcome) {
  const auto found = writers_.find(write.target.handle);
  const bool is_open = found != writers_.end();
  const int error = error_in(outcome);
  const bool has_author = write.author.process != 0;
  if (error != 0 && has_author) {
    lost_.add(write.target.file, is_open ? write.target.handle : HandleId{}, write.author, error);
  }
  if (!is_open) return lost_.report(has_author ? 0 : error);
  Writer& writer = found->second;
  if (writer.error == 0) {
    writer.error = error;
    writer.is_among_losses = error != 0 && has_author;
  }
  if (write.moves_cursor && outcome.error() == 0 && !outcome.numbers().empty()) {
    writer.cursor = outcome.numbers(0) + write.size;
  }
}

void WriteBehind::on_closed(HandleId handle) {
  if (const auto writer = writers_.extract(handle)) lost_.report(writer.mapped().untold_error());
  lost_.on_closed(handle);
}

void WriteBehind::on_thread_ended(int thread) {
  for (Write& write : in_flight_) {
    if (write.author.thread == thread) write.author.thread = 0;
  }
  lost_.on_thread_ended(thread);
}

void WriteBehind::on_exec(int process) {
  for (Write& write : in_flight_) {
    if (write.author.process == process) write.author.thread = Author::replaced;
  }
  lost_.on_exec(process);
}

Result<> WriteBehind::check_none_lost() {
  for (auto& [handle, writer] : writers_) {
    lost_.report(writer.untold_error());
    writer.error = 0;
  }
  return lost_.check_all_told();
}

bool WriteBehind::has_untold_failure() const {
  const auto has_failed = [&](const Write& write) {
    const outside::Answer* answer = outside_.calls.answer(write.call);
    return answer != nullptr && error_in(answer->outcome) != 0;
  };
  return lost_.has_untold() || std::ranges::any_of(in_flight_, has_failed) ||
         std::ranges::any_of(writers_,
                             [](const auto& entry) { return entry.second.untold_error() != 0; });
}

SavedWrites WriteBehind::save() const {
  SavedWrites saved;
  lost_.save(saved);
  for (const Write& write : in_flight_) {
    SavedWrites::Write& saved_write = *saved.add_in_flight();
    saved_write.set_call(write.call.value());
    saved_write.set_handle(write.target.handle.value());
    saved_write.set_inode(write.target.file.inode);
    saved_write.set_device(write.target.file.device);
    saved_write.set_process(write.author.process);
    saved_write.set_thread(write.author.thread);
    saved_write.set_is_unheard(write.is_unheard);
    saved_write.set_size(write.size);
    saved_write.set_moves_cursor(write.moves_cursor);
    saved_write.set_sequel(write.sequel);
  }
  for (const auto& [handle, writer] : writers_) {
    SavedWrites::Writer& saved_writer = *saved.add_writers();
    saved_writer.set_handle(handle.value());
    saved_writer.set_error(writer.error);
    saved_writer.set_is_among_losses(writer.is_among_losses);
    if (writer.cursor) saved_writer.set_cursor(*writer.cursor);
  }
  return saved;
}

void WriteBehind::restore(const SavedWrites& saved) {
  lost_.restore(saved);
  for (const SavedWrites::Write& write : saved.in_flight()) {
    in_flight_.push_back({CallId{write.call()},
                          {HandleId{write.handle()}, {write.device(), write.inode()}},
                          write.size(),
                          write.moves_cursor(),
                          write.sequel(),
                          {write.process(), write.thread()},
                          write.is_unheard()});
  }
  for (const SavedWrites::Writer& writer : saved.writers()) {
    writers_[HandleId{writer.handle()}] = {
        writer.error(), writer.has_cursor() ? std::optional(writer.cursor()) : std::nullopt,
        writer.is_among_losses()};
  }
}

}  // namespace perdure::files
