#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "files/file.h"
#include "files/tracked_path.h"
#include "files/tree/mount_table.h"
#include "outside/emulation.h"
#include "outside/outside.h"
#include "outside/spec.pb.h"

namespace perdure::files {

class EarlyWrites;
class HeldSnapshots;
class KernelTree;
class LockedWork;
class NamedFile;
class PrivateSystem;
class ReadAhead;
class RecentNames;
class WalIndex;
class WriteBehind;

/// What all of one image's file systems and files share.
struct Services {
  outside::Outside& outside;
  const outside::Spec& spec;
  PathTracker paths;
  MountTable mounts;
  /// The files that are open for writing, and those that could be but are being run. They see to
  /// these themselves. Only ask whether any is of some kind, since their order is the host's.
  std::set<NamedFile*> writers;
  std::set<const NamedFile*> programs;
  /// What open folders and made-up files hold, all of which is in each checkpoint. They see to this
  /// themselves.
  std::uint64_t buffered_bytes = 0;
  /// Left by destructors, for Vfs::tidy.
  std::vector<HandleId> released_handles;
  std::vector<CallId> released_calls;
  /// As the Vfs's.
  ReleaseId last_release;
  /// By the lock domain of their mounted files. They see to this themselves.
  std::map<std::uint64_t, std::weak_ptr<WalIndex>> wal_indexes;
  PrivateSystem* private_files = nullptr;
  EarlyWrites* early_writes = nullptr;
  ReadAhead* read_ahead = nullptr;
  LockedWork* locked_work = nullptr;
  RecentNames* recent_names = nullptr;
  HeldSnapshots* snapshots = nullptr;
  /// These two are as the Vfs's.
  std::function<Result<>(Memo&)> confirm_locks;
  std::function<Result<>(Memo&)> confirm_locks_for_output;
  /// Null unless the image began under quirk::writes_behind.
  WriteBehind* write_behind = nullptr;
  /// The kernel sets these three, through the Vfs.
  KernelTree* kernel_tree = nullptr;
  outside::Emulation emulation;
  Author author;

  [[nodiscard]] bool has(outside::Quirk quirk) const { return emulation.has(quirk); }
  /// To stamp a file with. It costs a log entry, since the last reading may be hours of computing
  /// old.
  [[nodiscard]] Duration now() const;
  /// The same by a clock that runs while the process is away, whatever its own does.
  [[nodiscard]] Duration now_outside() const;
  /// The Spec's limit, or 1 GiB if it gives none.
  [[nodiscard]] std::uint64_t memory_bytes_max() const {
    return spec.memory_bytes_max() > 0 ? spec.memory_bytes_max() : 1 << 30;
  }
};

/// The outcome's error as a program sees it. A call refused for a lost lock is an I/O error.
[[nodiscard]] inline int error_in(const calls::Outcome& outcome) {
  return outcome.error() == ENOLCK ? EIO : outcome.error();
}

/// The outcome, or its error.
[[nodiscard]] inline Result<const calls::Outcome*> outcome_of(const outside::Answer& answer) {
  if (answer.outcome.error() != 0) return fail(error_in(answer.outcome));
  return &answer.outcome;
}

[[nodiscard]] inline calls::Operation make_operation(
    std::uint32_t code, std::initializer_list<std::int64_t> numbers = {},
    std::initializer_list<std::string_view> strings = {}) {
  calls::Operation operation;
  operation.set_code(code);
  for (const std::int64_t number : numbers) operation.add_numbers(number);
  for (const std::string_view text : strings) operation.add_strings()->assign(text);
  return operation;
}

}  // namespace perdure::files
