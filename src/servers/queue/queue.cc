#include "servers/queue/queue.h"

#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "calls/jobs.h"
#include "kit/external/open.h"
#include "kit/sqlite/open.h"
#include "servers/queue/keys.h"
#include "servers/queue/message_store.h"
#include "servers/queue/statistics.h"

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
using Time = MessageStore::Time;

// Any other object is a queue's ID.
constexpr kit::Object root{.id = MessageStore::first_queue - 1};
constexpr std::size_t name_bytes_max = 255;
constexpr std::size_t reason_bytes_max = 1024;
constexpr Number usual_deliveries_max = 3;
constexpr std::uint64_t every_call = UINT64_MAX;
/// A commit ends once keyed batches have added so many messages to it.
constexpr std::size_t batched_per_commit_max = 2000;
/// How long a caller that was told of a message has to fetch it, before all the others are told.
constexpr Duration head_start = 250ms;

/// What PERDURE_OP_AWAIT_MESSAGE waits on. The queue's own waiters, which take, come first.
std::uint64_t arrivals_in(MessageStore::Queue queue) { return queue | std::uint64_t{1} << 62; }
/// What PERDURE_OP_JOB_WAIT waits on.
std::uint64_t outcome_of(Number id) {
  return static_cast<std::uint64_t>(id) | std::uint64_t{1} << 63;
}

