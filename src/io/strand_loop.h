#pragma once

#include <list>

#include "io/strand.h"

namespace perdure::io {

/// A loop as it looks to code that runs in a strand's OffLoop. Its calls and its Holds take the
/// lock, and its callbacks wait until the strand's job calls `run_due`.
class StrandLoop final : public Loop {
 public:
  StrandLoop(Loop& loop, Strand& strand) : loop_(loop), strand_(&strand) {}

  /// In the strand's job: runs the callbacks that have come due, each in an OffLoop.
  void run_due();
  /// The strand is about to go. No callback runs again, and the Holds may be dropped later.
  void close();

  [[nodiscard]] Instant now() const override { return loop_.now(); }
  [[nodiscard]] Duration wall_time() const override { return loop_.wall_time(); }
  [[nodiscard]] std::uint64_t random() override;
  void post(Task task) override;
  Hold after(Duration delay, Task task) override;
  Hold watch(int fd, Task task) override;
  Hold watch_eventfd(int fd, Task task) override;
  [[nodiscard]] std::unique_ptr<Worker> make_worker(std::string_view name, int threads) override;

 private:
  struct Callback {
    Task task;
    /// The timer or watch on the real loop. Both this and the Hold are empty for a posted task.
    Hold source;
    /// Set for a watch, whose `source` is dropped if it fires while the strand is busy.
    int fd = -1;
    bool is_due = false;
    bool is_held = true;
  };
  using Place = std::list<Callback>::iterator;

  Place add(Task task) { return callbacks_.insert(callbacks_.end(), {std::move(task)}); }
  Hold hold(Place callback);
  void start_watch(Callback& callback);
  void on_fired(Callback& callback);

  Loop& loop_;
  /// Null once it is closed.
  Strand* strand_;
  std::list<Callback> callbacks_;
  /// The one whose task is running, which must outlast that.
  const Callback* running_ = nullptr;
  bool has_due_ = false;
};

}  // namespace perdure::io
