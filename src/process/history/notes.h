#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "process/history/shard_log.h"

namespace perdure::process {

/// Small values that a shard's log keeps beside its processes, so that they are replicated, backed
/// up and restored as those are. The newest may not be committed yet.
class Notes {
 public:
  struct Logged {
    Note note;
    LogIndex index;
  };
  using Saved = std::map<std::string, Logged, std::less<>>;

  explicit Notes(ShardLog& log) : log_(log) {}

  /// What a HistoryReader has found.
  void load(Saved saved) { notes_ = std::move(saved); }

  /// Null if there is none.
  [[nodiscard]] const std::string* find(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> keys(std::string_view prefix) const;

  /// Each of `files` is on a quorum, and stays there for as long as the note does.
  void put(const std::string& key, std::string value, const std::vector<FileRef>& files = {});
  void erase(const std::string& key);

  /// Appends again the notes that alone would keep the log from being trimmed to `keep_from`, and
  /// gives how far it can be. Only those before `urgent_before` are copied on a shard that has had
  /// little garbage since, so that an idle one comes to rest.
  [[nodiscard]] LogIndex make_way(LogIndex keep_from, LogIndex urgent_before);

 private:
  LogIndex write(const Note& note);

  ShardLog& log_;
  Saved notes_;
  /// ShardRoom::all_garbage_bytes, when some were last copied.
  std::uint64_t garbage_at_carry_ = 0;
};

}  // namespace perdure::process
