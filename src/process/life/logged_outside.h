#pragma once

#include <functional>
#include <optional>

#include "outside/outside.h"
#include "process/calls/lock_keeper.h"
#include "process/calls/logged_calls.h"
#include "process/history/checkpoint_writer.h"
#include "process/life/logged_clocks.h"
#include "process/life/logged_streams.h"

namespace perdure::process {

/// The Outside of one life. It passes each of the kernel's requests, and each of the tape's events,
/// to the part that it concerns. The state of those parts is in the image, and moves on in no other
/// way, so a replay comes to the same state as the run that it repeats.
class LoggedOutside final : public outside::Outside {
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

  // What a life asks. Each part explains its own.

  [[nodiscard]] Tape& tape() { return tape_; }
  [[nodiscard]] const Tape& tape() const { return tape_; }
  [[nodiscard]] bool is_parallel() const { return !tape_.is_logged(); }

  /// As the log has told the program so far.
  [[nodiscard]] std::uint64_t memory_bytes_max() const { return memory_bytes_max_; }

  [[nodiscard]] std::optional<Duration> alarm() const { return clocks_.alarm(); }
  [[nodiscard]] bool owes_readings() const { return clocks_.owes_readings(); }

  [[nodiscard]] Dispatcher* dispatcher() const { return calls_.dispatcher(); }
  [[nodiscard]] std::uint64_t input_offset() const { return calls_.table().input_offset(); }
  void cancel_waits() { calls_.cancel_waits(); }
  [[nodiscard]] bool has_writes_outstanding() const { return calls_.has_writes_outstanding(); }
  [[nodiscard]] bool awaits_host() const { return calls_.awaits_host(); }

  [[nodiscard]] Takes& takes() { return takes_; }
  /// The servers have been asked what a process of release 0.1.0 holds at its upgrade point.
  void on_holdings_checked() { has_unknown_takers_ = takes_.is_uncounted() && !has_only_thread_; }
  /// It may hold a message, by that check, for which the thread at the point cannot vouch.
  [[nodiscard]] bool has_unknown_takers() const { return has_unknown_takers_; }
  [[nodiscard]] calls::Parting parting() const { return takes_.parting(calls_.table()); }

  [[nodiscard]] const Streams& streams() const { return streams_.all(); }
  bool take_unhurried_bytes() { return streams_.take_unhurried_bytes(); }
  [[nodiscard]] std::vector<Entry> retention_events() const {
    return streams_.retention_events(history_.log().clock().at(facilities_.loop.now()));
  }

  [[nodiscard]] LockKeeper& lock_keeper() { return lock_keeper_; }
  [[nodiscard]] UpgradePoint& upgrade_point() { return upgrade_point_; }
  /// An upgrade has been asked for or withdrawn.
  void on_upgrade_changed() { has_changed_ = has_changed_ || is_parallel(); }

  // What a kernel asks.

  outside::Clocks read_clocks() override { return clocks_.read(); }
  Duration read_cpu_time() override { return clocks_.read_cpu_time(); }
  std::uint64_t read_resident_bytes() override;
  std::string read_random(std::size_t count) override;
  std::string observe(const std::function<std::string()>& look) override;
  bool read_lease_is_fresh(const std::string& server, std::uint64_t token) override;
  outside::LoanTerms lend() override;
  void take_readings(std::span<std::int64_t> readings, bool has_cpu_time,
                     std::string_view output) override;
  [[nodiscard]] bool has_room_for_output(std::size_t bytes) const override {
    return streams_.has_room_for(bytes);
  }
  [[nodiscard]] outside::Clocks last_clocks() const override { return clocks_.last(); }
  void wake_at(std::optional<Duration> deadline) override { clocks_.set_alarm(deadline); }
  [[nodiscard]] outside::Resumes resumes() const override { return clocks_.resumes(); }

