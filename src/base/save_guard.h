#pragma once

#include <functional>

#include "base/result.h"

namespace perdure {

/// From now on, `replace_file` gives up unless `guard` succeeds. It asks after it has made its
/// draft, which a later mount would hide, so no file is replaced behind a mount that `guard`
/// missed. Any thread may call `guard`.
void guard_saves(std::function<Result<>()> guard);

}  // namespace perdure
