#pragma once

#include <optional>

#include "site/site.h"

// A replicated server's data is with the nodes. Its own folder holds only these marks, which spare
// a restart the question of what the server is. One that is lost is made again.

namespace perdure::site {

enum class Mark : std::uint8_t {
  /// Its volume has been drawn, and may have been created. The name is not yet known to mean it.
  creating,
  replicated,
  /// `down` has stopped it, so `up` must tell its shard.
  stopped,
};

/// The volume that the mark is about, if the folder has it.
Result<std::optional<VolumeId>> read_mark(const Part& server, Mark mark);
/// Whether it has that mark, or that cannot be found out.
[[nodiscard]] bool may_have_mark(const Part& server, Mark mark);
Result<> set_mark(const Part& server, Mark mark, VolumeId volume);
Result<> clear_mark(const Part& server, Mark mark);

/// Whether its folder has a database, as only a pinned server's does.
Result<bool> has_own_data(const Part& server);
/// Neither its folder nor site.toml says where its data is. So it may have been replicated while
/// the site had more racks.
Result<bool> has_no_data_in_sight(const Part& part);
/// By its folder on this machine alone, and false if that cannot be read.
[[nodiscard]] bool is_marked_replicated(const Part& part);
/// Whether only the site can say what this server is.
[[nodiscard]] bool may_be_replicated(const Site& site, const Part& part);

}  // namespace perdure::site