Time time_of(const Context& context) { return std::chrono::floor<Time>(context.wall_time()); }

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
  Queues(std::unique_ptr<MessageStore> messages, std::unique_ptr<KeyStore> keys)
      : messages_(std::move(messages)), keys_(std::move(keys)) {}

  Result<> start(Context& context) override {
    TRY(messages_->open());
    TRY(keys_.open(context.running_time(), context.wall_time()));
    may_have_terms_ = std::ranges::any_of(messages_->taken_by({}), &Taken::has_term);
    statistics_.load(context.wall_time());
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
      case PERDURE_OP_ENQUEUE_ONCE:
        return enqueue_once(call, {call.string(0)});
      case PERDURE_OP_ENQUEUE_BATCH_ONCE:
        return enqueue_once(call, TRY(calls::unpack_batch(call.string(0))));
      case PERDURE_OP_JOB:
        return describe_job(call);
      case PERDURE_OP_KEEP_KEYS: {
        const KeyStore::Terms terms =
            TRY(keys_.change_terms(queue, call.number(0), call.number(1)));
        return success({terms.keep / 1s, terms.bytes_max});
      }
      case PERDURE_OP_DEQUEUE:
        return dequeue(call);
      case PERDURE_OP_UNDO_DEQUEUE:
        undo_take(call);
        return undo_dequeue(call);
      case PERDURE_OP_AWAIT_MESSAGE & ~PERDURE_OP_WAIT_BIT:
        return await_message(call);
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
        finish(call.context, queue, TRY(pick_up(queue, call.number(0))).id, PERDURE_JOB_DISCARDED);
        return success();
      case PERDURE_OP_LIMIT_DELIVERIES:
        if (call.number(0) < 1) return fail(EINVAL, "the limit of deliveries is at least 1");
        messages_->set_deliveries_max(queue, call.number(0));
        return success();
      default:
        return kit::unsupported(call);
    }
  }

  bool rivals_waiters(const calls::Operation& operation) const override {
    const std::uint32_t code = operation.code() & ~PERDURE_OP_WAIT_BIT;
    return code == PERDURE_OP_DEQUEUE || code == PERDURE_OP_TAKE || code == PERDURE_OP_TAKE_FOR;
  }

  kit::WhenFull when_full(const Call& call) const override {
    const bool adds = call.code() == PERDURE_OP_ENQUEUE_ONCE ||
                      call.code() == PERDURE_OP_ENQUEUE_BATCH_ONCE ||
                      (call.code() == PERDURE_OP_ACK && leaves_more(call));
    return adds ? kit::WhenFull::wait : Service::when_full(call);
  }

  /// Of an ack. Many such would use up the reserve, and then nothing could be removed.
  [[nodiscard]] bool leaves_more(const Call& call) const {
    const std::size_t bytes = call.string(0).size();
    const Number id = call.number(0);
    return bytes > reason_bytes_max && keys_.keeps_result_of(call.object.id, id) &&
           bytes > reason_bytes_max + messages_->body_of(call.object.id, id).value_or("").size();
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
    erase_claimed(call);
    if (call.code() == PERDURE_OP_CLOSE) return;
    for (const Dequeued& one : messages_->dequeued_by(process, every_call)) {
      const bool is_acted_on = std::ranges::binary_search(claims.acted_on(), one.call);
      call.parting.has_claims() ? undo(call, one, is_acted_on) : erase(call.context, one);
    }
  }

  void end_all_processes(Context& context) override {
    for (const Dequeued& one : messages_->dequeued_by({}, every_call)) {
      messages_->erase_dequeued(one);
      set_aside(context, {{one.process, {}}, one.queue, one.id, one.deliveries},
                "its server was rebound, and its dequeuer may have been given it already");
    }
    for (const Taken& taken : messages_->taken_by({})) {
      erase_taken(taken.holder.process, taken.queue, taken.id);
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
    if (read.code() == PERDURE_OP_JOB && keys_.has_erased()) return false;
    return read.object.id != root.id && std::ranges::count(changed_, read.object.id) == 0;
  }

  bool has_chores() const override {
    return may_have_terms_ || !damaged_.empty() || !announced_.empty() || !claimed_.empty() ||
           keys_.may_have_any();
  }

  // The flag stays set for one more turn, in case this batch is undone.
  Result<> do_chores(Context& context) override {
    for (const MessageStore::Queue queue : std::set(damaged_)) {
      if (const auto sound = pop_sound(context, queue)) {
        offer(context, queue, sound->id, sound->deliveries, sound->added);
      }
    }
    damaged_.clear();
    erase_noted_claims(context);
    keys_.expire(context.running_time());
    announce_again(context);
    if (!std::exchange(may_have_terms_, false)) return {};
    for (const Taken& taken : messages_->taken_by({})) {
      may_have_terms_ = may_have_terms_ || taken.has_term;
      if (!taken.has_term || context.is_standing(taken.holder.process)) continue;
      recall(context, taken, {});
      context.revoke(taken.holder.process);
    }
    return {};
  }

  bool needs_commit() const override { return keys_.needs_commit(); }

  Result<> before_commit() override {
    keys_.before_commit();
    statistics_.before_commit();
    return {};
  }

  void after_rollback() override {
    keys_.after_rollback();
    statistics_.after_rollback();
  }

  Result<> after_commit() override {
    changed_.clear();
    batched_ = 0;
    messages_->on_committed();
    keys_.on_committed();
    statistics_.after_commit();
    return {};
  }

  void report(metrics::Page& page) const override {
    statistics_.report(page, std::chrono::system_clock::now().time_since_epoch());
  }

 private:
  Result<Outcome> open_queue(const Call& call) {
    const std::string_view name = call.string(0);
    if (name.empty() || name.size() > name_bytes_max) {
      return fail(EINVAL, "a queue's name holds 1 to {} bytes", name_bytes_max);
    }
    const MessageStore::Queue queue = messages_->find_or_add(name);
    statistics_.note_opened(queue, name);
    Outcome outcome;
    *outcome.mutable_opened() = call.context.grant({.id = queue});
    return outcome;
  }

  Outcome enqueue(const Call& call) {
    const Number id = messages_->add(call.object.id, call.string(0));
    offer(call.context, call.object.id, id, 0, time_of(call.context));
    return success({id});
  }

  void offer(Context& context, MessageStore::Queue queue, Number id, Number deliveries,
             Time added) {
    messages_->add_waiting(queue, id, deliveries, added);
    statistics_.note_changed(queue);
    context.wake(queue);
    if (!has_had_awaiters_) return;
    context.wake_one(arrivals_in(queue));
    announced_.try_emplace(queue, context.running_time());
  }

  /// For a message that returns with no time of its own. It goes to the front, where a later time
  /// would hide how long the others have waited.
  Time time_for_return(const Context& context, MessageStore::Queue queue) {
    return messages_->count_waiting(queue) > 0 ? messages_->first_added(queue) : time_of(context);
  }

  std::optional<Taken> erase_taken(ProcessId process, MessageStore::Queue queue, Number id) {
    auto taken = messages_->erase_taken(process, queue, id);
    if (taken) statistics_.note_job(queue, id);
    return taken;
  }

  Result<Outcome> await_message(const Call& call) {
    if (messages_->count_waiting(call.object.id) > 0) return success();
    has_had_awaiters_ = true;
    call.context.wait_on(arrivals_in(call.object.id));
    return fail(EAGAIN);
  }

  /// The caller that was told of a message may never come for it.
  void announce_again(Context& context) {
    std::erase_if(announced_, [&](const auto& one) {
      const auto& [queue, since] = one;
      if (context.running_time() - since < head_start) return false;
      context.wake(arrivals_in(queue));
      return true;
    });
  }

  Result<Outcome> enqueue_once(const Call& call, const std::vector<std::string_view>& bodies) {
    const MessageStore::Queue queue = call.object.id;
    Keys::Key key =
        TRY(keys_.claim({queue, std::string(call.string(2)), std::string(call.string(1))},
                        call.code(), call.string(0), std::ssize(bodies)));
    if (key.first != 0) return success({key.first, key.count, 1});
    for (const std::string_view body : bodies) {
      const Number id = messages_->add(queue, body);
      if (key.first == 0) key.first = id;
      offer(call.context, queue, id, 0, time_of(call.context));
    }
    keys_.add(key, call.context.running_time());
    batched_ += bodies.size();
    if (batched_ >= batched_per_commit_max) call.context.end_batch();
    return success({key.first, key.count, 0});
  }

  Result<Outcome> describe_job(const Call& call) {
    const MessageStore::Queue queue = call.object.id;
    const Keys::Key key =
        TRY(keys_.find({queue, std::string(call.string(1)), std::string(call.string(0))}));
    if (call.number(0) < 0 || call.number(0) >= key.count) {
      return fail(ENOENT, "that key's jobs have the indexes 0 to {}", key.count - 1);
    }
    const Number id = key.first + call.number(0);
    const auto report = [&](Number state, std::string_view text = {}) {
      return success({id, state, key.count, key.unfinished}, {text});
    };
    if (const auto ending = keys_.ending_of(key, id)) return report(ending->state, ending->result);
    const auto taken = messages_->next_taken(queue, id - 1);
    const bool is_taken = (taken && taken->id == id) || messages_->is_dequeued(queue, id);
    if (!is_taken && messages_->count_aside(queue) > 0) {
      const auto aside = messages_->next_aside(queue, id - 1);
      if (aside && aside->id == id) return report(PERDURE_JOB_SET_ASIDE, aside->reason);
    }
    if (!calls::may_wait(call.operation))
      return report(is_taken ? PERDURE_JOB_TAKEN : PERDURE_JOB_WAITING);
    call.context.wait_on(outcome_of(id));
    return fail(EAGAIN);
  }

  /// The one way in which a message leaves for good.
  void finish(Context& context, MessageStore::Queue queue, Number id, int state,
              std::string_view result = {}) {
    messages_->erase(queue, id);
    if (!keys_.finish(queue, id, state, result, context.running_time())) return;
    changed_.push_back(queue);
    context.wake(outcome_of(id));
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
      if (oldest) statistics_.note_changed(queue);
      if (!announced_.empty() && messages_->count_waiting(queue) == 0) announced_.erase(queue);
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
    if (!oldest) {
      for (const Dequeued& one : claimed_by(call)) claimed_[one.process].insert(one.call);
      return fail(EAGAIN);
    }
    Outcome outcome = success({oldest->id}, {*oldest->body});
    if (!call.parting.has_claims()) {
      finish(call.context, queue, oldest->id, PERDURE_JOB_DEQUEUED);
      return outcome;
    }
    erase_claimed(call);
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
      erase_taken(taken.holder.process, taken.queue, taken.id);
      --taken.deliveries;
      put_back(call.context, taken);
    }
    return true;
  }

  std::vector<Dequeued> claimed_by(const Call& call) {
    if (!call.parting.has_claims()) return {};
    const calls::Claims& claims = call.parting.claims();
    std::vector<Dequeued> found = messages_->dequeued_by(call.holder.process, claims.latest());
    std::erase_if(found, [&](const Dequeued& one) {
      return std::ranges::binary_search(claims.passed_over(), one.call);
    });
    return found;
  }

  void erase_claimed(const Call& call) {
    for (const Dequeued& one : claimed_by(call)) erase(call.context, one);
  }

  // A note stays for one more turn, in case this batch is undone.
  void erase_noted_claims(Context& context) {
    for (auto next = claimed_.begin(); next != claimed_.end();) {
      const ProcessId process = next->first;
      const std::set<std::uint64_t> calls = std::exchange(next->second, {});
      std::vector<Dequeued> left = messages_->dequeued_by(process, *calls.rbegin());
      std::erase_if(left, [&](const Dequeued& one) { return !calls.contains(one.call); });
      for (const Dequeued& one : left) {
        erase(context, one);
        next->second.insert(one.call);
      }
      next = left.empty() ? claimed_.erase(next) : std::next(next);
    }
  }

  void erase(Context& context, const Dequeued& one) {
    messages_->erase_dequeued(one);
    finish(context, one.queue, one.id, PERDURE_JOB_DEQUEUED);
  }

  void undo(const Call& call, const Dequeued& one, bool is_acted_on) {
    changed_.push_back(one.queue);
    messages_->erase_dequeued(one);
    Taken taken{call.holder, one.queue, one.id, one.deliveries};
    taken.added = time_for_return(call.context, one.queue);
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
                          has_term, std::string(call.process_name), oldest->added,
                          time_of(call.context)});
    statistics_.note_job(call.object.id, oldest->id);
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
    if (call.string(0).size() > PERDURE_RESULT_MAX && call.code() == PERDURE_OP_ACK) {
      return fail(EMSGSIZE, "a result holds at most {} bytes, so the job is still taken",
                  +PERDURE_RESULT_MAX);
    }
    const Number id = call.number(0);
    // After an operator's requeue, another thread of the same process may have it.
    if (call.number(2) != 0 && id > 0) {
      const auto now = messages_->next_taken(call.object.id, id - 1);
      if (now && now->id == id && now->deliveries != call.number(2)) {
        return fail(ENOENT, "message {} has been taken again", id);
      }
    }
    auto taken = erase_taken(call.holder.process, call.object.id, id);
    if (!taken) return fail(ENOENT, "this process has not taken message {} from this queue", id);
    if (call.code() == PERDURE_OP_ACK) {
      // `perdure queue dequeue` borrows a message while it prints it, and does no work on it.
      const bool is_dequeue = call.is_command && taken->has_term;
      finish(call.context, taken->queue, id, is_dequeue ? PERDURE_JOB_DEQUEUED : PERDURE_JOB_DONE,
             call.string(0));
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
    erase_taken(taken.holder.process, taken.queue, taken.id);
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
    offer(context, taken.queue, taken.id, taken.deliveries, taken.added);
    context.note("requeue", taken.holder, taken.queue, success({taken.id}));
  }

  void set_aside(Context& context, const Taken& taken, std::string reason) {
    context.note("set_aside", taken.holder, taken.queue, success({taken.id}, {reason}));
    messages_->add_aside({taken.queue, taken.id, taken.deliveries, context.wall_time(), taken.taker,
                          std::move(reason)});
    context.wake(outcome_of(taken.id));
    statistics_.note_changed(taken.queue);
  }

  Result<MessageStore::Aside> pick_up(MessageStore::Queue queue, Number id) {
    auto aside = messages_->erase_aside(queue, id);
    if (!aside) return fail(ENOENT, "this queue has set no message {} aside", id);
    statistics_.note_changed(queue);
    return *std::move(aside);
  }

  Result<Outcome> requeue(const Call& call) {
    const Number id = call.number(0);
    if (call.number(1) != 0 && id > 0) {
      if (const auto taken = messages_->next_taken(call.object.id, id - 1);
          taken && taken->id == id) {
        erase_taken(taken->holder.process, taken->queue, id);
        put_back(call.context, *taken);
        return success();
      }
    }
    offer(call.context, call.object.id, id, TRY(pick_up(call.object.id, id)).deliveries,
          time_for_return(call.context, call.object.id));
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
      return success({one->id, one->deliveries, Duration(one->taken_at).count()},
                     {one->taker, "", messages_->name_of(one->queue)});
    }
    return fail(ENOENT, "no more messages follow");
  }

  std::unique_ptr<MessageStore> messages_;
  Keys keys_;
  QueueStatistics statistics_{*messages_};
  /// The queues that this batch may have changed.
  std::vector<MessageStore::Queue> changed_;
  /// Those that may begin with a damaged message, since a call that finds no sound one is undone.
  std::set<MessageStore::Queue> damaged_;
  /// Those with a message that only some callers of PERDURE_OP_AWAIT_MESSAGE were told of, and
  /// when.
  std::map<MessageStore::Queue, Duration> announced_;
  /// The dequeues that were claimed in a call which found its queue empty, and so changed nothing.
  std::map<ProcessId, std::set<std::uint64_t>> claimed_;
  bool has_had_awaiters_ = false;
  std::size_t batched_ = 0;
  bool may_have_terms_ = false;
};

constexpr const char* kind = "queue";
constexpr auto make_queues = [](auto& database) {
  return std::make_unique<Queues>(make_message_store(database), make_key_store(database));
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
