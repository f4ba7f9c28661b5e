#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "lab/record/recorder.h"
#include "lab/workload/trace.h"

namespace perdure::lab {

/// Follows the trace as it arrives, just enough to count a Progress. Safe for many threads.
class LiveView {
 public:
  /// What the view remembers of one connection. Its reader keeps it.
  struct Life {
    Time opened = 0;
    std::optional<std::uint32_t> process;
    bool resumed = false;
    bool running = false;
    /// Its node runs it ahead of an election, beside the life that counts.
    bool is_rehearsal = false;
    /// When each unanswered call that is to be timed was due.
    std::unordered_map<std::uint32_t, std::int64_t> due_ns;
  };

  explicit LiveView(std::uint32_t processes) : processes_(processes) {}

  void on_message(Life& life, std::string_view message);
  void on_closed(const Life& life);
  [[nodiscard]] Progress progress() const;

 private:
  struct Process {
    Time newest_life = 0;
    bool started = false;
    bool running = false;
    bool drained = false;
  };

  /// Lets the life speak for its process, unless a newer one does.
  bool follow(const Life& life);
  void time_calls(Life& life, const trace::Step& step);

  mutable std::mutex mutex_;
  std::vector<Process> processes_;
  std::uint64_t outcomes_ = 0;
  std::uint64_t timed_ = 0;
  std::uint64_t slow_ = 0;
};

}  // namespace perdure::lab
