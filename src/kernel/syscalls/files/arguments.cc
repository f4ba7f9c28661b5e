#include "kernel/syscalls/files/arguments.h"

#include <sys/stat.h>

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
  if (folder == AT_FDCWD && !text.starts_with('/')) TRY(call.vfs().hold_working_folder(caller));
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

Result<files::Status> make_special(const Syscall& call, files::PathAt path, std::uint32_t mode) {
  Result<files::Status> made = call.vfs().make_special(call.caller(), path, mode);
  if (made || made.error().code != EPERM) return made;
  return call.unsupported(
      call.vfs().has_shared_tmp()
          ? "named pipe or socket outside the private folders. A folder of /tmp that is the "
            "host's, as after a rename, can hold one only if its mode is 0700"
          : "named pipe or socket outside the private folders",
      EPERM);
}

std::unexpected<Error> refusal_of_mode(const Syscall& call, Error error, std::uint32_t mode) {
  if (error.code != EPERM || (mode & (S_ISUID | S_ISGID)) == 0)
    return std::unexpected(std::move(error));
  return call.unsupported("set-ID bit on a mounted file", EPERM);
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
