#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kit/core/in_flight.h"
#include "kit/core/leases.h"
#include "kit/core/records.h"
#include "kit/core/sealer.h"
#include "kit/core/timeline.h"
#include "kit/core/waiters.h"

namespace perdure::kit {

/// The state of a volume that is being served.
struct Volume {
  Volume(Backend& backend, Identity identity, bool audit, Instant started);

  Backend& backend;
  Identity identity;
  Sealer sealer;
  Records records;
  Timeline timeline;
  Leases leases;
  Waiters waiters;
  InFlight in_flight;
};

/// Takes one call at a time through the kit's checks to its operation, and records its completion.
class Executor final : public Context {
 public:
  enum class Fate : std::uint8_t {
    /// With `outcome`, once the batch is synced.
    answered,
    /// With `outcome`, which depends neither on the batch nor on any record in flight.
    answered_early,
    fenced,
    mismatch,
    /// As calls.Answer.LATE.
    late,
    /// It was a cancel or a settle.
    done,
    /// The disk is full. Its caller must send it again, and all that follows it on its handle.
    lacks_room,
    /// It is to be tried again when its object changes.
    waits,
    // The rest are to be tried again in the next batch, ahead of any later call of their process.
    /// It needs this batch to be committed first.
    put_off,
    /// See Context::continue_later.
    sliced,
    /// See Service::must_wait.
    parked,
    /// It follows one of these.
    behind,
  };

  Executor(Volume& volume, Service& service, std::function<void()> waker)
      : volume_(volume), service_(service), waker_(std::move(waker)) {}

  void begin_batch();
  /// While it is set, Service::when_full applies.
  void set_full(bool is_full) { is_full_ = is_full; }
  [[nodiscard]] bool is_full() const { return is_full_; }
  Fate execute(Arrival& arrival);
  /// While the batch is being synced. True if this is a read that it has answered.
  [[nodiscard]] bool try_beside_sync(Arrival& arrival);
  /// The latest answer's, encoded.
  [[nodiscard]] std::string_view outcome() const { return outcome_; }
  /// Set if a call has proved that the volume has lost writes, which ends the batch.
  [[nodiscard]] const std::optional<std::string>& disproof() const { return disproof_; }
  /// The handles with an answer that waits for this batch.
  [[nodiscard]] const std::vector<Holder>& awaiting_sync() const { return awaiting_sync_; }
  [[nodiscard]] bool batch_ended() const { return batch_ended_ || halted_; }
  [[nodiscard]] const std::optional<Error>& halted() const { return halted_; }

  [[nodiscard]] Duration wall_time() const override { return volume_.timeline.wall_time(); }
  [[nodiscard]] Duration running_time() const override { return volume_.timeline.running_time(); }
  [[nodiscard]] calls::Capability grant(const Object& object) override;
  void wake(std::uint64_t object) override { add_wake({object, &Waiters::wake}); }
  void wake_all(std::uint64_t object) override { add_wake({object, &Waiters::wake_all}); }
  void wake_one(std::uint64_t object) override { add_wake({object, &Waiters::wake_one}); }
  void wait_on(std::uint64_t topic) override { running_->header.topic = topic; }
  Result<std::uint64_t> stand(ProcessId process, Duration term) override;
  [[nodiscard]] bool is_standing(ProcessId process) const override {
    return volume_.leases.is_standing(process);
  }
  void revoke(ProcessId process) override { volume_.leases.revoke(process); }
  void note(std::string_view kind, const Holder& holder, std::uint64_t object,
            const Outcome& values) override;
  void end_batch() override { batch_ended_ = true; }
  void continue_later() override { continues_later_ = true; }
  [[nodiscard]] std::any& progress() override { return running_->progress; }
  [[nodiscard]] std::function<void()> waker() override { return waker_; }
  [[nodiscard]] bool has_run(const Call& call) override {
    return std::holds_alternative<Records::Repeat>(volume_.records.judge(call));
  }
  [[nodiscard]] bool has_ended(ProcessId process) const override {
    return ended_.contains(process);
  }
  void answer_later() override { answers_later_ = true; }
  void overrule(const Holder& holder, std::uint64_t sequence,
                const std::optional<Outcome>& outcome) override;
  void wait_for_room() override { waits_for_room_ = true; }
  void halt(Error error) override { halted_ = std::move(error); }

 private:
  struct Wake {
    std::uint64_t object = 0;
    void (Waiters::*how)(std::uint64_t) = nullptr;
  };

  void add_wake(Wake wake);
  [[nodiscard]] Call call_of(Arrival& arrival);
  Fate execute_call(Arrival& arrival);
  Fate execute_without_handle(const Call& call);
  Fate execute_in_order(Call call, const Arrival::Header& header);
  Fate run(const Call& call, Records::Run turn, bool is_cancelled);
  Fate answer_with(const Outcome& outcome);
  [[nodiscard]] bool is_independent(const Call& read);
  [[nodiscard]] bool may_pass_records(const Call& read);
  [[nodiscard]] bool must_put_off(const Call& call);
  Outcome attempt(const Call& call);
  void note_if_full(Outcome& outcome);
  Result<Outcome> perform(const Call& call);
  Result<Outcome> attach(const Call& call);
  Result<Outcome> list_holdings(const Call& call);

  Volume& volume_;
  Service& service_;
  std::function<void()> waker_;
  std::string outcome_;
  /// The call that runs.
  Arrival* running_ = nullptr;
  /// That call's own. If it waits, it has changed nothing, and two such would wake each other for
  /// ever.
  std::optional<std::vector<Wake>> wakes_;
  std::vector<Holder> awaiting_sync_;
  /// The handles with a call that this batch has put off.
  std::set<Holder> put_off_;
  /// And those with one that lacks room.
  std::set<Holder> lacking_room_;
  /// See Context::has_ended.
  std::set<ProcessId> ended_;
  /// The process to which the call that runs has given a standing lease, and the term.
  std::optional<std::pair<ProcessId, Duration>> stood_;
  bool is_full_ = false;
  bool first_in_batch_ = true;
  bool batch_ended_ = false;
  bool answers_later_ = false;
  bool continues_later_ = false;
  bool waits_for_room_ = false;
  std::optional<std::string> disproof_;
  std::optional<Error> halted_;
};

}  // namespace perdure::kit
