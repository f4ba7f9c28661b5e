#pragma once

#include <memory>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "lab/record/run.h"

namespace perdure::lab {

/// Counts of processes, for the fault injector to know when to go on. The checker does not use it.
struct Progress {
  /// Have opened their handles and begun to offer calls.
  std::uint32_t started = 0;
  /// Their indexes. Another host may see one replay its start, which must count once.
  std::vector<std::uint32_t> started_ones;
  /// Have started, and their newest life is still connected and, if it was restored, has caught up
  /// and had a journal write acknowledged. One that was killed stops counting within a few ms.
  std::uint32_t running = 0;
  /// Were told to drain, and have every outcome.
  std::uint32_t drained = 0;
  /// Their indexes. One that moves afterwards is seen to drain on two hosts, and must count once.
  std::vector<std::uint32_t> drained_ones;
  /// Traced so far, repeats included.
  std::uint64_t outcomes = 0;
  /// Calls of the mix that were answered, blocking dequeues aside, and those that took over 50 ms.
  std::uint64_t timed = 0;
  std::uint64_t slow = 0;
};

/// Keeps what the processes trace, on threads of its own. It must live outside the faults: in the
/// lab's own process, with its sockets and folder on no machine's disk.
class Recorder {
 public:
  /// Listens on `sockets`, one for each of Run::machines and in that order. Each is the machine's
  /// `trace_socket`, so at most 107 bytes long, or empty for a machine on another host. Start it
  /// before any node. It holds a descriptor for each life, so the caller must allow that many.
  static Result<std::unique_ptr<Recorder>> start(const Path& run_folder,
                                                 const std::vector<Path>& sockets,
                                                 std::uint32_t processes);
  virtual ~Recorder() = default;

  [[nodiscard]] virtual Progress progress() const = 0;
  /// Something could not be kept, so the run can have no verdict. `stop` says what.
  [[nodiscard]] virtual bool has_failed() const = 0;
  /// Reads what is still queued, and completes the files. Fails if anything could not be kept.
  /// Call it after the last power cut, before the site is started again to read its journals.
  virtual Result<> stop() = 0;
};

}  // namespace perdure::lab
