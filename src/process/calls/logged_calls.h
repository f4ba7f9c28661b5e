#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "outside/calls.h"
#include "outside/emulation.h"
#include "outside/grants.h"
#include "process/calls/dispatcher.h"
#include "process/claims/takes.h"
#include "process/log/tape.h"
#include "process/pins/loaded_files.h"
#include "process/upgrade/upgrade_point.h"

namespace perdure::process {

/// A process's calls, as its program sees them. It enters each in the table, puts those with an
/// effect on the tape, and applies the tape's answers and timeouts. It does the same in a replay
/// and in a live run, but only a live run has a Dispatcher to carry them out.
class LoggedCalls final : public outside::Calls {
 public:
  LoggedCalls(const History& history, Tape& tape, Takes& takes, UpgradePoint& upgrade_point,
              LoadedFiles& loaded_files)
      : history_(history),
        tape_(tape),
        takes_(takes),
        upgrade_point_(upgrade_point),
        loaded_files_(loaded_files) {}

  void restore(const Image& image);
  void save(Image& image, Checkpoint& checkpoint);
  /// Just before `go_live`: leaves each long wait only the rest of its allowance.
  void deduct_time_waited();
  /// Whether there is such a wait, for which the log must follow the running time.
  [[nodiscard]] bool has_long_wait() const;
  void go_live(std::unique_ptr<Dispatcher> dispatcher);

  /// Null until the life is live.
  [[nodiscard]] Dispatcher* dispatcher() const { return dispatcher_.get(); }
  [[nodiscard]] const CallTable& table() const { return *table_; }
  [[nodiscard]] const KnownServers& servers() const { return servers_; }

  Result<CallId> attach(std::string_view server, std::string_view folder) override;
  Result<CallId> call(HandleId handle, const calls::Operation& operation) override;
  Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) override;
  bool extend(CallId id, std::string_view bytes) override;
  void hasten(CallId id) override;
  Result<CallId> ask_host(calls::Operation operation) override;
  Result<CallId> ask_network(calls::Operation operation) override;
  Result<CallId> read_input() override;
  Result<CallId> sync_streams() override;
  Result<CallId> yield() override;
  Result<CallId> read_stream(std::string_view stream, std::uint64_t offset,
                             std::size_t size) override;

  [[nodiscard]] const outside::Answer* answer(CallId id) const override;
  [[nodiscard]] bool awaits_answer() const override;
  [[nodiscard]] std::uint64_t outside_uses() const override { return outside_uses_; }
  void set_timeout(CallId id, Duration allowance) override;
  [[nodiscard]] bool timed_out(CallId id) const override;
  bool withdraw_timeout(CallId id) override;
  [[nodiscard]] std::span<const CallId> take_news() override;

  void cancel(CallId id) override;
  void forget(CallId id) override;
  void abandon(CallId id) override;
  Result<CallId> give_back(CallId id) override;
  [[nodiscard]] bool has_room_to_abandon() const override;
  [[nodiscard]] std::vector<CallId> stray_writes() const override;
  void close(HandleId handle) override;

  /// Another to the same object, of which the program knows nothing.
  [[nodiscard]] HandleId copy_handle(HandleId handle) { return table_->add_handle_like(handle); }
  /// As outside::LoanTerms::next_call.
  [[nodiscard]] std::optional<CallId> foreseen_call() const;

  /// For a program that has ended: withdraws its calls that could wait for ever.
  void cancel_waits();
  /// No later call to its server overtakes this close.
  void close_first(HandleId handle);

  /// `id` is the dequeue that has changed them.
  void log_claims(CallId id);

  /// Acts on an answer or a timeout.
  void apply(const Entry& event);

  /// A call has been answered or has timed out.
  [[nodiscard]] bool has_change() const { return has_changed_; }
  bool take_change() { return std::exchange(has_changed_, false); }

  [[nodiscard]] bool awaits_host() const;
  /// It has writes that it would be wrong to end without.
  [[nodiscard]] bool has_writes_outstanding() const;

 private:
  struct Closed {
    KnownServer* server;
    HandleId handle;
    std::uint64_t sequence;
  };

  void save_closes(Image& image) const;
  [[nodiscard]] Result<> check_room(Target target, const KnownServer* server,
                                    std::size_t bytes) const;
  [[nodiscard]] const outside::Grants& grants();
  /// A call that needs no handle.
  Result<CallId> start(Target target, std::string_view server, const calls::Operation& operation);
  CallId start(CallPtr prepared);
  void release_held(HandleId handle);
  void log_sending(const Call& call, std::uint64_t fingerprint);
  /// Null in a replay, and once the process has diverged.
  [[nodiscard]] Dispatcher* live() const {
    return tape_.divergence() ? nullptr : dispatcher_.get();
  }
  void on_answered(Call& call, const Entry::Answered& answered);
  /// Drops a dequeue whose message the program has been given.
  void claim(CallId id);
  /// Returns to its queue any message that the call has got.
  std::optional<CallId> undo(const Call& call, bool is_awaited);
  /// For a take or dequeue that the program has given up, and that may have got a message.
  void undo_unanswered(const Call& call);
  CallId start_undoing(const Call& call, const calls::Operation& undoing, bool is_awaited);
  /// Counts it among `outside_uses`, unless it is a conversation's or the runtime's own.
  void note_use(const Call& call);
  void note_standing(const Call& call);
  void announce(CallId id);

  const History& history_;
  Tape& tape_;
  Takes& takes_;
  UpgradePoint& upgrade_point_;
  LoadedFiles& loaded_files_;

  std::optional<outside::Grants> grants_;
  KnownServers servers_;
  std::optional<CallTable> table_;
  /// For the next `take_news`, and from the last.
  std::vector<CallId> news_;
  std::vector<CallId> taken_news_;
  bool has_changed_ = false;
  std::uint64_t outside_uses_ = 0;
  /// Its log's, up to the checkpoint that follows a conversion.
  outside::Emulation emulation_;
  /// Closes from the image and the replay. Their servers may not have been told to forget them.
  std::vector<Closed> closed_;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace perdure::process
