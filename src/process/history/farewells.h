#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/id.h"
#include "base/lifetime.h"

namespace perdure::process {

/// The servers that have yet to answer the farewells of a shard's ended processes. Until one has,
/// it may hold that process's leases and messages, or be about to run a write that it abandoned.
/// So the next process of the name makes no call to it.
class Farewells {
 public:
  void begin(const std::string& name, const std::string& server, ProcessId id, bool has_abandoned) {
    names_[name][server].has_abandoned[id] = has_abandoned;
  }

  void end(const std::string& name, const std::string& server, ProcessId id) {
    const auto servers = names_.find(name);
    if (servers == names_.end() || !servers->second.contains(server)) return;
    Pending& pending = servers->second.at(server);
    pending.has_abandoned.erase(id);
    if (!pending.has_abandoned.empty()) return;
    std::vector<Task> waiting = std::move(pending.waiting);
    servers->second.erase(server);
    if (servers->second.empty()) names_.erase(servers);
    for (Task& task : waiting) task();
  }

  [[nodiscard]] bool is_pending(const std::string& name, const std::string& server) const {
    const auto servers = names_.find(name);
    return servers != names_.end() && servers->second.contains(server);
  }

  /// Those that may yet run a write of an ended process of this name.
  [[nodiscard]] std::vector<std::string> in_doubt(const std::string& name) const {
    std::vector<std::string> found;
    const auto servers = names_.find(name);
    if (servers == names_.end()) return found;
    for (const auto& [server, pending] : servers->second) {
      const auto has_abandoned = [](const auto& process) { return process.second; };
      if (std::ranges::any_of(pending.has_abandoned, has_abandoned)) found.push_back(server);
    }
    return found;
  }

  /// Runs `task` when one that is pending no longer is.
  void after(const std::string& name, const std::string& server, Task task) {
    names_.at(name).at(server).waiting.push_back(std::move(task));
  }

 private:
  struct Pending {
    std::map<ProcessId, bool> has_abandoned;
    std::vector<Task> waiting;
  };

  std::map<std::string, std::map<std::string, Pending>> names_;
};

}  // namespace perdure::process
