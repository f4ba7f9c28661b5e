#pragma once

#include "base/time.h"
#include "legacy/servers/edits.h"

namespace perdure::servers::storage {

/// Longer than a commit usually takes, and shorter than a reboot.
inline constexpr std::int64_t commit_ns = Duration(2s).count();

/// What a start knows of a file, besides its edits and its status.
struct Circumstances {
  /// A caller has it open.
  bool is_held = false;
  /// A caller had a lock on it.
  bool is_locked = false;
  /// It is a copy that this start has found, so its times say nothing.
  bool is_copy = false;
  /// A change of names since its last edit accounts for a new time of change.
  bool is_renamed = false;
  /// It still has the cache that took the edits.
  bool keeps_cache = false;
  /// The edits may be from a backup, and so older than what the server last wrote to it.
  bool may_be_old = false;
  /// As in `Traces`.
  std::int64_t due_ns = 0;
  std::optional<std::int64_t> interrupted_ns;
};

/// Who last wrote to a file.
enum class Author : std::uint8_t {
  server,
  /// A crash has taken the record of the server's last times, or the like.
  unknown,
  /// Most likely a change of the server's in which the disk's journal ends. If that is a cut, ext4
  /// finishes it at the next mount, and sets the time.
  interrupted,
  other,
  /// Another program, which then set an earlier time: a backup has been put back.
  restorer,
};

/// Whether the file is on the file system of the server's marks.
bool is_on_own_disk(const Status& status, const Progress::Found& progress);

/// Compares the file's times with those that it had before and after each edit. Only for a lock
/// holder's does it use a clock, so neither a skew nor a step can make any other write of the
/// server's look like another program's.
Author last_author(Edits edits, const Status& status, const Progress::Found& progress,
                   const Circumstances& circumstances);

/// Whether the cache that took the edits seems to have been written out: the unsynced mark that
/// followed them has survived on the same disk. This is no proof.
bool seems_flushed(Edits edits, const Status& status, const Progress::Found& progress);

}  // namespace perdure::servers::storage
