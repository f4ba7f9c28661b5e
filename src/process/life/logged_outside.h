#pragma once

#include <functional>

#include "outside/outside.h"
#include "process/claims/logged_messages.h"
#include "process/life/logged_host.h"
#include "process/life/logged_loans.h"
#include "process/pins/mounted_code_check.h"
#include "process/upgrade/logged_control.h"

namespace perdure::process {

/// Owns the parts of one life's Outside, saves and restores them, and passes each of the tape's
/// events to the part that it concerns. Their state is in the image, and moves on only with those
/// events and the kernel's requests, so a replay comes to the same state as the run that it
/// repeats.
class LoggedOutside {
 public:
  struct Events {
    Dispatcher::Events dispatcher;
    /// The replay has ended. It may come inside a step.
    std::function<void()> on_live;
    std::function<void(std::string)> on_report;
    std::function<Duration()> host_cpu_time;
    std::function<std::uint64_t()> resident_bytes;
    /// A program that an upgrade has started is about to record its first lasting change.
    std::function<void()> on_first_change;
    /// The host has failed it, and nothing that the program does next may count.
    std::function<void(std::string)> on_lost;
    std::function<void(Checkpoint&)> describe_sleep;
  };

  LoggedOutside(Facilities& facilities, Uploads& uploads, const History& history,
                Recorder& recorder, Events events);

  /// Before anything else: takes up a checkpoint's image, and the files that it and the log name.
  void restore(const Image& image, PinnedFiles files);
  /// Everything but the kernel's part, which is already in `image` and the draft's snapshot.
  void save(Image& image, CheckpointWriter::Draft& draft);
  void on_checkpoint_appended() { streams_.on_checkpoint_appended(); }

  /// Between steps: acts on an event from the tape.
  void apply(const Entry& event);
  /// There has been a change that a blocked kernel may be waiting for.
  [[nodiscard]] bool has_change() const { return has_changed_ || calls_.has_change(); }
  /// The same, but true only once for each.
  bool take_change() {
    const bool have_calls_changed = calls_.take_change();
    return std::exchange(has_changed_, false) || have_calls_changed;
  }

  /// What the kernel is given.
  [[nodiscard]] outside::Outside& parts() { return parts_; }

  [[nodiscard]] Tape& tape() { return tape_; }
  [[nodiscard]] const Tape& tape() const { return tape_; }
  [[nodiscard]] const LoggedHost& host() const { return host_; }
  [[nodiscard]] const LoggedClocks& clocks() const { return clocks_; }
  [[nodiscard]] LoggedCalls& calls() { return calls_; }
  [[nodiscard]] const LoggedCalls& calls() const { return calls_; }
  [[nodiscard]] LoggedStreams& streams() { return streams_; }
  [[nodiscard]] LoggedControl& control() { return control_; }
  [[nodiscard]] const LoggedControl& control() const { return control_; }
  [[nodiscard]] LoadedCode loaded_code() const { return loaded_files_.code(calls_.table()); }
  [[nodiscard]] Takes& takes() { return takes_; }
  [[nodiscard]] const Takes& takes() const { return takes_; }
  [[nodiscard]] LockKeeper& lock_keeper() { return lock_keeper_; }
  [[nodiscard]] UpgradePoint& upgrade_point() { return upgrade_point_; }
  /// Null until the life is live.
  [[nodiscard]] Dispatcher* dispatcher() const { return calls_.dispatcher(); }

  [[nodiscard]] bool is_parallel() const { return !tape_.is_logged(); }
  /// As the log has told the program so far.
  [[nodiscard]] std::uint64_t memory_bytes_max() const { return memory_bytes_max_; }
  [[nodiscard]] calls::Parting parting() const { return takes_.parting(calls_.table()); }
  /// An upgrade has been asked for or withdrawn.
  void on_upgrade_changed() { has_changed_ = has_changed_ || is_parallel(); }

 private:
  void go_live();
  /// Tells the operator of those that are no longer as the program read them.
  void check_loaded_files();

  Facilities& facilities_;
  Uploads& uploads_;
  const History& history_;
  Recorder& recorder_;
  Events events_;
  std::uint64_t memory_bytes_max_ = history_.spec().memory_bytes_max();

  bool has_changed_ = false;
  Tape tape_;
  UpgradePoint upgrade_point_;
  Takes takes_{[this](CallId dequeue) { calls_.log_claims(dequeue); }};
  LockKeeper lock_keeper_{facilities_, history_};
  LoadedFiles loaded_files_;
  std::unique_ptr<MountedCodeCheck> mounted_code_check_;
  LoggedHost host_;
  LoggedClocks clocks_;
  LoggedStreams streams_;
  LoggedCalls calls_;
  LoggedControl control_;
  LoggedMessages messages_{calls_, takes_};
  LoggedLoans loans_{tape_, clocks_, streams_, calls_, [this] { return has_change(); }};
  outside::Outside parts_{clocks_, loans_, host_, calls_, messages_, streams_, control_};
  Lifetime lifetime_;
};

}  // namespace perdure::process
