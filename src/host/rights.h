#pragma once

#include <sys/types.h>

#include "base/lifetime.h"
#include "base/result.h"

namespace perdure::host {

/// Who a program runs as when root starts it.
inline constexpr uid_t nobody = 65534;

/// If this process is root, the calling thread alone reaches files as this user, with this one
/// group, until the Hold ends. Otherwise nothing changes.
Result<Hold> assume_rights(uid_t uid, gid_t gid);

}  // namespace perdure::host
