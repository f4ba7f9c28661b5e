#pragma once

#include "site/context.h"

namespace perdure::site {

/// A folder with an empty file for each key that a part on this machine has run under.
[[nodiscard]] inline Path used_keys_of(const Site& site) { return Path(site.key_file) += "-ids"; }

/// Deletes a node's or a names replica's saved table if it is another site's, since a table that is
/// merged once spreads for good. Call it before the part serves its table.
///
/// The file `last-key` names the key that the folder last ran under, and where. Only if it is
/// missing, names another place, or a key that this machine has never held, is the control store
/// asked, and a table that shares no volume with its bindings goes. If it is away or has none,
/// the tables of most nodes stand in. The Hold keeps that file current through a rotation.
Result<Hold> guard_names(const Context& context, const Part& part);

}  // namespace perdure::site
