#pragma once

#include <memory>
#include <string>

#include "kernel/objects/socket.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// ENOTSOCK if the descriptor is of anything else.
[[nodiscard]] Result<std::shared_ptr<Socket>> socket_of(const Syscall& call, int descriptor);

/// The bytes of a sockaddr. Empty if `address` is null.
[[nodiscard]] Result<std::string> read_address(const Syscall& call, Address address, int size);
/// Fills a buffer whose size the program passes by address, and tells it the full size. It does
/// nothing if `buffer` is null.
Result<> give_address(const Syscall& call, std::string_view address, Address buffer,
                      Address size_at);

/// What becomes of an attempt that has failed, given the call's MSG flags and the socket's timeout.
/// A wait that may not go on ends with EAGAIN, and any other error stands.
[[nodiscard]] Error limit_wait(const Syscall& call, Error error, int flags, Duration timeout);

}  // namespace perdure::kernel
