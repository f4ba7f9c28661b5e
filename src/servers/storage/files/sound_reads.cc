#include "servers/storage/files/sound_reads.h"

#include <utility>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// Of the innermost `with_sound_reads`, or null.
thread_local Result<>* reads = nullptr;

}  // namespace

Result<> with_sound_reads(const std::function<Result<>()>& decide) {
  Result<> own;
  Result<>* const outer = std::exchange(reads, &own);
  const Result<> decided = decide();
  reads = outer;
  return own ? decided : own;
}

Result<> check_reads() { return reads != nullptr ? *reads : Result<>(); }

void note_failed_read(const Error& error) {
  if (reads != nullptr && *reads && is_fault(error))
    *reads = fail(error.code, "cannot read the state of its files: {}", error.message);
}

}  // namespace perdure::servers::storage
