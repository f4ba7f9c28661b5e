#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"
#include "guest/host/doorbell.h"
#include "stub/abi.h"

namespace perdure::guest {

/// The node's end of one of a stub's threads: the memory that they share, and whose turn it is.
/// At first it is the stub's.
class HostThread {
 public:
  /// A file to hold that memory. It is sealed, since one cut short would fault the node.
  static Result<Fd> make_file();
  static Result<std::unique_ptr<HostThread>> map(int file);
  HostThread(const HostThread&) = delete;
  HostThread& operator=(const HostThread&) = delete;
  ~HostThread();

  /// The program can write to this, even now. Copy a value, and then check it.
  [[nodiscard]] stub::Shared& shared() const { return shared_; }

  void give_turn(Doorbell& doorbell, Doorbell::Cpu cpu);
  /// The same, for a turn in which the program runs.
  void resume(Doorbell& doorbell);
  /// Whether the stub may doze in the turns that `resume` gives it, until `rouse`.
  void allow_dozing(bool is_allowed) { may_doze_ = is_allowed; }
  /// Ends that. If the stub is dozing, it has now stopped.
  void rouse();
  [[nodiscard]] bool is_dozing() const;
  void on_ring(Doorbell& doorbell, std::uint64_t ring);
  /// From when it is given the turn until its stop is taken.
  [[nodiscard]] bool running() const { return state_ != State::waiting; }
  [[nodiscard]] bool has_stopped() const { return state_ == State::stopped; }
  /// True once for each stop.
  bool take_stop();

  /// The host's, or zero while it is unknown.
  pid_t id = 0;

 private:
  enum class State : std::uint8_t { running, stopped, waiting };

  explicit HostThread(stub::Shared& shared) : shared_(shared) {}

  void pass_turn(stub::Turn turn, Doorbell& doorbell, Doorbell::Cpu cpu);

  stub::Shared& shared_;
  State state_ = State::running;
  /// What the stub waits for: an answer to this ring, or after `rouse` a wake on its futex.
  std::optional<std::uint64_t> ring_;
  bool may_doze_ = false;
  std::optional<Instant> resumed_at_;
  /// A moving average.
  Duration usual_run_{};
};

}  // namespace perdure::guest
