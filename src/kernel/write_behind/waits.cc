#include "kernel/write_behind/waits.h"

#include <unistd.h>

#include <algorithm>

#include "files/write_behind/write_behind_file.h"
#include "kernel/objects/handle.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel::write_behind {
namespace {

using files::File;
using files::FileRef;
using files::Memo;
using files::Offset;
using files::WriteBehindFile;

/// Under this a thread's memo holds a file in the tree, while it has written only some pieces.
const files::Key half_written("half written");

/// Null unless the file is on a mount, and some of this call's writes there may have to wait.
WriteBehindFile* awaitable(const Syscall& call, File& file) {
  if (!call.has(quirk::writes_behind) || call.has(quirk::authorless_writes)) return nullptr;
  return dynamic_cast<WriteBehindFile*>(&file);
}

/// Whether this write's own result is all that its program will look at.
bool has_no_later_check(int descriptor, const WriteBehindFile& file, std::size_t size) {
  // A shell's own commands write here, and it checks no close. A full buffer is a part of more.
  const bool is_standard = descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
  // Nor does SQLite, and it may commit with no sync.
  return (is_standard && size % 4096 != 0) || file.is_sqlites();
}

/// Its next call to another server may announce what it has written. That call must not wait for
/// this file's server, so the write does.
bool may_announce(const Syscall& call) { return !call.vfs().spec().grants().empty(); }

/// A process that has no handle open learns of a failure later, as any other writer does.
Result<> await_before_announcing(const Syscall& call, WriteBehindFile& file, std::size_t size,
                                 Offset at) {
  const bool has_handle =
      std::ranges::any_of(call.process().descriptors.entries(), [](const auto& entry) {
        return dynamic_cast<const Handle*>(entry.second.file.get()) != nullptr;
      });
  Memo& memo = call.thread().memo;
  return has_handle ? file.await_write(memo, size, at) : file.flush(memo, files::Closing::unasked);
}

/// It began before its image was converted, and has yet to return.
bool is_converted(const Syscall& call) { return call.thread().progress->emulation.has_value(); }

}  // namespace

Result<> await_other_writers(const Syscall& call, const File& file) {
  if (call.vfs().write_behind() == nullptr) return {};
  if (!file.seekable() || call.thread().memo.held(half_written)) return {};
  // It began while the other was stopped, and that now waits for its ticket.
  if (!call.has(quirk::writes_behind) && call.thread().memo.progress() > 0) return {};
  const std::uint64_t domain = file.lock_domain();
  for (const auto& [id, thread] : call.system().threads()) {
    // One that has been stopped might never go on.
    if (thread.memo.progress() == 0 || thread.process.stopped) continue;
    const FileRef other = thread.memo.held(half_written);
    if (other && (other.get() == &file || (domain != 0 && other->lock_domain() == domain))) {
      return files::blocked();
    }
  }
  return {};
}

void on_half_written(const Syscall& call, const FileRef& file) {
  if (call.has(quirk::writes_behind) && !call.has(quirk::unpaced_transfers) && file->seekable()) {
    call.thread().memo.hold(half_written, file);
  }
}

Result<> after_writing(const Syscall& call, int descriptor, File& file, Offset at) {
  if (!call.has(quirk::writes_behind)) return {};
  Memo& memo = call.thread().memo;
  memo.drop(half_written);
  WriteBehindFile* mounted = awaitable(call, file);
  if (mounted == nullptr) return {};
  if (has_no_later_check(descriptor, *mounted, memo.progress())) {
    return mounted->await_write(memo, memo.progress(), at);
  }
  if (may_announce(call)) TRY(await_before_announcing(call, *mounted, memo.progress(), at));
  return is_converted(call) ? mounted->await_authored(memo) : Result<>{};
}

Reply copy_in_order(const Syscall& call, File& target, const std::function<Reply()>& copy) {
  WriteBehindFile* mounted = awaitable(call, target);
  if (mounted == nullptr || !(may_announce(call) || is_converted(call))) return copy();
  Memo& memo = call.thread().memo;
  const files::Key key("copied");
  const std::uint64_t copied = memo.first(key, memo.note(key) != nullptr ? 0 : TRY(copy()));
  // The source has moved on, so a failed write is not withdrawn, and spoils the file.
  TRY(is_converted(call) ? mounted->await_authored(memo)
                         : await_before_announcing(call, *mounted, 0, std::nullopt));
  return copied;
}

}  // namespace perdure::kernel::write_behind
