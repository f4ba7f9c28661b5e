#pragma once

#include "servers/storage/pinned/holders/lookout.h"
#include "servers/storage/pinned/holders/observation.h"

namespace perdure::servers::storage {

/// What a start knows of the last server's end, beyond what the files hold.
struct Evidence {
  /// False if the intent with this number is known never to have been tried.
  EditTest may_be_made;
  /// False if that edit has changed at most its file's time.
  EditTest may_have_written;
  /// Whether a file's time shows another program's write after its unfinished edits. Empty if the
  /// server died inside one, and may have left that time.
  std::function<std::optional<bool>(const Inode& file)> is_written_since;
  /// A power cut may have come amid its unfinished edits, and no program has changed it since.
  std::function<bool(const Inode& file)> may_be_torn;
  /// Whether anything in a folder, or its list of names, has a time in the gap.
  std::function<bool(const Inode& folder)> has_time_in_gap;
  /// The root is a copy.
  bool is_copy = false;
};

/// Whether that path holds what was seen there, or what the unfinished changes can have made of it.
[[nodiscard]] Result<bool> is_as_seen(ProcessId holder, const std::string& path,
                                      const Observation& observation, const Lookout& lookout,
                                      const Evidence& evidence);

}  // namespace perdure::servers::storage
