#pragma once

#include "base/file.h"
#include "net/keys.h"

namespace perdure::net {

/// A file that is made by hand is usually open to all. This takes that away, or fails. `secret` is
/// a word for what it holds.
Result<> close_to_others(const Path& file, std::string_view secret);

Result<KeySet> read_keys(const Path& file);

/// Makes the file with a fresh key, unless it exists. Safe when several callers race. It refuses a
/// file or a folder that belongs to any user but this one, root, and whoever ran sudo.
Result<> make_key_file(const Path& file);

/// Which way a rotation goes. Going back only drops a key that was added and never used.
enum class Course : std::uint8_t { forward, back };

/// Whether one who holds `held` may take `wanted` instead.
[[nodiscard]] bool may_change(const KeyIds& held, const KeyIds& wanted, Course course);

/// Makes the file say `wanted`, durably, if `may_change` allows it. Several callers may race.
///
/// It rewrites one sector in place. So the file keeps its owner, mode and links, and no key ever
/// lies in a file that is not hidden from processes.
Result<> save_keys(const Path& file, const KeySet& wanted, Course course);

}  // namespace perdure::net
