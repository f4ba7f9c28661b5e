#pragma once

#include <optional>

#include "base/id.h"
#include "base/id_map.h"
#include "base/time.h"
#include "kernel/saved.pb.h"
#include "kernel/upgrade/held_messages.h"
#include "outside/emulation.h"
#include "outside/outside.h"

namespace perdure::kernel {

/// The rest of outside::calls_max is kept for files, so that uncollected results never block them.
[[nodiscard]] std::size_t requests_max(outside::Emulation emulation);

/// A call that a program has started through perdure.h, and whose outcome it has not yet taken.
struct Request {
  /// The process that started it.
  int owner = 0;
  /// Zero for a journal write or an attach.
  HandleId handle;
  /// As the request gave it; zero for none.
  Duration timeout{};
  /// A timeout is running, or has run out and not been reported.
  bool timing = false;
  /// A thread is in perdure_finish for it, so perdure_collect leaves it alone.
  bool awaited = false;
  /// A journal write's result.
  std::optional<std::uint64_t> journal_end;
  /// The message of an ack, a release or a set-aside.
  std::optional<std::int64_t> lets_go_of;
  /// The message of a take, once the program has read it.
  std::optional<std::int64_t> holds;
  bool is_take = false;
  bool is_dequeue = false;
  /// A take whose handle has closed. That lets go of its message, which another taker may now have.
  bool is_let_go = false;
  bool is_waiting_take = false;
  bool is_waiting_dequeue = false;
  /// It has been cancelled. If its timeout runs out first, that is its outcome all the same.
  bool is_giving_up = false;
  /// For a count of a queue: the messages that the server has as taken, but that a take by this
  /// thread would find waiting.
  std::int64_t kept_messages = 0;
  /// The thread that started it, if it is a call on a handle.
  int thread = 0;
  /// A dequeue whose message the program has, though it has yet to finish the call.
  bool is_borrowed = false;
};

/// One image's Requests. It keeps an index of those with a result, so that none is ever scanned.
class Requests {
 public:
  explicit Requests(outside::Outside& outside) : outside_(outside) {}

  [[nodiscard]] bool full(outside::Emulation emulation) const {
    return size() >= requests_max(emulation);
  }
  [[nodiscard]] std::size_t size() const { return requests_.size(); }
  void add(CallId call, Request request);
  /// Null unless `owner` started it and has not taken its outcome. It lasts until the next change.
  [[nodiscard]] const Request* find(CallId call, int owner) const;

  /// 0 if that is not known.
  [[nodiscard]] int thread_of(CallId call) const;
  /// Each is a wait for a message with no timeout, or has a result that nobody waits for.
  [[nodiscard]] bool only_await_messages() const;

  /// Reserves the result for one waiter, whose `timeout` is as perdure_finish takes it.
  void await(CallId call, Duration timeout);
  void stop_awaiting(CallId call) { requests_.at(call).awaited = false; }
  /// A take that its server does not then answer soon is abandoned, since it can be undone. So is a
  /// dequeue that does not wait. One that waits is not, so that its queue keeps its order.
  void cancel(CallId call, outside::Emulation emulation);
  /// For a call whose result the program has come for. If that is a timeout which is no
  /// longer true, the call waits on.
  void withdraw_outdated_timeout(CallId call);
  /// The same for each that `owner` could collect now, until it has found `wanted` results.
  void withdraw_outdated_timeouts(int owner, std::size_t wanted);
  /// The program has been given the call's result. An outcome ends the request; a timeout does not.
  void on_reported(CallId call);
  /// As outside::Calls::give_back, and that ends the request.
  Result<CallId> give_back(CallId call);
  /// Ends a wait for a message that stands behind another on its handle, and so might never be
  /// answered. False if it is no such wait.
  bool abandon_if_held_up(CallId call);
  /// ENOMSG unless it is a dequeue that has got a message.
  Result<> borrow(CallId call);
  /// As outside::Calls::abandon. ENOMSG unless it is a dequeue that has been answered.
  Result<> abandon_dequeue(CallId call);
  void on_closed(HandleId handle);
  /// Nobody will take these results. The calls themselves still run. `is_survived` says that
  /// some program runs on in the image, which may know what the owner has peeked at.
  void abandon(int owner, bool is_survived);

  /// Call before serving anything, after each change in Outside.
  void refresh();
  /// Those with an outcome or an unreported timeout, oldest first.
  [[nodiscard]] const IdSet<CallId>& ready() const { return ready_; }
  [[nodiscard]] bool has_result(HandleId handle) const;
  /// True if any call at all may have been answered since the last `refresh`.
  [[nodiscard]] bool outside_has_news();
  /// True if `refresh` would find a new result. This one does scan.
  [[nodiscard]] bool has_news() const;

  /// One of its owner's threads has read this call's result, which has no error.
  void on_read(CallId call, int thread);
  /// The call is an ack of that message or the like, and `error` is its result.
  void on_let_go(CallId call, std::int64_t message, int error);
  /// Takes account of the acks and the like that are answered, though nobody has read that.
  void follow_unread_acks();
  [[nodiscard]] HeldMessages& held() { return held_; }

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  [[nodiscard]] bool is_ready(CallId call, const Request& request) const;
  [[nodiscard]] bool withdraws_timeout(CallId call, const Request& request);
  void reindex(CallId call);
  void gather_news();

  outside::Outside& outside_;
  IdMap<CallId, Request> requests_;
  IdSet<CallId> ready_;
  HeldMessages held_;
  /// Taken from Outside, and not yet indexed.
  IdSet<CallId> news_;
  /// False after a restore, until `refresh` has asked about every request.
  bool indexed_ = true;
};

}  // namespace perdure::kernel
