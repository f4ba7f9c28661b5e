#include "servers/queue/queue.h"

#include <fnmatch.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "kit/external/open.h"
#include "kit/sqlite/open.h"
#include "metrics/page.h"
#include "servers/queue/message_store.h"

namespace perdure::servers {
namespace {

using calls::Parting;
using kit::Call;
using kit::Context;
using kit::Outcome;
using kit::success;
using Number = std::int64_t;
using Dequeued = MessageStore::Dequeued;
using Taken = MessageStore::Taken;

// Any other object is a queue's ID.
constexpr kit::Object root{.id = MessageStore::first_queue - 1};
constexpr std::size_t name_bytes_max = 255;
constexpr std::size_t reason_bytes_max = 1024;
constexpr Number usual_deliveries_max = 3;
constexpr std::uint64_t every_call = UINT64_MAX;

Parting::Takes takes_on(const Parting& parting, HandleId handle) {
  const auto found = std::ranges::find(parting.takes(), handle.value(), &Parting::Takes::handle);
  return found == parting.takes().end() ? Parting::Takes{} : *found;
}

bool is_covered(const Taken& taken, std::uint64_t latest, const auto& exceptions) {
  return taken.sequence <= latest && std::ranges::count(exceptions, taken.sequence) == 0;
}

/// The handle whose close lets go of it.
HandleId keeper_of(const Taken& taken, const Parting& parting) {
  const Parting::Takes takes = takes_on(parting, taken.holder.handle);
  const bool is_kept = takes.kept_by() != 0 && is_covered(taken, takes.seen(), takes.unread());
  return is_kept ? HandleId{takes.kept_by()} : taken.holder.handle;
}

class Queues final : public kit::Service {
 public:
  explicit Queues(std::unique_ptr<MessageStore> messages) : messages_(std::move(messages)) {}

  Result<> start(Context&) override {
    TRY(messages_->open());
    may_have_terms_ = std::ranges::any_of(messages_->taken_by({}), &Taken::has_term);
    aside_count_ = messages_->count_aside({});
    return {};
  }

  Result<kit::Object> attach(Context&, std::string_view folder) override {
    if (!folder.empty()) return fail(ENOTDIR, "a queue server has no folders");
    return root;
  }

  Result<Outcome> perform(const Call& call) override {
    if (call.code() == PERDURE_OP_NEXT_MESSAGE) return next_message(call);
    const MessageStore::Queue queue = call.object.id;
    if (!calls::is_read(call.operation)) changed_.push_back(queue);
    if ((queue == root.id) != (call.code() == PERDURE_OP_OPEN_QUEUE)) return kit::unsupported(call);
    switch (call.code()) {
      case PERDURE_OP_OPEN_QUEUE:
        return open_queue(call);
      case PERDURE_OP_ENQUEUE:
        return enqueue(call);
      case PERDURE_OP_DEQUEUE:
        return dequeue(call);
      case PERDURE_OP_UNDO_DEQUEUE:
        undo_take(call);
        return undo_dequeue(call);
      case PERDURE_OP_AWAIT_MESSAGE & ~PERDURE_OP_WAIT_BIT:
        return messages_->count_waiting(queue) > 0 ? Result<Outcome>(success()) : fail(EAGAIN);
      case PERDURE_OP_TAKE:
      case PERDURE_OP_TAKE_FOR:
        return take(call);
      case PERDURE_OP_KEEP_TAKEN:
        return keep_taken(call);
      case PERDURE_OP_RELEASE:
        return undo_take(call) ? success() : finish_with(call);
      case PERDURE_OP_ACK:
      case PERDURE_OP_SET_ASIDE:
        return finish_with(call);
      case PERDURE_OP_QUEUE_LENGTH:
        return success({messages_->count_waiting(queue), messages_->count_taken(queue)});
      case PERDURE_OP_QUEUE_STATUS:
        return success({messages_->count_waiting(queue), messages_->count_taken(queue),
                        messages_->count_aside(queue), deliveries_max(queue)});
      case PERDURE_OP_PEEK:
        return peek(queue, call.number(0));
      case PERDURE_OP_REQUEUE:
        return requeue(call);
      case PERDURE_OP_DISCARD:
        messages_->erase(queue, TRY(pick_up(queue, call.number(0))).id);
        return success();
      case PERDURE_OP_LIMIT_DELIVERIES:
        if (call.number(0) < 1) return fail(EINVAL, "the limit of deliveries is at least 1");
        messages_->set_deliveries_max(queue, call.number(0));
        return success();
      default:
        return kit::unsupported(call);
    }
  }

