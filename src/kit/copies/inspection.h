#pragma once

#include <atomic>
#include <memory>
#include <stop_token>
#include <vector>

#include "kit/copies/folder.h"

namespace perdure::kit::copies {

/// Reads all of a copy while it goes on changing. It takes a digest of the rows as they were at its
/// start, and checks the pages and the objects. Damage marks the folder as unsound.
///
/// The rows have the objects' checksums, so copies with one digest have the same objects too.
class Inspection {
 public:
  /// Just after a flush.
  static Result<std::shared_ptr<Inspection>> start(const Folder& folder);
  explicit Inspection(Folder folder) : folder_(std::move(folder)) {}

  /// Once, on any thread.
  void run(std::function<bool()> is_unwanted);
  [[nodiscard]] bool has_run() const { return has_run_; }
  /// Then, just after a flush of `database`, when the objects' files are not ahead of it.
  Result<Digest> conclude(sqlite::Database& database);
  /// If those are why it has failed.
  [[nodiscard]] std::vector<Flaw>& flaws() { return flaws_; }

 private:
  struct Span {
    std::uint64_t object = 0;
    std::uint64_t number = 0;
  };

  void hash_rows();
  void find_suspects();

  Folder folder_;
  Hold lock_;
  std::unique_ptr<sqlite::Database> snapshot_;
  Digest digest_;
  /// They fail the snapshot's checksums, but may only have been written since, or be in the
  /// backlog.
  std::vector<Span> suspects_;
  std::vector<Flaw> flaws_;
  Result<> result_;
  std::atomic<bool> has_run_ = false;
};

/// The Inspection that a copy has under way, if any.
class Inspector {
 public:
  explicit Inspector(Folder folder) : folder_(std::move(folder)) {}
  Inspector(const Inspector&) = delete;
  Inspector& operator=(const Inspector&) = delete;
  ~Inspector() { interrupt(); }

  /// Just after a flush. It replaces any other.
  Result<> start(bool saves_digest);
  void cancel();
  /// Only ends its run, and is safe beside any other call.
  void interrupt() { stop_.request_stop(); }
  [[nodiscard]] bool is_busy() const { return inspection_ != nullptr; }
  [[nodiscard]] Copy::Job take_job() { return std::exchange(job_, nullptr); }
  /// As Inspection::conclude, if it has run. Returns whether one has passed.
  Result<bool> conclude(sqlite::Database& database);
  [[nodiscard]] std::vector<Flaw> take_flaws() { return std::exchange(flaws_, {}); }

 private:
  Folder folder_;
  std::shared_ptr<Inspection> inspection_;
  /// For good, and for the present one.
  std::stop_source stop_;
  std::stop_source cancel_;
  Copy::Job job_;
  std::vector<Flaw> flaws_;
  bool saves_digest_ = false;
};

}  // namespace perdure::kit::copies
