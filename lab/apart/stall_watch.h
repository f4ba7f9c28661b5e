#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "lab/record/run.h"

namespace perdure::lab {

/// Notes this host's own stalls, with nothing of Perdure's in the way: a real-time thread on each
/// CPU that wakes late, a ping of the judge's kernel that is slow, and a slow synced write.
class StallWatch {
 public:
  /// `file` is overwritten. A probe that this host does not allow is named in `shortcomings`.
  StallWatch(std::vector<std::string> machines, const std::string& judge, const Path& file);

  [[nodiscard]] std::vector<StallRecord> stalls() const;
  [[nodiscard]] const std::vector<std::string>& shortcomings() const { return shortcomings_; }

 private:
  using Probe = std::move_only_function<void()>;

  /// Times `probe` again and again, with a pause between. With no probe, it times the waking.
  std::jthread& repeat(const std::string& kind, Time pause, Probe probe);
  Result<> watch_cpus();
  Result<> watch_network(const std::string& judge);
  Result<> watch_disk(const Path& file);

  const std::vector<std::string> machines_;
  std::vector<std::string> shortcomings_;
  mutable std::mutex mutex_;
  std::vector<StallRecord> stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::lab
