// Queues of messages.
#pragma once

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <memory>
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
  /// Whoever enqueued it under a key can fetch the result. EMSGSIZE past PERDURE_RESULT_MAX.
  Expected<> ack(std::string_view result) const {
    return queue_.call<void>({PERDURE_OP_ACK, {id(), 0, deliveries_}, {result}}, detail::nothing);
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

/// What was enqueued under a key. If it is `repeated`, nothing was added this time.
struct Enqueued {
  /// The other messages of a batch follow it.
  std::int64_t id;
  std::int64_t count;
  bool repeated;
};

enum class JobState : std::uint8_t {
  waiting = PERDURE_JOB_WAITING,
  taken = PERDURE_JOB_TAKEN,
  set_aside = PERDURE_JOB_SET_ASIDE,
  done = PERDURE_JOB_DONE,
  discarded = PERDURE_JOB_DISCARDED,
  dequeued = PERDURE_JOB_DEQUEUED,
};

struct JobStatus {
  std::int64_t id;
  JobState state;
  /// What was passed to `ack`, or why it is set aside.
  std::string result;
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

  /// An enqueue that happens once for its key, whichever process or command sends it. EEXIST if the
  /// key was used with another body, and EDQUOT if the queue has no space for more keys.
  Expected<Enqueued> enqueue_once(std::string_view key, std::string_view body) const {
    return handle_.call<Enqueued>({PERDURE_OP_ENQUEUE_ONCE, {}, {body, key}}, enqueued);
  }
  Call<Enqueued> start_enqueue_once(std::string_view key, std::string_view body) const {
    return handle_.start<Enqueued>({PERDURE_OP_ENQUEUE_ONCE, {}, {body, key}}, enqueued);
  }
  /// The same for up to PERDURE_BATCH_MAX messages, which are added together or not at all.
  Expected<Enqueued> enqueue_batch_once(std::string_view key,
                                        const std::vector<std::string>& bodies) const {
    std::string packed;
    for (const std::string& body : bodies) {
      const auto size = static_cast<std::uint32_t>(body.size());
      packed.append(reinterpret_cast<const char*>(&size), sizeof size).append(body);
    }
    return handle_.call<Enqueued>({PERDURE_OP_ENQUEUE_BATCH_ONCE, {}, {packed, key}}, enqueued);
  }

  /// How the job under a key stands. `index` is its place in a batch. ENOENT for an unknown key.
  [[nodiscard]] Expected<JobStatus> job(std::string_view key, std::int64_t index = 0) const {
    return handle_.call<JobStatus>({PERDURE_OP_JOB, {index}, {key}}, job_status);
  }
  /// The same, once it is neither waiting nor taken.
  Expected<JobStatus> await_job(std::string_view key, std::int64_t index = 0,
                                Timeout timeout = {}) const {
    return handle_.start<JobStatus>({PERDURE_OP_JOB_WAIT, {index}, {key}}, job_status)
        .wait_or_cancel(timeout);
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
  Expected<Job> take(Timeout timeout = {}) const {
    if (timeout && *is_away_) {
      // Each take that is given up stays in the node until the server is back, and a read does not.
      const Nanoseconds start = running_time();
      const Expected<Reply> look = look_for_message(std::max(*timeout, last_look));
      if (!look && look.error().code == ETIMEDOUT) return std::unexpected(look.error());
      *is_away_ = false;
      *timeout -= running_time() - start;
    }
    Call<Job> call = start_take();
    Expected<Job> got = call.wait(timeout);
    if (!call.in_flight()) return got;
    const Nanoseconds cancelled_at = running_time();
    call.cancel();
    Expected<Job> decided = call.wait();
    if (decided || decided.error().code != ECANCELED) return decided;
    *is_away_ = running_time() - cancelled_at >= last_look;
    return got;
  }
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
      if (!body && body.error().code != EBADMSG) return std::unexpected(std::move(body).error());
      // One that is damaged has an empty body.
      found.push_back({after, next->numbers.at(1), next->strings.at(0), next->strings.at(1),
                       body ? std::move(body->strings.at(0)) : std::string()});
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
    guarded.handle_ = lease.guard(handle_);
    return guarded;
  }
  [[nodiscard]] const Handle& handle() const { return handle_; }

 private:
  /// The least time that the server is given to answer.
  static constexpr Nanoseconds last_look = std::chrono::seconds(1);

  Queue(Handle handle, std::string server, std::string name)
      : handle_(std::move(handle)), server_(std::move(server)), name_(std::move(name)) {}

  static Enqueued enqueued(const Reply& reply) {
    return {reply.numbers.at(0), reply.numbers.at(1), reply.numbers.at(2) != 0};
  }
  static JobStatus job_status(Reply reply) {
    return {reply.numbers.at(0), static_cast<JobState>(reply.numbers.at(1)),
            std::move(reply.strings.at(0))};
  }
  static Nanoseconds running_time() {
    const Expected<perdure_status> now = status();
    return Nanoseconds(now ? now->running_ns : 0);
  }
  Expected<Reply> await_message(Nanoseconds timeout) const {
    Expected<Reply> found = handle_.start({PERDURE_OP_AWAIT_MESSAGE}).wait_or_cancel(timeout);
    if (found || found.error().code != ETIMEDOUT) return found;
    // A timeout may be too short for any answer, so the queue gets one more look.
    Expected<Reply> last = look_for_message(last_look);
    return !last && last.error().code == EAGAIN ? found : last;
  }
  Expected<Reply> look_for_message(Nanoseconds timeout) const {
    return handle_.start({PERDURE_OP_AWAIT_MESSAGE & ~PERDURE_OP_WAIT_BIT}).wait_or_cancel(timeout);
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
  /// The last take that timed out was given up without a word from the server.
  std::shared_ptr<std::atomic<bool>> is_away_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace v1
}  // namespace perdure
