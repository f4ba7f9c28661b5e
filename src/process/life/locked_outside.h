#pragma once

#include "io/loop_lock.h"
#include "process/life/logged_outside.h"

namespace perdure::process {

/// The Outside that a kernel is given. The kernel runs without the loop's lock, and this takes the
/// lock for each of its requests. It must pass on every method, those with a default too.
class LockedOutside final : public outside::Outside {
 public:
  explicit LockedOutside(LoggedOutside& outside) : outside_(outside) {}

  outside::Clocks read_clocks() override { return locked()->read_clocks(); }
  Duration read_cpu_time() override { return locked()->read_cpu_time(); }
  std::uint64_t read_resident_bytes() override { return locked()->read_resident_bytes(); }
  std::string read_random(std::size_t count) override { return locked()->read_random(count); }
  std::string observe(const std::function<std::string()>& look) override {
    return locked()->observe(look);
  }
  bool read_lease_is_fresh(const std::string& server, std::uint64_t token) override {
    return locked()->read_lease_is_fresh(server, token);
  }
  outside::LoanTerms lend() override { return locked()->lend(); }
  void take_readings(std::span<std::int64_t> readings, bool has_cpu_time,
                     std::string_view output) override {
    return locked()->take_readings(readings, has_cpu_time, output);
  }
  [[nodiscard]] bool has_room_for_output(std::size_t bytes) const override {
    return locked()->has_room_for_output(bytes);
  }
  [[nodiscard]] outside::Clocks last_clocks() const override { return locked()->last_clocks(); }
  void wake_at(std::optional<Duration> deadline) override { return locked()->wake_at(deadline); }
  [[nodiscard]] outside::Resumes resumes() const override { return locked()->resumes(); }
  Result<CallId> attach(std::string_view server, std::string_view folder) override {
    return locked()->attach(server, folder);
  }
  Result<CallId> call(HandleId handle, const calls::Operation& operation) override {
    return locked()->call(handle, operation);
  }
  Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) override {
    return locked()->call_soon(handle, operation);
  }
  bool extend(CallId call, std::string_view bytes) override {
    return locked()->extend(call, bytes);
  }
  void hasten(CallId call) override { return locked()->hasten(call); }
  Result<CallId> ask_host(calls::Operation operation) override {
    return locked()->ask_host(std::move(operation));
  }
  Result<CallId> ask_network(calls::Operation operation) override {
    return locked()->ask_network(std::move(operation));
  }
  Result<CallId> read_input() override { return locked()->read_input(); }
  Result<CallId> sync_streams() override { return locked()->sync_streams(); }
  Result<CallId> yield() override { return locked()->yield(); }
  Result<CallId> read_stream(std::string_view stream, std::uint64_t offset,
                             std::size_t size) override {
    return locked()->read_stream(stream, offset, size);
  }
  [[nodiscard]] const outside::Answer* answer(CallId call) const override {
    return locked()->answer(call);
  }
  [[nodiscard]] bool awaits_answer() const override { return locked()->awaits_answer(); }
  void set_timeout(CallId call, Duration allowance) override {
    return locked()->set_timeout(call, allowance);
  }
  [[nodiscard]] bool timed_out(CallId call) const override { return locked()->timed_out(call); }
  [[nodiscard]] std::span<const CallId> take_news() override { return locked()->take_news(); }
  void cancel(CallId call) override { return locked()->cancel(call); }
  void forget(CallId call) override { return locked()->forget(call); }
  void abandon(CallId call) override { return locked()->abandon(call); }
  [[nodiscard]] bool is_take(CallId call) const override { return locked()->is_take(call); }
  [[nodiscard]] bool has_same_server(CallId call, HandleId handle) const override {
    return locked()->has_same_server(call, handle);
  }
  void note_peek(CallId call) override { locked()->note_peek(call); }
  void expect_work_on(CallId call) override { locked()->expect_work_on(call); }
  Result<CallId> give_back(CallId call) override { return locked()->give_back(call); }
  [[nodiscard]] bool has_room_to_abandon() const override {
    return locked()->has_room_to_abandon();
  }
  void close(HandleId handle) override { return locked()->close(handle); }
  void expect_late_writes(HandleId handle) override { return locked()->expect_late_writes(handle); }
  [[nodiscard]] image::PinnedFile pinned(FileId file) const override {
    return locked()->pinned(file);
  }
  Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) override {
    return locked()->append(stream, bytes);
  }
  Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) override {
    return locked()->append_more(stream, bytes);
  }
  Result<> trim(std::string_view stream, std::uint64_t offset) override {
    return locked()->trim(stream, offset);
  }
  [[nodiscard]] std::optional<std::uint64_t> stream_end(std::string_view stream) const override {
    return locked()->stream_end(stream);
  }
  [[nodiscard]] std::vector<std::string> journals() const override { return locked()->journals(); }
  bool pass_upgrade_point(outside::Takers takers) override {
    return locked()->pass_upgrade_point(takers);
  }
  bool read_is_on_trial() override { return locked()->read_is_on_trial(); }
  bool read_upgrade_wanted() override { return locked()->read_upgrade_wanted(); }
  void report(std::string event) override { return locked()->report(std::move(event)); }

 private:
  /// Holds the lock until the end of the expression.
  struct Locked {
    LoggedOutside* outside;
    io::OnLoop on_loop;

    LoggedOutside* operator->() const { return outside; }
  };

  [[nodiscard]] Locked locked() const { return {&outside_, {}}; }

  LoggedOutside& outside_;
};

}  // namespace perdure::process
