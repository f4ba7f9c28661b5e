#pragma once

#include <array>
#include <functional>

#include "process/calls/timeouts.h"
#include "process/targets/host_target.h"
#include "process/targets/input_target.h"
#include "process/targets/log_targets.h"
#include "process/targets/network_target.h"
#include "process/targets/server_target.h"
#include "process/targets/stream_target.h"

namespace perdure::process {

/// Hands each of a live process's calls to its CallTarget, and times it. Answers come back through
/// the Inbox. It is made when the replay ends, so a replay cannot send anything.
///
/// None of this is in the image: a new one has each unanswered call resumed by its target.
class Dispatcher {
 public:
  struct Events {
    /// Never inside a call to the dispatcher, other than `resume` and `feed`.
    std::function<void(Entry&&)> on_event;
    std::function<void(std::string_view how)> on_divergence;
    std::function<void()> on_fenced;
    /// As for HostTarget.
    std::function<void(Task)> checkpoint;
    std::function<void(std::string)> report;
  };

  /// What it uses of the process. Of a call it changes only what the image does not have.
  struct View {
    const History& history;
    const CallTable& table;
    const KnownServers& servers;
    const Streams& streams;
    PinnedFiles& files;
    LockKeeper& locks;
  };

  Dispatcher(Facilities& facilities, Uploads& uploads, View view, Recorder& recorder,
             Events events);

  /// As the Inbox's.
  void pause() { inbox_.pause(); }
  void resume() { inbox_.resume(); }

  // CallTarget explains these.

  void start(Call& call);
  void cancel(Call& call) { target_of(call).cancel(call); }
  void on_forgotten(Call& call) { target_of(call).on_forgotten(call); }
  void on_recorded(Call& call);
  [[nodiscard]] CallReport report_on(const Call& call) const {
    return target_of(call).report_on(call);
  }

  void start_timeout(Call& call);
  [[nodiscard]] bool is_timeout_outdated(const Call& call) const {
    return timeouts_.is_outdated(call);
  }
  /// As OutputCommit's.
  void after_commit(Task effect) { output_commit_.after_commit(std::move(effect)); }
  void on_committed(Mark mark);

  [[nodiscard]] ServerTarget& servers() { return servers_; }
  [[nodiscard]] const ServerTarget& servers() const { return servers_; }
  [[nodiscard]] const NetworkTarget& network() const { return network_; }
  [[nodiscard]] bool wants_input() const { return input_.is_waiting(); }
  void feed(std::string bytes) { input_.feed(std::move(bytes)); }
  void on_program_ended() { network_.on_program_ended(); }
  /// The server or the input that the process waits for, in words. Empty if there is none.
  [[nodiscard]] std::string waiting_for() const;
  [[nodiscard]] const CallTable& table() const { return context_.table; }

 private:
  [[nodiscard]] CallTarget& target_of(const Call& call) const { return *targets_.at(call.target); }
  void resume_calls();

  OutputCommit output_commit_;
  Inbox inbox_;
  TargetContext context_;

  ServerTarget servers_;
  HostTarget host_;
  InputTarget input_;
  SyncTarget sync_{context_};
  StreamTarget streams_;
  NetworkTarget network_{context_};
  YieldTarget yield_{context_};
  /// By their numbers.
  std::array<CallTarget*, SavedCall::Target_ARRAYSIZE> targets_ = std::to_array<CallTarget*>(
      {&servers_, &host_, &input_, &sync_, &streams_, &network_, &yield_});

  Timeouts timeouts_;
};

}  // namespace perdure::process
