#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::guest {

/// How a node and the threads of one stub wake each other: a seccomp listener. A thread rings by
/// making a system call that waits for the node's answer.
///
/// It is the only way that Linux has to wake a process on the waker's own CPU. Waking an idle CPU
/// instead costs several times as much in a virtual machine.
class Doorbell {
 public:
  struct Heard {
    enum class Kind : std::uint8_t { nothing, ring, wish_for_thread, death };

    Kind kind = Kind::nothing;
    pid_t thread = 0;
    /// For the answer.
    std::uint64_t id = 0;
  };
  /// Where an answer wakes the stub, and where its next ring wakes the node.
  enum class Cpu : std::uint8_t { any, same };

  explicit Doorbell(Fd listener) : listener_(std::move(listener)) {}
  /// Comes first. It does nothing if the listener itself would tell of that.
  Result<> watch_for_death(pid_t stub);

  /// True once `listen` has something to say.
  bool wait(Duration patience);
  /// Never blocks. A thread that was frozen and thawed rings again, answered or not.
  Heard listen();
  void answer(std::uint64_t ring, Cpu cpu);
  /// False if Linux offers no such choice.
  bool wake_on(Cpu cpu);
  /// Lets the stub start a thread. False if it has withdrawn the wish, which it will repeat.
  bool grant(std::uint64_t wish);

  /// Readable when `listen` has something to say.
  [[nodiscard]] int fd() const { return either_ ? either_.get() : listener_.get(); }

 private:
  Fd listener_;
  /// Only on an older Linux: the stub's pidfd, and an epoll of that and the listener.
  Fd process_;
  Fd either_;
  /// What `wait` has seen, and `listen` has not yet taken.
  short events_ = 0;
  Cpu cpu_ = Cpu::any;
};

}  // namespace perdure::guest