  void on_parting(const Call& call) override {
    for (const Taken& taken : messages_->taken_by(call.holder.process)) {
      if (call.code() == PERDURE_OP_CLOSE && keeper_of(taken, call.parting) != call.holder.handle) {
        continue;
      }
      recall(call.context, taken, call.parting);
    }
    const ProcessId process = call.holder.process;
    const calls::Claims& claims = call.parting.claims();
    if (call.parting.has_claims()) erase_claimed(process, claims);
    if (call.code() == PERDURE_OP_CLOSE) return;
    for (const Dequeued& one : messages_->dequeued_by(process, every_call)) {
      const bool is_acted_on = std::ranges::binary_search(claims.acted_on(), one.call);
      call.parting.has_claims() ? undo(call, one, is_acted_on) : erase(one);
    }
  }

  void end_all_processes(Context& context) override {
    for (const Dequeued& one : messages_->dequeued_by({}, every_call)) {
      messages_->erase_dequeued(one);
      set_aside(context, {{one.process, {}}, one.queue, one.id, one.deliveries},
                "its server was rebound, and its dequeuer may have been given it already");
    }
    for (const Taken& taken : messages_->taken_by({})) {
      messages_->erase_taken(taken.holder.process, taken.queue, taken.id);
      set_aside(context, taken, "its server was rebound, and its taker may have changed something");
    }
  }

  void list_locks(Context&, const calls::HoldingsQuery& query, calls::Holdings& holdings) override {
    if (!query.has_takers()) return;
    std::set<ProcessId> listed;
    for (const Taken& taken : messages_->taken_by({})) {
      if (taken.has_term || ::fnmatch(query.takers().c_str(), taken.taker.c_str(), 0) != 0)
        continue;
      if (!listed.insert(taken.holder.process).second) continue;
      if (holdings.takers_size() == calls::Holdings::takers_max)
        return holdings.set_is_partial(true);
      calls::Holdings::Taker& taker = *holdings.add_takers();
      taker.set_process(taken.holder.process.bytes());
      taker.set_name(taken.taker);
    }
  }

  bool is_unaffected(const Call& read) override {
    return read.object.id != root.id && std::ranges::count(changed_, read.object.id) == 0;
  }

  bool has_chores() const override { return may_have_terms_ || !damaged_.empty(); }

  // The flag stays set for one more turn, in case this batch is undone.
  Result<> do_chores(Context& context) override {
    for (const MessageStore::Queue queue : std::set(damaged_)) {
      if (const auto sound = pop_sound(context, queue)) {
        offer(context, queue, sound->id, sound->deliveries);
      }
    }
    damaged_.clear();
    may_have_terms_ = false;
    for (const Taken& taken : messages_->taken_by({})) {
      may_have_terms_ = may_have_terms_ || taken.has_term;
      if (!taken.has_term || context.is_standing(taken.holder.process)) continue;
      recall(context, taken, {});
      context.revoke(taken.holder.process);
    }
    return {};
  }

  Result<> before_commit() override {
    if (std::exchange(has_moved_aside_, false)) next_aside_count_ = messages_->count_aside({});
    return {};
  }

  void after_rollback() override { next_aside_count_.reset(); }

  Result<> after_commit() override {
    changed_.clear();
    messages_->on_committed();
    if (next_aside_count_) aside_count_ = *std::exchange(next_aside_count_, std::nullopt);
    return {};
  }

  void report(metrics::Page& page) const override {
    page.gauge("perdure_queue_messages_set_aside",
               "Messages, in all of this server's queues, that wait for an operator.",
               aside_count_);
  }

 private:
  Result<Outcome> open_queue(const Call& call) {
    const std::string_view name = call.string(0);
    if (name.empty() || name.size() > name_bytes_max) {
      return fail(EINVAL, "a queue's name holds 1 to {} bytes", name_bytes_max);
    }
    Outcome outcome;
    *outcome.mutable_opened() = call.context.grant({.id = messages_->find_or_add(name)});
    return outcome;
  }

  Outcome enqueue(const Call& call) {
    const Number id = messages_->add(call.object.id, call.string(0));
    offer(call.context, call.object.id, id, 0);
    return success({id});
  }

  void offer(Context& context, MessageStore::Queue queue, Number id, Number deliveries) {
    messages_->add_waiting(queue, id, deliveries);
    context.wake(queue);
  }

  Result<Outcome> peek(MessageStore::Queue queue, Number id) {
    const Result<std::string> body = messages_->body_of(queue, id);
    if (body) return success({}, {*body});
    if (body.error().code == ENOENT) return fail(ENOENT, "this queue has no message {}", id);
    return fail(EBADMSG, "message {} has been damaged on the server's disk", id);
  }

  /// Sets aside any damaged ones before it.
  std::optional<MessageStore::Message> pop_sound(Context& context, MessageStore::Queue queue) {
    for (;;) {
      auto oldest = messages_->pop_waiting(queue);
      if (!oldest || oldest->body) return oldest;
      damaged_.insert(queue);
      changed_.push_back(queue);
      set_aside(context, {.queue = queue, .id = oldest->id, .deliveries = oldest->deliveries},
                "it has been damaged on the server's disk");
    }
  }

