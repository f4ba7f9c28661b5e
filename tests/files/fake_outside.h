#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "host/query.h"
#include "image/lazy_file.h"
#include "image/pager.h"
#include "outside/outside.h"
#include "tests/files/fake_storage.h"

namespace perdure::testing {

/// An Outside that outlives crashes. Calls are answered one at a time, when the test says, in a
/// seeded order that keeps only what the real one promises: each handle's own order.
class FakeOutside : public outside::Time,
                    public outside::Loans,
                    public outside::Host,
                    public outside::Calls,
                    public outside::Messages,
                    public outside::Output,
                    public outside::Control,
                    public outside::Outside {
 public:
  FakeOutside(Path storage_root, std::uint64_t seed)
      : Outside{*this, *this, *this, *this, *this, *this, *this},
        storage(std::move(storage_root)),
        chance_(seed) {}
  FakeOutside(const FakeOutside&) = delete;
  FakeOutside& operator=(const FakeOutside&) = delete;
  virtual ~FakeOutside() = default;

  /// False if no call is in flight.
  bool answer_one();
  FileId pin(std::string_view content);
  [[nodiscard]] std::size_t calls_started() const { return last_call_.value(); }
  [[nodiscard]] std::size_t calls_remembered() const { return answers_.size(); }

  FakeStorage storage;
  /// From the first snapshot on.
  std::optional<image::LazyFile::Pool> lazy_files;
  std::atomic<bool> has_lost_snapshots = false;
  host::Viewer viewer{::geteuid(), ::getegid()};
  std::function<void()> before_host_query;
  std::map<std::string, std::string, std::less<>> streams;
  /// What `read_input` gives, piece by piece.
  std::deque<std::string> input;
  std::vector<std::string> reports;
  /// The reports that are only events.
  std::vector<std::string> refusals;
  outside::Resumes resumes_so_far;
  std::size_t syncs = 0;
  std::size_t yields = 0;
  /// While it is set, no write or truncation is answered, nor any later call on its handle.
  bool stalls_writes = false;
  /// The same for unlocks.
  bool stalls_unlocks = false;
  /// Answers `ask_network`, if it is set.
  std::function<calls::Outcome(const calls::Operation&)> network;

  outside::Clocks read_clocks() override { return last_clocks(); }
  Duration read_cpu_time() override { return {}; }
  [[nodiscard]] outside::Clocks last_clocks() const override { return {1s, 1s, 1'700'000'000s}; }
  void wake_at(std::optional<Duration>) override {}
  [[nodiscard]] outside::Resumes resumes() const override { return resumes_so_far; }

  outside::LoanTerms lend() override { return {}; }
  void take_readings(std::span<const stub::Note>, bool, std::string_view) override {}
  [[nodiscard]] bool has_room_for_output(std::size_t) const override { return false; }

  std::uint64_t read_resident_bytes() override { return 0; }
  std::string read_random(std::size_t count) override;
  std::string observe(const std::function<std::string()>& look) override { return look(); }
  bool read_lease_is_fresh(const std::string&, std::uint64_t) override { return true; }
  [[nodiscard]] image::PinnedFile pinned(FileId file) const override;
  Result<> pin_snapshot(FileId file, std::uint64_t size, const std::string& server,
                        const calls::Capability& capability) override;

  Result<CallId> attach(std::string_view server, std::string_view folder) override;
  Result<CallId> call(HandleId handle, const calls::Operation& operation) override;
  Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) override {
    return call(handle, operation);
  }
  bool extend(CallId, std::string_view) override { return false; }
  void hasten(CallId) override {}
  Result<CallId> ask_host(calls::Operation operation) override;
  Result<CallId> ask_network(calls::Operation operation) override;
  Result<CallId> read_input() override;
  Result<CallId> sync_streams() override;
  Result<CallId> yield() override;
  Result<CallId> read_stream(std::string_view stream, std::uint64_t offset,
                             std::size_t size) override;

  [[nodiscard]] const outside::Answer* answer(CallId call) const override;
  void set_timeout(CallId, Duration) override {}
  [[nodiscard]] bool timed_out(CallId) const override { return false; }
  [[nodiscard]] std::span<const CallId> take_news() override {
    return taken_news_ = std::exchange(news_, {});
  }
  void cancel(CallId) override {}
  [[nodiscard]] bool awaits_answer() const override {
    return std::ranges::any_of(answers_, [this](const auto& one) { return !answer(one.first); });
  }
  void forget(CallId call) override { INVARIANT(answers_.erase(call) == 1); }
  void abandon(CallId call) override { forget(call); }
  Result<CallId> give_back(CallId) override { return fail(ENOMSG); }
  [[nodiscard]] bool has_room_to_abandon() const override { return true; }
  [[nodiscard]] std::vector<CallId> stray_writes() const override { return {}; }
  void close(HandleId handle) override;

  [[nodiscard]] bool is_take(CallId) const override { return false; }
  [[nodiscard]] bool is_immediate_dequeue(CallId) const override { return false; }
  [[nodiscard]] bool has_same_server(CallId, HandleId) const override { return true; }
  void note_peek(CallId) override {}
  void expect_work_on(CallId) override {}
  void expect_late_writes(HandleId) override {}
  void keep_messages(HandleId) override {}
  bool review_kept(HandleId, bool) override { return false; }
  [[nodiscard]] bool keeps_for(HandleId, HandleId) const override { return false; }
  [[nodiscard]] std::vector<CallId> waits_for_kept(HandleId) const override { return {}; }
  void return_kept(HandleId) override {}
  bool take_change() override { return false; }

  Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) override;
  Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) override {
    return append(stream, bytes);
  }
  Result<> append_unfinished(std::string_view, std::string_view, bool) override {
    return fail(ENOSYS);
  }
  Result<> trim(std::string_view, std::uint64_t) override { return fail(ENOSYS); }
  [[nodiscard]] std::optional<std::uint64_t> stream_end(std::string_view stream) const override;
  [[nodiscard]] std::vector<std::string> journals() const override;

  bool pass_upgrade_point(std::optional<outside::Takers>, bool) override { return false; }
  bool read_upgrade_wanted() override { return false; }
  bool read_upgrade_asked() override { return false; }
  bool read_is_on_trial() override { return false; }
  void report(std::string event) override {
    (event.starts_with(outside::refusal_prefix) ? refusals : reports).push_back(event);
  }

 protected:
  /// Calls with no handle share the queue of handle 0.
  CallId start(HandleId queue, std::function<outside::Answer()> run);

 private:
  struct Pending {
    CallId call;
    std::function<outside::Answer()> run;
    bool is_write = false;
    bool is_unlock = false;
  };

  std::mt19937_64 chance_;
  CallId last_call_;
  std::map<HandleId, std::deque<Pending>> queues_;
  std::map<CallId, std::optional<outside::Answer>> answers_;
  std::vector<CallId> news_;
  std::vector<CallId> taken_news_;
  std::map<FileId, Fd> pinned_;
  std::map<FileId, std::shared_ptr<image::LazyFile>> snapshots_;
  std::unique_ptr<image::Pager> pager_;
};

}  // namespace perdure::testing
