#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>

#include "host/change_watch.h"
#include "host/query.h"
#include "io/loop.h"

namespace perdure::process {

class Pins;
struct Pin;

/// Answers a node's queries about its host's files, and pins those that are opened.
///
/// Each start of an interpreter asks the same thousand questions about installed software. Those
/// answers are remembered for as long as host::ChangeWatch shows that nothing has changed.
class HostAnswers {
 public:
  struct Answer {
    calls::Outcome outcome;
    /// Set if there is a file to pin.
    std::optional<std::uint64_t> size;
    /// Null if that was too large.
    std::shared_ptr<const Pin> pin;
  };

  HostAnswers(io::Worker& worker, Pins& pins);
  ~HostAnswers();

  /// A remembered one, which is still right.
  [[nodiscard]] std::optional<Answer> recall(const calls::Operation& query,
                                             const host::Viewer& viewer);
  /// Looks on a worker's thread. A new file is pinned only if it has at most `bytes_max`.
  void look(const calls::Operation& query, const host::Viewer& viewer, std::uint64_t bytes_max,
            std::function<void(Answer)> done);

 private:
  struct Entry;

  [[nodiscard]] bool knows_hidden() const;
  void forget_all();

  io::Worker& worker_;
  Pins& pins_;
  std::shared_ptr<host::ChangeWatch> watch_;
  /// By viewer and query.
  std::unordered_map<std::string, std::unique_ptr<Entry>> entries_;
  std::size_t bytes_ = 0;
  /// Tells which files every viewer is kept from. Empty if that is not known.
  std::optional<host::ChangeWatch::Grounds> hidden_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
