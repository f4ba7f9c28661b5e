// Queues of messages.
#pragma once

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "perdure/call.hpp"
#include "perdure/lease.hpp"

namespace perdure {
inline namespace v1 {

class Message {
 public:
  explicit Message(Reply reply) : id_(reply.numbers.at(0)), body_(std::move(reply.strings.at(0))) {}

  [[nodiscard]] std::int64_t id() const { return id_; }
  [[nodiscard]] const std::string& body() const { return body_; }

 private:
  std::int64_t id_;
  std::string body_;
};

/// A taken message. If the queue closes, or the process ends, before `ack`, it returns to its
/// place. It is set aside for an operator instead if the process has changed anything since it took
/// it, or if it has been taken as often as the queue allows. A change after the close counts too,
/// so give it back with `release`.
class Job : public Message {
 public:
  Job(Reply reply, Handle queue)
      : Job(reply.numbers.size() > 1 ? reply.numbers[1] : 1, reply, std::move(queue)) {}

  /// How often it has been taken, this time included.
  [[nodiscard]] std::int64_t deliveries() const { return deliveries_; }

  Expected<> ack() const {
    return queue_.call<void>({PERDURE_OP_ACK, {id(), 0, deliveries_}}, detail::nothing);
  }
  /// Gives it back for another try, whatever the process has changed.
  Expected<> release() const {
    return queue_.call<void>({PERDURE_OP_RELEASE, {id(), 0, deliveries_}}, detail::nothing);
  }
  Expected<> set_aside(std::string_view reason) const {
    return queue_.call<void>({PERDURE_OP_SET_ASIDE, {id(), 0, deliveries_}, {reason}},
                             detail::nothing);
  }

 private:
  Job(std::int64_t deliveries, Reply& reply, Handle queue)
      : Message(std::move(reply)), deliveries_(deliveries), queue_(std::move(queue)) {}

  std::int64_t deliveries_;
  Handle queue_;
};

/// A message that waits for an operator.
struct SetAside {
  std::int64_t id;
  std::int64_t deliveries;
  /// The name of the process that had it last.
  std::string taker;
  std::string reason;
  std::string body;
};

/// One named queue. Its calls apply in order, so one that waits for a message holds up later ones:
/// a thread that waits should open the queue for itself.
class Queue {
 public:
  struct Length {
    std::int64_t waiting;
    std::int64_t taken;
  };

  /// Makes the queue if it is new.
  static Expected<Queue> open(const std::string& server, std::string_view name) {
    const Expected<Handle> root = Handle::attach(server);
    if (!root) return std::unexpected(root.error());
    const auto decode = [&](Reply reply) {
      return Queue(std::move(reply.opened).value(), server, std::string(name));
    };
    return root->call<Queue>({PERDURE_OP_OPEN_QUEUE, {}, {name}}, decode);
  }

  /// Gives the message's ID.
  Expected<std::int64_t> enqueue(std::string_view body) const {
    return handle_.call<std::int64_t>({PERDURE_OP_ENQUEUE, {}, {body}}, detail::first_number);
  }
  Call<std::int64_t> start_enqueue(std::string_view body) const {
    return handle_.start<std::int64_t>({PERDURE_OP_ENQUEUE, {}, {body}}, detail::first_number);
  }

  /// Waits for the oldest message, and removes it. ETIMEDOUT means that none is gone.
  Expected<Message> dequeue(Timeout timeout = {}) const {
    if (!timeout) return start_dequeue().wait();
    // The wait is a read, since a removal that is given up can hide a message for a while.
    const Nanoseconds start = running_time();
    for (Nanoseconds waited{};;) {
      if (const Expected<Reply> found = await_message(*timeout - waited); !found) {
        return std::unexpected(found.error());
      }
      waited = running_time() - start;
      Expected<Message> got =
          dequeue_by(PERDURE_OP_DEQUEUE).wait_or_cancel(std::max(*timeout - waited, last_look));
      if (!got && got.error().code == ETIMEDOUT) {
        return detail::failure(
            ETIMEDOUT, "the removal was given up, and any message that it has got goes back");
      }
      if (got || got.error().code != EAGAIN) return got;
      waited = running_time() - start;
      if (waited >= *timeout) return detail::failure(ETIMEDOUT);
    }
  }
  /// EAGAIN if the queue is empty.
  Expected<Message> try_dequeue() const { return dequeue_by(PERDURE_OP_DEQUEUE).wait(); }
  Call<Message> start_dequeue() const { return dequeue_by(PERDURE_OP_DEQUEUE_WAIT); }

  /// The same three, but the message is only lent until it is acknowledged.
  Expected<Job> take(Timeout timeout = {}) const { return start_take().wait_or_cancel(timeout); }
  Expected<Job> try_take() const { return take_by(PERDURE_OP_TAKE).wait(); }
  Call<Job> start_take() const { return take_by(PERDURE_OP_TAKE_WAIT); }

  [[nodiscard]] Expected<Length> length() const {
    const auto decode = [](const Reply& reply) {
      return Length{reply.numbers.at(0), reply.numbers.at(1)};
    };
    return handle_.call<Length>({PERDURE_OP_QUEUE_LENGTH}, decode);
  }

  /// The messages that are set aside, oldest first: at most `most`, with IDs above `after`.
  [[nodiscard]] Expected<std::vector<SetAside>> list_set_aside(std::int64_t after = 0,
                                                               std::size_t most = 100) const {
    std::vector<SetAside> found;
    while (found.size() < most) {
      Expected<Reply> next = handle_.call({PERDURE_OP_NEXT_MESSAGE, {after}});
      if (!next && next.error().code == ENOENT) break;
      if (!next) return std::unexpected(std::move(next).error());
      after = next->numbers.at(0);
      Expected<Reply> body = handle_.call({PERDURE_OP_PEEK, {after}});
      if (!body && body.error().code == ENOENT) continue;
      if (!body) return std::unexpected(std::move(body).error());
      found.push_back({after, next->numbers.at(1), next->strings.at(0), next->strings.at(1),
                       std::move(body->strings.at(0))});
    }
    return found;
  }
  /// These two give ENOENT unless that message is set aside.
  Expected<> requeue(std::int64_t id) const {
    return handle_.call<void>({PERDURE_OP_REQUEUE, {id}}, detail::nothing);
  }
  Expected<> discard(std::int64_t id) const {
    return handle_.call<void>({PERDURE_OP_DISCARD, {id}}, detail::nothing);
  }
  /// How often a message may be taken before it is set aside.
  Expected<> limit_deliveries(std::int64_t most) const {
    return handle_.call<void>({PERDURE_OP_LIMIT_DELIVERIES, {most}}, detail::nothing);
  }

  [[nodiscard]] Queue under(const Lease& lease) const {
    Queue guarded = *this;
    guarded.handle_ = handle_.under(lease.token());
    return guarded;
  }
  [[nodiscard]] const Handle& handle() const { return handle_; }

 private:
  /// The least time that the server is given to answer.
  static constexpr Nanoseconds last_look = std::chrono::seconds(1);

  Queue(Handle handle, std::string server, std::string name)
      : handle_(std::move(handle)), server_(std::move(server)), name_(std::move(name)) {}

  static Nanoseconds running_time() {
    const Expected<perdure_status> now = status();
    return Nanoseconds(now ? now->running_ns : 0);
  }
  Expected<Reply> await_message(Nanoseconds timeout) const {
    Expected<Reply> found = handle_.start({PERDURE_OP_AWAIT_MESSAGE}).wait_or_cancel(timeout);
    if (found || found.error().code != ETIMEDOUT) return found;
    // A timeout may be too short for any answer, so the queue gets one more look.
    Expected<Reply> last =
        handle_.start({PERDURE_OP_AWAIT_MESSAGE & ~PERDURE_OP_WAIT_BIT}).wait_or_cancel(last_look);
    return !last && last.error().code == EAGAIN ? found : last;
  }
  Call<Message> dequeue_by(std::uint32_t code) const {
    return handle_.start<Message>(
        {code}, [](Reply reply) { return Message(std::move(reply)); },
        [queue = *this](const Reply& reply) {
          queue.give_back(reply, {PERDURE_OP_ENQUEUE, {1}, {reply.strings.at(0)}});
        });
  }
  Call<Job> take_by(std::uint32_t code) const {
    return handle_.start<Job>(
        {code}, [queue = handle_](Reply reply) { return Job(std::move(reply), queue); },
        [queue = *this](const Reply& reply) {
          const Job job(reply, queue.handle_);
          queue.give_back(reply, {PERDURE_OP_RELEASE, {job.id(), 1, job.deliveries()}});
        });
  }
  /// This queue's own handle may be under an ended lease, or held up by a wait.
  void give_back(const Reply& message, const Request& request) const {
    const Expected<Queue> again = open(server_, name_);
    const Expected<Reply> done = (again ? again->handle_ : handle_.under(0)).call(request);
    if (done) return;
    // A destructor has nobody to return this to.
    const std::string text = "perdure: message " + std::to_string(message.numbers.at(0)) +
                             " could not go back to " + name_ + ": " + done.error().message + "\n";
    std::fputs(text.c_str(), stderr);
  }

  Handle handle_;
  std::string server_;
  std::string name_;
};

}  // namespace v1
}  // namespace perdure
