#pragma once

#include "site/site.h"

namespace perdure::site {

/// A member of etcd whose disk is old panics once its leader names an entry that it has forgotten,
/// and does so again at every start. Only its last words show this.
///
/// So from now on this process's standard error passes through a child, which ends when this
/// process does. If it sees that panic, it moves the member's `data` to `data.old` and launches the
/// member again, which then rejoins as an empty one.
Result<> watch_for_rollback(const Site& site, const Part& member);

}  // namespace perdure::site
