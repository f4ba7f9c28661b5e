#pragma once

#include <array>
#include <list>

#include "lab/workload/planner/context.h"
#include "lab/workload/planner/handle_set.h"
#include "lab/workload/planner/lease.h"

namespace perdure::lab::planner {

/// The open-loop mix of calls, and the tidying that keeps its data bounded.
class Traffic {
 public:
  Traffic(Context& context, HandleSet& handles, const Lease& lease);

  void start();
  /// Offers no more, but still feeds the dequeues that are blocked.
  void stop() { next_ns_ = no_deadline; }
  [[nodiscard]] std::int64_t due_ns() const;
  void run_timers();
  void on_answer(const Call& call, const trace::Outcome& outcome);

 private:
  struct Kind {
    trace::Op op;
    HandleSet::Role role;
  };
  static constexpr std::array<Kind, 8> kinds = {{{trace::Op::read, HandleSet::file},
                                                 {trace::Op::append, HandleSet::file},
                                                 {trace::Op::overwrite, HandleSet::file},
                                                 {trace::Op::create, HandleSet::file},
                                                 {trace::Op::enqueue, HandleSet::queue},
                                                 {trace::Op::dequeue, HandleSet::queue},
                                                 {trace::Op::dequeue_wait, HandleSet::waiter},
                                                 {trace::Op::transfer, HandleSet::ledger}}};

  void offer(Kind kind, std::int64_t due_ns);
  void choose_arguments(Call& call);
  std::uint32_t payload_size();
  std::uint32_t account();
  void on_appended(const Call& call, std::int64_t offset);
  void on_created(const Call& call);
  /// Between them, the processes open every account of every ledger once.
  void open_share_of_accounts();
  void open_account(const HandleRef& ledger, std::uint32_t account);

  Context& context_;
  HandleSet& handles_;
  const Lease& lease_;
  /// Calls a second for each of `kinds`. Feeds and lease calls come on timers instead.
  std::array<double, kinds.size()> rates_{};
  double mean_gap_s_ = 0;
  /// For a call on a file or a shared queue. Other handles have no other object to open.
  double reopen_chance_ = 0;
  std::int64_t next_ns_ = no_deadline;
  /// The enqueues that will end the blocked dequeues, soonest first.
  std::list<Call> feeds_;
  /// The removals of the files that it created last.
  std::list<Call> removals_;
};

}  // namespace perdure::lab::planner
