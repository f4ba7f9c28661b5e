#pragma once

#include <memory>

#include "node/change_order.h"
#include "node/failing_reads.h"
#include "node/responder.h"
#include "node/shard.h"
#include "node/watching/image_loans.h"
#include "process/pins/code_check.h"

namespace perdure::node {

class Fleets;

/// Carries out commands on one owned shard's processes. A reply leaves only once a quorum has
/// confirmed what it shows, but for an inspection, which must answer without one.
class CommandHandler {
 public:
  CommandHandler(process::Facilities& facilities, Shard& shard);
  ~CommandHandler();

  void serve(remote::Request request, Responder responder);
  [[nodiscard]] remote::View view() const;
  [[nodiscard]] const Fleets& fleets() const { return *fleets_; }

 private:
  struct Job {
    remote::Request request;
    Responder responder;
    Instant arrived_at;
    /// Since when it waits for the servers of a process that has ended.
    std::optional<Instant> settling_since;
    /// A spawn's or an upgrade's files: those still to be stored, and what keeps the others in the
    /// store.
    std::vector<std::shared_ptr<const process::Pin>> to_store;
    std::vector<process::Uploads::Claim> stored;
    /// While one is being stored.
    Hold room_check;
    /// Of an upgrade that may be skipped, or a `run --replace` that may be a repeat.
    std::unique_ptr<process::CodeCheck> code_check;
    /// It is half done, so it goes on even if its caller has left.
    bool must_finish = false;
  };
  using JobPtr = std::unique_ptr<Job>;

  void spawn(JobPtr job);
  /// Puts the spec's uploaded files into the shard, or else asks for them.
  void gather_files(JobPtr job, const outside::Spec& spec);
  void store_files(JobPtr job);
  /// Refuses the job if the disks fill while `pin` is on its way, and stay full.
  void watch_room(Job& job, std::shared_ptr<const process::Pin> pin, Instant fitted_at);
  void create(JobPtr job);
  void end_if_lost(JobPtr job);
  void serve_fleet(JobPtr job);
  void serve_value(JobPtr job);
  void act(JobPtr job);
  /// Its process has been removed or replaced. `other` has the name, if any has.
  void answer_for_absent(JobPtr job, const Process* other);
  void command(JobPtr job, Process& process);
  void restart(JobPtr job, Process& process);
  void signal(JobPtr job, Process& process);
  /// In command_handler_upgrade.cc.
  void upgrade(JobPtr job, Process& process);
  void feed(JobPtr job, Process& process);
  void follow(JobPtr job, Process& process);
  void read(JobPtr job, Process& process);
  /// Adds the stream's bytes from `offset`, or from its start if that is later, and replies.
  void send_stream(JobPtr job, remote::Reply reply, const process::Stream* stream,
                   std::uint64_t offset);

  [[nodiscard]] Error explain_failed_read(const Job& job, const remote::Reply& reply,
                                          const Error& cause);

  /// Has the job's `code_check` compare the code that the process has loaded with the files, since
  /// no Spec shows an edit to an imported module. If the verdict is worth waiting for, this takes
  /// the job, runs it again later, and gives true.
  bool awaits_code_check(JobPtr& job, Process& process, Duration patience,
                         void (CommandHandler::*step)(JobPtr));
  /// Runs the job again later, or fails it if the process's leftovers cannot be packed.
  void await_packing(JobPtr job, Process& process, void (CommandHandler::*step)(JobPtr));
  /// Answers a kill of a process that has ended.
  void confirm_kill(JobPtr job, Process& process);
  /// Runs the job again after the process's next change.
  void retry_on_change(JobPtr job, Process& process, void (CommandHandler::*step)(JobPtr));
  /// Confirms the reply once no server can run a write that an ended process of the name has
  /// abandoned. If that takes long it fails, and says what has been `done`.
  void confirm_when_settled(JobPtr job, remote::Reply reply, std::string_view done);
  void confirm(JobPtr job, Result<remote::Reply> reply);

  process::Facilities& facilities_;
  Shard& shard_;
  Watchers farewell_watchers_{facilities_.loop};
  Watchers code_watchers_{facilities_.loop};
  ChangeOrder order_{shard_.log().ballot()};
  FailingReads failing_reads_;
  ImageLoans loans_{facilities_, shard_};
  std::unique_ptr<Fleets> fleets_;
  Lifetime lifetime_;
};

}  // namespace perdure::node
