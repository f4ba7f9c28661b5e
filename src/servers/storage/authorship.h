#pragma once

#include "servers/storage/edits.h"

namespace perdure::servers::storage {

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
};

/// Who last wrote to a file.
enum class Author : std::uint8_t {
  server,
  /// A crash has taken the record of the server's last times, or the like.
  unknown,
  /// Most likely the mount: ext4 then finishes a cut that its journal ends in, and sets the time.
  mount,
  other,
  /// Another program, which then set an earlier time: a backup has been put back.
  restorer,
};

/// Compares the file's times with those that it had before and after each edit. Only for a lock
/// holder's does it use a clock, so neither a skew nor a step can make any other write of the
/// server's look like another program's.
Author last_author(Edits edits, const Status& status, const Progress::Found& progress,
                   const Circumstances& circumstances);

/// Whether the cache that took the edits seems to have been written out: the unsynced mark that
/// followed them has survived on the same disk. This is no proof.
bool seems_flushed(Edits edits, const Status& status, const Progress::Found& progress);

}  // namespace perdure::servers::storage
