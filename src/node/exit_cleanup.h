#pragma once

#include <memory>
#include <optional>

#include "node/farewell.h"
#include "node/leftovers_packer.h"
#include "process/history/checkpoint_writer.h"
#include "process/life/facilities.h"

namespace perdure::node {

/// Does to a process what needs no life of its own: ends it, tells its servers so, stores its
/// leftovers, and trims or removes its streams. On a full disk it writes nothing but small records.
class ExitCleanup {
 public:
  ExitCleanup(process::Facilities& facilities, process::Uploads& uploads, MemoryRoom& memory,
              process::History& history)
      : facilities_(facilities), uploads_(uploads), memory_(memory), history_(history) {}

  /// Its last checkpoint is on its way.
  [[nodiscard]] bool is_ending() const { return writer_ != nullptr; }
  /// It was ended in a small record, so the last of its output and journals is still in batches.
  [[nodiscard]] bool is_unsealed() const {
    return history_.standing().state() >= process::Standing::ENDED && !history_.batches().empty();
  }
  /// Its private files need a replay, which has its own claim on memory.
  [[nodiscard]] bool is_packing() const { return packer_.has_value(); }
  /// It is unsealed, and will soon not be.
  [[nodiscard]] bool is_sealing() const {
    return is_unsealed() && !history_.allowance().is_blocked();
  }
  /// Fails if its journals need blobs before `remove` can keep them.
  [[nodiscard]] Result<> check_journals_are_sealed() const;

  /// What the leftovers of one that is unpacked wait for, as in "waits for memory".
  [[nodiscard]] std::string describe_packing() const;
  /// They will not be stored until something changes on this node.
  [[nodiscard]] bool is_packing_held_up() const;
  /// Fails if they cannot be had, so that it is useless to wait for them.
  [[nodiscard]] Result<> check_can_pack() const;
  /// Its servers will not be told before its leftovers are stored.
  [[nodiscard]] bool is_farewell_held() const { return farewell_ && farewell_->is_held(); }

  /// As if by SIGKILL. `parting` is from its life, if that had caught up with the log.
  void end(std::string reason, std::optional<calls::Parting> parting);
  /// The same for one that may have private files. It ends at once, but its image and log stay
  /// until those are stored. A replay finds them, unless they are `known`.
  void end_unpacked(std::string reason, std::optional<calls::Parting> parting,
                    std::optional<Leftovers> known);
  /// It has ended: tells its servers, and packs its leftovers, unless that has been done.
  void follow_end();
  /// Of one that has ended: drops its output, and with `purge` its journals too.
  void remove(bool purge, bool keeps_leftovers = false);
  /// Of one that is unpacked: drops its image, and the private files that only that has.
  void give_up_leftovers();
  /// Drops what its Retention no longer keeps. No replay may be left to do.
  void expire();
  /// Call it a few times a second while it is ending or unsealed. The end of one that an operator
  /// has killed does not wait for room.
  void tick(bool is_killed);

 private:
  void end_unsealed(std::string reason, bool keeps_image);
  [[nodiscard]] std::vector<std::string> find_reserving_folders() const;
  void start_packing();
  void on_packed(Leftovers leftovers);
  void seal(Leftovers leftovers);
  void on_sealed();
  [[nodiscard]] process::Checkpoint last_checkpoint() const;

  process::Facilities& facilities_;
  process::Uploads& uploads_;
  MemoryRoom& memory_;
  process::History& history_;
  std::unique_ptr<process::CheckpointWriter> writer_;
  std::optional<LeftoversPacker> packer_;
  /// Of one that is unsealed or unpacked.
  std::unique_ptr<process::CheckpointWriter> sealer_;
  std::optional<calls::Parting> parting_;
  std::string reason_;
  std::optional<Farewell> farewell_;
  bool has_said_farewell_ = false;
  /// The host's folders where it may have reserved names. A purged history no longer has its
  /// mounts.
  std::vector<std::string> reserving_folders_ = find_reserving_folders();
  Lifetime lifetime_;
};

}  // namespace perdure::node