  Result<Outcome> dequeue(const Call& call) {
    const MessageStore::Queue queue = call.object.id;
    const auto oldest = pop_sound(call.context, queue);
    if (!oldest) return fail(EAGAIN);
    Outcome outcome = success({oldest->id}, {*oldest->body});
    if (!call.parting.has_claims()) {
      messages_->erase(queue, oldest->id);
      return outcome;
    }
    erase_claimed(call.holder.process, call.parting.claims());
    messages_->add_dequeued(
        {call.holder.process, call.parting.call(), queue, oldest->id, oldest->deliveries});
    outcome.set_is_kept(true);
    return outcome;
  }

  Outcome undo_dequeue(const Call& call) {
    const auto dequeue = static_cast<std::uint64_t>(call.number(0));
    const std::vector<Dequeued> found = messages_->dequeued_by(call.holder.process, dequeue);
    const bool is_acted_on = call.number(1) == 1;
    if (found.empty() || found.back().call != dequeue) return success({is_acted_on ? 0 : 1});
    undo(call, found.back(), is_acted_on);
    return success({0});
  }

  /// The runtime names a take that was given up by its handle and sequence, since its process may
  /// have taken the same message again. False if the call names none.
  bool undo_take(const Call& call) {
    const HandleId handle{static_cast<std::uint64_t>(call.number(3))};
    if (handle == HandleId{}) return false;
    for (Taken& taken : messages_->taken_by(call.holder.process)) {
      if (taken.holder.handle != handle || taken.queue != call.object.id ||
          std::cmp_not_equal(taken.sequence, call.number(4))) {
        continue;
      }
      messages_->erase_taken(taken.holder.process, taken.queue, taken.id);
      --taken.deliveries;
      put_back(call.context, taken);
    }
    return true;
  }

  void erase_claimed(ProcessId process, const calls::Claims& claims) {
    for (const Dequeued& one : messages_->dequeued_by(process, claims.latest())) {
      if (!std::ranges::binary_search(claims.passed_over(), one.call)) erase(one);
    }
  }

  void erase(const Dequeued& one) {
    messages_->erase_dequeued(one);
    messages_->erase(one.queue, one.id);
  }

  void undo(const Call& call, const Dequeued& one, bool is_acted_on) {
    changed_.push_back(one.queue);
    messages_->erase_dequeued(one);
    Taken taken{call.holder, one.queue, one.id, one.deliveries};
    if (!is_acted_on) return put_back(call.context, taken);
    taken.taker = call.process_name;
    set_aside(call.context, taken, "its dequeuer peeked at it, and may have changed something");
  }

  Result<Outcome> take(const Call& call) {
    if (messages_->count_waiting(call.object.id) == 0) return fail(EAGAIN);
    const bool has_term = call.code() == PERDURE_OP_TAKE_FOR;
    if (has_term) {
      TRY(call.context.stand(call.holder.process, Duration(call.number(0))));
      may_have_terms_ = true;
    }
    const auto oldest = pop_sound(call.context, call.object.id);
    if (!oldest) return fail(EAGAIN);
    const Number deliveries = oldest->deliveries + 1;
    messages_->add_taken({call.holder, call.object.id, oldest->id, deliveries, call.sequence,
                          has_term, std::string(call.process_name)});
    return success({oldest->id, deliveries}, {*oldest->body});
  }

  static Result<Outcome> keep_taken(const Call& call) {
    if (!call.context.is_standing(call.holder.process)) return fail(ENOLCK, "the term has run out");
    TRY(call.context.stand(call.holder.process, Duration(call.number(0))));
    return success();
  }

  /// The taker's own verdict.
  Result<Outcome> finish_with(const Call& call) {
    if (call.string(0).size() > reason_bytes_max && call.code() == PERDURE_OP_SET_ASIDE) {
      return fail(EMSGSIZE, "a reason holds at most {} bytes", reason_bytes_max);
    }
    const Number id = call.number(0);
    // After an operator's requeue, another thread of the same process may have it.
    if (call.number(2) != 0 && id > 0) {
      const auto now = messages_->next_taken(call.object.id, id - 1);
      if (now && now->id == id && now->deliveries != call.number(2)) {
        return fail(ENOENT, "message {} has been taken again", id);
      }
    }
    auto taken = messages_->erase_taken(call.holder.process, call.object.id, id);
    if (!taken) return fail(ENOENT, "this process has not taken message {} from this queue", id);
    if (call.code() == PERDURE_OP_ACK) {
      messages_->erase(taken->queue, id);
    } else if (call.code() == PERDURE_OP_RELEASE && call.number(1) == 1) {
      --taken->deliveries;
      put_back(call.context, *taken);
    } else if (call.code() == PERDURE_OP_RELEASE) {
      try_again(call.context, *taken);
    } else {
      set_aside(call.context, *taken, std::string(call.string(0)));
    }
    // A command that is killed now would leave its lease behind for good.
    if (taken->has_term && messages_->taken_by(call.holder.process).empty()) {
      call.context.revoke(call.holder.process);
    }
    return success();
  }

