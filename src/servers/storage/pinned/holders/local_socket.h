#pragma once

// Sockets on which processes of one host pass descriptors to each other. Their addresses are
// abstract, and so end with their last descriptor.

#include <sys/socket.h>

#include <span>
#include <vector>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::servers::storage {

/// SCM_MAX_FD.
inline constexpr std::size_t descriptors_max = 253;

Result<Fd> listen_at(std::string_view address);
/// With `limit_waits`.
Result<Fd> connect_to(std::string_view address, Duration patience);
/// A send or receive then fails with EAGAIN.
void limit_waits(const Fd& socket, Duration patience);

Result<ucred> peer_of(const Fd& socket);
[[nodiscard]] bool leads_to_own_user(const Fd& socket);
[[nodiscard]] bool has_hung_up(const Fd& socket);

Result<> send_bytes(const Fd& socket, std::span<std::byte> bytes, std::span<const int> descriptors);
/// ECONNRESET unless the message fills `bytes`.
Result<std::vector<Fd>> receive_bytes(const Fd& socket, std::span<std::byte> bytes);

template <typename Body>
Result<> send_parcel(const Fd& socket, Body body, std::span<const int> descriptors = {}) {
  return send_bytes(socket, std::as_writable_bytes(std::span(&body, 1)), descriptors);
}

template <typename Body>
Result<std::vector<Fd>> receive_parcel(const Fd& socket, Body& body) {
  return receive_bytes(socket, std::as_writable_bytes(std::span(&body, 1)));
}

}  // namespace perdure::servers::storage
