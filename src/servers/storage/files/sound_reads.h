#pragma once

// A start decides once and for all what became of each unanswered change, and which file each
// handle has in a copy. It goes by hundreds of lookups, statuses, listings and attributes, for most
// of which a failure is evidence too. So a fault of the disk is noted where it happens, and voids
// the whole decision.
//
// Reads of a file's bytes are left out, since a bad sector must not keep the server down. Their
// callers take the safe side.

#include <functional>

#include "base/result.h"

namespace perdure::servers::storage {

/// Runs `decide`, and gives the first fault that this thread has met meanwhile in place of its
/// result. That does not count for an enclosing call.
Result<> with_sound_reads(const std::function<Result<>()>& decide);

/// Within that: the fault so far. Call it before anything that a failed start does not undo.
Result<> check_reads();

void note_failed_read(const Error& error);

template <typename T>
Result<T> noted(Result<T> read) {
  if (!read) note_failed_read(read.error());
  return read;
}

}  // namespace perdure::servers::storage
