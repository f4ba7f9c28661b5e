#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "io/loop.h"
#include "node/memory_room.h"

namespace perdure::node {

/// Paces the first starts of a node's processes. Resumes wait only for its MemoryRoom.
///
/// A new process's first checkpoint holds its whole heap. A fleet that started all at once would
/// queue so much for the disks that every checkpoint was late, its neighbours' too. So only as many
/// run without a checkpoint as can soon be saved, and while others wait, they are saved early.
///
/// Starts also wait while the checkpoints of running processes are late. If that goes on, the node
/// cannot carry both, and checkpoints stretch until starts get two thirds of the time.
class Admission {
 public:
  struct Applicant {
    Task start;
    /// Asks for a checkpoint. False if that is not possible yet, or would miss much of its heap and
    /// can wait.
    std::move_only_function<bool(bool is_overdue)> hurry;
    /// Asked when its turn has come. If not, those behind it may pass.
    std::move_only_function<bool()> has_memory = [] { return true; };
  };

  /// How the node is coping with its checkpoints.
  struct Load {
    Duration delay{};
    /// How many bytes it has stored in the time that one should take.
    std::size_t capacity = 0;
    /// Some have had to wait, so it could have stored no more.
    bool is_congested = false;
  };

  Admission(io::Loop& loop, std::function<Load()> load, MemoryRoom::Size memory)
      : loop_(loop), load_(std::move(load)), memory_(loop, std::move(memory)) {}

  /// Drop the Hold at the process's first checkpoint, or its end.
  Hold apply(Applicant applicant);
  /// The smaller first checkpoints turn out to be, the more processes may start at once.
  void on_first_checkpoint(std::size_t bytes);

  [[nodiscard]] MemoryRoom& memory() { return memory_; }
  [[nodiscard]] const MemoryRoom& memory() const { return memory_; }
  [[nodiscard]] std::size_t waiting() const { return waiting_.size(); }
  /// Several processes have started, and have yet to take their first checkpoints.
  [[nodiscard]] bool is_busy() const;

 private:
  struct Admitted {
    Applicant applicant;
    Instant since;
    bool is_hurried = false;
  };

  void review_after(Duration delay);
  [[nodiscard]] bool must_yield(Instant now, Duration delay);
  [[nodiscard]] std::size_t room(const Load& load) const;
  void review();
  /// Starts those that it can. True if the rest wait only for memory.
  bool admit(Instant now, const Load& load);

  io::Loop& loop_;
  std::function<Load()> load_;
  MemoryRoom memory_;
  /// How long starts have yielded, less half of the time that they have not.
  Duration yielded_{};
  bool is_yielding_ = false;
  Instant reviewed_at_;
  std::optional<Instant> started_at_;
  /// A moving average of those sizes.
  std::size_t usual_bytes_ = 4 << 20;
  std::uint64_t last_ticket_ = 0;
  std::map<std::uint64_t, Applicant> waiting_;
  std::map<std::uint64_t, Admitted> admitted_;
  Hold timer_;
};

}  // namespace perdure::node
