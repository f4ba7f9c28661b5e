#pragma once

namespace perdure {

/// A store through a shared mapping changes a file's times only at the first after each writeback,
/// and on some file systems never. True if any change to this file after a sync shows in them.
[[nodiscard]] bool times_show_every_change(int fd);

}  // namespace perdure
