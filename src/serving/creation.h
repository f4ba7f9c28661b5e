#pragma once

#include "site/context.h"

namespace perdure::serving {

enum class Mode : std::uint8_t {
  /// This process is to serve from its folder.
  pinned,
  /// Nothing is left to do: the nodes run the server, or this process was told to stop.
  done,
};

/// A fresh ID, whose shard is the one that `deal_volume_shard` gives.
[[nodiscard]] VolumeId draw_volume(const site::Site& site, const site::Part& server);

/// What a listed server's part does before it opens its folder. One with no data there asks what
/// its name means. For a new name it creates a replicated volume, unless the site pins it. A
/// replicated server that was stopped is started. A pinned server whose data is missing goes on, to
/// be refused as any other empty folder is. It fails while a rebind or a conversion is unfinished.
Result<Mode> settle_mode(const site::PartContext& context);

}  // namespace perdure::serving
