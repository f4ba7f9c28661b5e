#pragma once

#include <array>

#include "outside/outside.h"
#include "tests/call_sim/record.h"

namespace perdure::call_sim {

inline constexpr std::array server_names{"ledger-0", "queue-0"};

/// A steady load, in place of a program's whims: one call at a time, which is a transfer or a read
/// of its balance in turn.
struct Routine {
  std::string ledger;
  /// The mean time from an answer to the next call. With none, it only opens its account.
  std::optional<Duration> pause;
};

/// Stands for a process's memory and code: all that it does follows from its inputs, and a copy is
/// a checkpoint. It pays from an account of its own, under a lease and a queue that all share.
class Program {
 public:
  explicit Program(std::size_t number, std::optional<Routine> routine = {})
      : number_(number), routine_(std::move(routine)), state_(number) {}

  /// Takes in what has happened, and makes some calls. No news is owed for the time before a life.
  void step(outside::Outside& outside, Record& record, bool is_first_of_life);
  /// An input that no log holds.
  void perturb(std::uint64_t chance);
  /// From its next step it starts nothing, and cancels what waits.
  void drain() { is_draining_ = true; }

  /// It takes no further step, so its calls may stay unanswered.
  void exit();

  [[nodiscard]] bool has_exited() const { return has_exited_; }
  [[nodiscard]] const std::vector<Issued>& history() const { return history_; }
  [[nodiscard]] std::uint64_t state() const { return state_; }
  [[nodiscard]] const std::string& journal() const { return journal_; }
  [[nodiscard]] bool is_idle() const { return (pending_.empty() && syncs_.empty()) || has_exited_; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }

 private:
  enum Role : std::uint8_t { ledger, queues, feed, jobs, role_count };
  struct Slot {
    std::optional<HandleId> handle;
    std::string volume;
    bool is_opening = false;
  };
  struct Pending {
    std::size_t index = 0;
    /// The slot that it fills.
    std::optional<Role> opens;
    bool has_timed_out = false;
  };

  std::uint64_t draw(std::uint64_t limit);
  void take_news(Record& record, bool is_first_of_life);
  void take(CallId id, Record& record);
  void write_journal();
  void take_acknowledgements(Record& record);
  void adopt(Role role, const outside::Answer& answer);
  void open_handles();
  void act();
  void attach(Role role, const std::string& server);
  void follow_routine(bool was_waiting);
  void issue(Role role, calls::Operation operation, std::optional<Role> opens = {});
  void close(Role role);
  [[nodiscard]] std::string next_tag() const;

  std::size_t number_;
  std::optional<Routine> routine_;
  std::uint64_t state_;
  /// These two last for one step.
  outside::Outside* outside_ = nullptr;
  Duration now_{};
  Duration due_{};
  bool is_draining_ = false;
  bool has_exited_ = false;
  std::array<Slot, role_count> slots_;
  std::string account_;
  std::int64_t token_ = 0;
  std::map<CallId, Pending> pending_;
  std::vector<Issued> history_;
  std::string journal_;
  /// How much of it each covers.
  std::map<CallId, std::size_t> syncs_;
};

}  // namespace perdure::call_sim
