#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "lab/record/recorder.h"

namespace perdure::lab {

/// Follows the trace as it arrives, just enough to count a Progress. Safe for many threads.
class LiveView {
 public:
  /// What the view remembers of one connection. Its reader keeps it.
  struct Life {
    Time opened = 0;
    std::optional<std::uint32_t> process;
    bool resumed = false;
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

  mutable std::mutex mutex_;
  std::vector<Process> processes_;
  std::uint64_t outcomes_ = 0;
};

}  // namespace perdure::lab