  Result<CallId> attach(std::string_view server, std::string_view folder) override {
    return calls_.attach(server, folder);
  }
  Result<CallId> call(HandleId handle, const calls::Operation& operation) override {
    return calls_.call(handle, operation);
  }
  Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) override {
    return calls_.call_soon(handle, operation);
  }
  bool extend(CallId id, std::string_view bytes) override { return calls_.extend(id, bytes); }
  void hasten(CallId id) override { calls_.hasten(id); }
  Result<CallId> ask_host(calls::Operation operation) override {
    return calls_.start(SavedCall::HOST, {}, operation);
  }
  Result<CallId> ask_network(calls::Operation operation) override {
    return calls_.start(SavedCall::NETWORK, {}, operation);
  }
  Result<CallId> read_input() override { return calls_.read_input(); }
  Result<CallId> sync_streams() override { return calls_.start(SavedCall::SYNC, {}, {}); }
  Result<CallId> yield() override { return calls_.start(SavedCall::YIELD, {}, {}); }
  Result<CallId> read_stream(std::string_view stream, std::uint64_t offset,
                             std::size_t size) override {
    return calls_.read_stream(stream, offset, size);
  }
  [[nodiscard]] const outside::Answer* answer(CallId id) const override {
    return calls_.answer(id);
  }
  [[nodiscard]] bool awaits_answer() const override { return calls_.awaits_answer(); }
  void set_timeout(CallId id, Duration allowance) override { calls_.set_timeout(id, allowance); }
  [[nodiscard]] bool timed_out(CallId id) const override { return calls_.timed_out(id); }
  [[nodiscard]] std::span<const CallId> take_news() override { return calls_.take_news(); }
  void cancel(CallId id) override { calls_.cancel(id); }
  void forget(CallId id) override { calls_.forget(id); }
  void abandon(CallId id) override { calls_.abandon(id); }
  [[nodiscard]] bool is_take(CallId id) const override;
  [[nodiscard]] bool has_same_server(CallId id, HandleId handle) const override;
  void note_peek(CallId id) override { takes_.on_peeked(id, calls_.table()); }
  void expect_work_on(CallId id) override { takes_.expect_work_on(id); }
  Result<CallId> give_back(CallId id) override { return calls_.give_back(id); }
  [[nodiscard]] bool has_room_to_abandon() const override { return calls_.has_room_to_abandon(); }
  void close(HandleId handle) override { calls_.close(handle); }
  void expect_late_writes(HandleId handle) override { takes_.on_change_for(handle); }
  [[nodiscard]] image::PinnedFile pinned(FileId file) const override;

  Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) override {
    return streams_.append(stream, bytes, false);
  }
  Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) override {
    return streams_.append(stream, bytes, true);
  }
  Result<> trim(std::string_view stream, std::uint64_t offset) override {
    return streams_.trim(stream, offset);
  }
  [[nodiscard]] std::optional<std::uint64_t> stream_end(std::string_view stream) const override {
    return streams_.end(stream);
  }
  [[nodiscard]] std::vector<std::string> journals() const override { return streams_.journals(); }
  bool pass_upgrade_point(outside::Takers takers) override;
  bool read_upgrade_wanted() override;
  bool read_is_on_trial() override;
  void report(std::string event) override { events_.on_report(std::move(event)); }

 private:
  void go_live();
  /// The next input comes from the host, and not from the log.
  bool is_fresh();
  void save_files(CheckpointWriter::Draft& draft);

  Facilities& facilities_;
  Uploads& uploads_;
  const History& history_;
  Recorder& recorder_;
  Events events_;
  std::uint64_t memory_bytes_max_ = history_.spec().memory_bytes_max();

  bool has_changed_ = false;
  /// As in the Checkpoint.
  bool takers_have_ended_ = history_.checkpoint().takers_have_ended();
  /// As of its latest upgrade point in this life.
  bool has_only_thread_ = false;
  bool has_unknown_takers_ = false;
  Tape tape_;
  UpgradePoint upgrade_point_;
  Takes takes_{[this](CallId dequeue) { calls_.log_claims(dequeue); }};
  PinnedFiles files_;
  LoggedClocks clocks_;
  LoggedStreams streams_;
  LoggedCalls calls_;
  LockKeeper lock_keeper_{facilities_, history_};
};

}  // namespace perdure::process
