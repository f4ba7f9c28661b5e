#include "kernel/syscalls/files/arguments.h"

#include <climits>

namespace perdure::kernel {

Result<PathArgument> read_path(Syscall& call, int folder, Address address, int flags) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)) != 0) return fail(EINVAL);
  const files::Caller caller = call.caller();
  const files::Key key("path argument", address);
  if (caller.memo.note(key) == nullptr) {
    caller.memo.set_note(key, TRY(call.read_string(address, PATH_MAX)));
  }

  const std::string& text = *caller.memo.note(key);
  if (!text.empty() || (flags & AT_EMPTY_PATH) == 0) {
    return PathArgument{text, folder, (flags & AT_SYMLINK_NOFOLLOW) == 0};
  }
  if (folder == AT_FDCWD) return PathArgument{"."};
  files::FileRef file = TRY(caller.file(folder));
  return PathArgument{.text = fmt::format("/proc/self/fd/{}", folder), .file = std::move(file)};
}

Result<files::FileRef> opened_file(Syscall& call, int descriptor) {
  files::FileRef file = TRY(call.caller().file(descriptor));
  if ((file->flags() & O_PATH) != 0) return fail(EBADF);
  return file;
}

}  // namespace perdure::kernel