  /// Decides for a taker that has gone without a verdict.
  void recall(Context& context, Taken taken, const Parting& parting) {
    changed_.push_back(taken.queue);
    messages_->erase_taken(taken.holder.process, taken.queue, taken.id);
    const Parting::Takes takes = takes_on(parting, taken.holder.handle);
    const bool is_tracked = parting.manner() == Parting::TRACKED;
    if (parting.manner() == Parting::UNKNOWN) {
      set_aside(context, taken, "its taker was ended, and may have changed something");
    } else if (is_tracked && is_covered(taken, takes.acted_on(), takes.untouched())) {
      set_aside(context, taken, "its taker changed something, and left without an ack");
    } else if (parting.manner() == Parting::UPGRADED ||
               (is_tracked && !parting.may_have_seen_more() &&
                !is_covered(taken, takes.seen(), takes.unread()))) {
      --taken.deliveries;
      put_back(context, taken);
    } else {
      try_again(context, taken);
    }
  }

  void try_again(Context& context, const Taken& taken) {
    if (taken.deliveries < deliveries_max(taken.queue)) return put_back(context, taken);
    set_aside(context, taken, "it has been taken as often as its queue allows");
  }

  Number deliveries_max(MessageStore::Queue queue) {
    const Number limit = messages_->deliveries_max(queue);
    return limit > 0 ? limit : usual_deliveries_max;
  }

  void put_back(Context& context, const Taken& taken) {
    offer(context, taken.queue, taken.id, taken.deliveries);
    context.note("requeue", taken.holder, taken.queue, success({taken.id}));
  }

  void set_aside(Context& context, const Taken& taken, std::string reason) {
    context.note("set_aside", taken.holder, taken.queue, success({taken.id}, {reason}));
    messages_->add_aside({taken.queue, taken.id, taken.deliveries, context.wall_time(), taken.taker,
                          std::move(reason)});
    has_moved_aside_ = true;
  }

  Result<MessageStore::Aside> pick_up(MessageStore::Queue queue, Number id) {
    auto aside = messages_->erase_aside(queue, id);
    if (!aside) return fail(ENOENT, "this queue has set no message {} aside", id);
    has_moved_aside_ = true;
    return *std::move(aside);
  }

  Result<Outcome> requeue(const Call& call) {
    const Number id = call.number(0);
    if (call.number(1) != 0 && id > 0) {
      if (const auto taken = messages_->next_taken(call.object.id, id - 1);
          taken && taken->id == id) {
        messages_->erase_taken(taken->holder.process, taken->queue, id);
        put_back(call.context, *taken);
        return success();
      }
    }
    offer(call.context, call.object.id, id, TRY(pick_up(call.object.id, id)).deliveries);
    return success();
  }

  Result<Outcome> next_message(const Call& call) {
    const auto queue = call.object.id == root.id ? std::nullopt : std::optional(call.object.id);
    if (call.number(1) == 0) {
      if (const auto one = messages_->next_aside(queue, call.number(0))) {
        return success({one->id, one->deliveries, one->wall_time.count()},
                       {one->taker, one->reason, messages_->name_of(one->queue)});
      }
    } else if (const auto one = messages_->next_taken(queue, call.number(0))) {
      return success({one->id, one->deliveries, 0},
                     {one->taker, "", messages_->name_of(one->queue)});
    }
    return fail(ENOENT, "no more messages follow");
  }

  std::unique_ptr<MessageStore> messages_;
  /// The queues that this batch may have changed.
  std::vector<MessageStore::Queue> changed_;
  /// Those that may begin with a damaged message, since a call that finds no sound one is undone.
  std::set<MessageStore::Queue> damaged_;
  bool may_have_terms_ = false;
  bool has_moved_aside_ = false;
  std::optional<Number> next_aside_count_;
  /// As committed, for the thread that reports it.
  std::atomic<Number> aside_count_ = 0;
};

constexpr const char* kind = "queue";
constexpr auto make_queues = [](auto& database) {
  return std::make_unique<Queues>(make_message_store(database));
};

}  // namespace

Result<kit::Program> open_queue(const Path& folder) {
  return kit::sqlite::open_program(folder, kind, make_queues);
}

Result<kit::Program> open_redis_queue(const std::string& url, kit::external::Claim& claim) {
  return kit::external::open_program<kit::redis::Database>(url, claim, kind, redis_format,
                                                           make_queues);
}

}  // namespace perdure::servers
