// A caller may tell its program that a write has succeeded before it has the answer, if the server
// has promised not to refuse those bytes. The disk may be anybody's, so no room can be set aside.
// Instead a promise is given only while room is ample, and a promised write waits if it finds none.
#pragma once

#include "kit/service.h"

namespace perdure::servers::storage {

/// After the bytes of the write that asks.
inline constexpr std::int64_t promised_bytes = 4 << 20;

/// `file` is any descriptor on the disk that would take the bytes.
[[nodiscard]] bool may_promise(int file);
[[nodiscard]] inline bool is_promised(const kit::Call& call) {
  return call.code() == PERDURE_OP_WRITE && call.number(1) == PERDURE_WRITE_IS_PROMISED;
}
/// If not, a promised write waits.
[[nodiscard]] bool can_keep_promises(int file);

}  // namespace perdure::servers::storage
