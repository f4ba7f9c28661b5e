#include "kernel/syscalls/sockets/arguments.h"

#include "kernel/records.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {

Result<std::shared_ptr<Socket>> socket_of(const Syscall& call, int descriptor) {
  const files::FileRef file = TRY(call.caller().file(descriptor));
  if ((file->flags() & O_PATH) != 0 && !call.has(quirk::unchecked_arguments)) return fail(EBADF);
  auto socket = std::dynamic_pointer_cast<Socket>(file);
  if (!socket) return fail(ENOTSOCK);
  return socket;
}

Result<std::string> read_address(const Syscall& call, Address address, int size) {
  if (address == 0) return std::string();
  if (size < 0 || std::cmp_greater(size, sizeof(sockaddr_storage))) return fail(EINVAL);
  return call.read_bytes(address, size);
}

Result<> give_address(const Syscall& call, std::string_view address, Address buffer,
                      Address size_at) {
  if (buffer == 0) return {};
  const int room = TRY(call.read<int>(size_at));
  if (room < 0) return fail(EINVAL);
  TRY(call.write_bytes(buffer, address.substr(0, room)));
  return call.write(size_at, static_cast<socklen_t>(address.size()));
}

Error limit_wait(const Syscall& call, Error error, int flags, Duration timeout) {
  if (error.code != files::waiting_code) return error;
  if ((flags & MSG_DONTWAIT) != 0) return {EAGAIN};
  if (timeout == 0ns) return error;
  // The first attempts may have blocked on something else, such as a path.
  std::optional<Deadline>& deadline = call.thread().progress->deadline;
  if (!deadline) deadline = {call.outside().time.read_clocks().running + timeout};
  const Wait wait(call);
  return wait.expired() ? Error{EAGAIN} : wait.block().error();
}

}  // namespace perdure::kernel
