#include "kernel/syscalls/files/arguments.h"

#include <array>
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

Reply open_pair(const Syscall& call, files::FileRef first, files::FileRef second,
                Address numbers_at, int flags) {
  files::DescriptorTable& descriptors = call.caller().descriptors;
  const int lower = TRY(descriptors.next_free());
  const int higher = TRY(descriptors.next_free(lower + 1));
  TRY(call.write(numbers_at, std::array{lower, higher}));
  TRY(descriptors.put(lower, std::move(first), (flags & O_CLOEXEC) != 0));
  TRY(descriptors.put(higher, std::move(second), (flags & O_CLOEXEC) != 0));
  return 0;
}

}  // namespace perdure::kernel
