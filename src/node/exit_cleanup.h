#pragma once

#include <memory>
#include <optional>

#include "node/farewell.h"
#include "process/history/checkpoint_writer.h"
#include "process/life/facilities.h"

namespace perdure::node {

/// Does to a process what needs no life: ends it, tells its servers so, and trims or removes its
/// streams. On a full disk it writes nothing but small records.
class ExitCleanup {
 public:
  ExitCleanup(process::Facilities& facilities, process::History& history)
      : facilities_(facilities), history_(history) {}

  /// Its last checkpoint is on its way.
  [[nodiscard]] bool is_ending() const { return writer_ != nullptr; }
  /// It was killed on a full disk, so the last of its output and journals is still in batches.
  [[nodiscard]] bool is_unsealed() const {
    return history_.standing().state() >= process::Standing::ENDED && !history_.batches().empty();
  }
  /// Fails if its journals need blobs before `remove` can keep them.
  [[nodiscard]] Result<> check_journals_are_sealed() const;

  /// As if by SIGKILL. `parting` is from its life, if that had caught up with the log.
  /// `leftovers` is an archive of its private files, or empty.
  void end(std::string reason, std::optional<calls::Parting> parting, std::string leftovers);
  /// It has ended.
  void say_farewell();
  /// Of one that has ended: drops its output, and with `purge` its journals too.
  void remove(bool purge);
  /// Drops what its Retention no longer keeps. No replay may be left to do.
  void expire();
  /// Call it a few times a second while it is ending or unsealed. The end of one that an operator
  /// has killed does not wait for room.
  void tick(bool is_killed);

 private:
  void end_unsealed();
  [[nodiscard]] process::Checkpoint ending_checkpoint() const;
  [[nodiscard]] process::Checkpoint last_checkpoint() const;

  process::Facilities& facilities_;
  process::History& history_;
  std::unique_ptr<process::CheckpointWriter> writer_;
  /// Of one that is unsealed. Nothing waits for it.
  std::unique_ptr<process::CheckpointWriter> sealer_;
  std::optional<calls::Parting> parting_;
  std::optional<Farewell> farewell_;
  Lifetime lifetime_;
};

}  // namespace perdure::node
