#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "node/memory_room.h"
#include "node/restarts.h"
#include "process/life/life.h"

namespace perdure::node {

/// A process's private files at its end.
struct Leftovers {
  /// Empty if there are none, or if its streams already have them.
  std::string archive;
  /// For the reason of its end.
  std::string description;
};

/// Gets the private files of a process that was ended before it had packed them. It restores the
/// checkpoint that the history has kept, and replays the log in a life that cannot act. That waits
/// for memory as a resume does, and has no deadline. It appends nothing, so another owner can do
/// it all again.
class LeftoversPacker {
 public:
  /// `done` must not destroy it.
  LeftoversPacker(process::Facilities& facilities, process::Uploads& uploads, MemoryRoom& memory,
                  const process::History& ended, std::function<void(Leftovers)> done);

  /// Why the checkpoint cannot be restored, once many tries have failed. It goes on trying only if
  /// the image cannot be read.
  [[nodiscard]] const std::optional<std::string>& failure() const { return failure_; }
  [[nodiscard]] bool waits_for_memory() const { return memory_.refused_since().has_value(); }

 private:
  void step();
  void begin_life();
  void on_life_ended(process::Life::End end, std::string reason);
  void pack();
  void finish(std::string description);

  process::Facilities& facilities_;
  process::Uploads& uploads_;
  const process::History& ended_;
  std::function<void(Leftovers)> done_;
  /// As it was when the process was ended. Nothing is appended to it.
  std::unique_ptr<process::History> history_;
  /// Covers the life, and then the archive until that is stored.
  MemoryRoom::Claim memory_;
  std::unique_ptr<process::Life> life_;
  Restarts restarts_;
  std::string archive_;
  /// Why the replay could not reach the end of the log, if it could not.
  std::string shortfall_;
  bool has_diverged_ = false;
  std::optional<std::string> failure_;
  io::Timer next_step_{facilities_.loop, [this] { step(); }};
};

}  // namespace perdure::node
