#include "kernel/requests.h"

#include <algorithm>

#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr Duration cancel_wait_max = 1s;

}  // namespace

std::size_t requests_max(outside::Emulation emulation) {
  return (emulation.has(quirk::fewer_calls) ? outside::old_calls_max : outside::calls_max) - 256;
}

void Requests::add(CallId call, Request request) {
  request.timing = request.timeout > 0ns;
  if (request.timing) outside_.calls.set_timeout(call, request.timeout);
  requests_.emplace_hint(requests_.end(), call, request);
  reindex(call);
}

const Request* Requests::find(CallId call, int owner) const {
  const auto found = requests_.find(call);
  return found != requests_.end() && found->second.owner == owner ? &found->second : nullptr;
}

int Requests::thread_of(CallId call) const {
  const auto found = requests_.find(call);
  return found == requests_.end() ? 0 : found->second.thread;
}

bool Requests::only_await_messages() const {
  return std::ranges::all_of(requests_, [&](const auto& entry) {
    const auto& [call, request] = entry;
    if (ready_.contains(call)) return !request.awaited;
    return (request.is_waiting_take || request.is_waiting_dequeue) && !request.timing;
  });
}

void Requests::await(CallId call, Duration timeout) {
  Request& request = requests_.at(call);
  // A wait that a signal handler cut short carries on with what is left of its timeout.
  if (std::exchange(request.awaited, true) || outside_.calls.answer(call) != nullptr) return;
  if (request.is_giving_up) return;
  if (timeout == 0ns) {
    if (request.timing) return;
    timeout = request.timeout;
  }
  request.timing = timeout > 0ns;
  if (request.timing) outside_.calls.set_timeout(call, timeout);
  reindex(call);
}

void Requests::cancel(CallId call, outside::Emulation emulation) {
  Request& request = requests_.at(call);
  if (request.journal_end || outside_.calls.answer(call) != nullptr) return;
  outside_.calls.cancel(call);
  const bool can_be_undone = request.is_waiting_take ||
                             (!emulation.has(quirk::removals_not_abandoned) &&
                              (request.is_take || outside_.messages.is_immediate_dequeue(call)));
  if (!can_be_undone || request.is_giving_up || !outside_.calls.has_room_to_abandon()) return;
  request.is_giving_up = request.timing = true;
  outside_.calls.set_timeout(call, cancel_wait_max);
  reindex(call);
}

bool Requests::withdraws_timeout(CallId call, const Request& request) {
  return request.timing && !request.is_giving_up && outside_.calls.withdraw_timeout(call);
}

void Requests::withdraw_outdated_timeout(CallId call) {
  if (ready_.contains(call) && withdraws_timeout(call, requests_.at(call))) ready_.erase(call);
}

void Requests::withdraw_outdated_timeouts(int owner, std::size_t wanted) {
  std::vector<CallId> withdrawn;
  for (const CallId call : ready_) {
    if (wanted == 0) break;
    const Request& request = requests_.at(call);
    if (request.owner != owner || request.awaited || request.is_borrowed) continue;
    if (withdraws_timeout(call, request)) {
      withdrawn.push_back(call);
    } else {
      --wanted;
    }
  }
  for (const CallId call : withdrawn) ready_.erase(call);
}

void Requests::on_reported(CallId call) {
  ready_.erase(call);
  if (outside_.calls.answer(call) != nullptr || requests_.at(call).is_giving_up) {
    requests_.erase(call);
    outside_.calls.forget(call);
  } else {
    Request& request = requests_.at(call);
    request.timing = false;
    request.awaited = false;
  }
}

void Requests::on_read(CallId call, int thread) {
  Request& request = requests_.at(call);
  if (!request.is_take || request.holds) return;
  const auto& numbers = outside_.calls.answer(call)->outcome.numbers();
  if (numbers.empty()) return;
  request.holds = numbers[0];
  // A stored answer of release 0.1.0 has no count of deliveries.
  held_.on_taken(numbers[0], {request.handle, thread, request.owner, numbers.size() > 1});
}

void Requests::on_let_go(CallId call, std::int64_t message, int error) {
  held_.on_let_go(requests_.at(call).handle, message, error,
                  [&](HandleId other) { return outside_.messages.has_same_server(call, other); });
}

void Requests::follow_unread_acks() {
  for (const CallId call : ready_) {
    Request& request = requests_.at(call);
    const outside::Answer* answer = request.lets_go_of ? outside_.calls.answer(call) : nullptr;
    if (answer == nullptr) continue;
    on_let_go(call, *request.lets_go_of, answer->outcome.error());
    request.lets_go_of.reset();
  }
}

Result<CallId> Requests::give_back(CallId call) {
  const CallId back = TRY(outside_.calls.give_back(call));
  const Request& request = requests_.at(call);
  if (request.holds)
    held_.on_let_go(request.handle, *request.holds, 0, [](HandleId) { return false; });
  ready_.erase(call);
  requests_.erase(call);
  return back;
}

bool Requests::abandon_if_held_up(CallId call) {
  const HandleId handle = requests_.at(call).handle;
  const auto waits = [&](const auto& entry) {
    const auto& [id, request] = entry;
    return request.handle == handle && (request.is_waiting_take || request.is_waiting_dequeue) &&
           outside_.calls.answer(id) == nullptr;
  };
  const auto own = requests_.find(call);
  if (!waits(*own) || std::none_of(requests_.begin(), own, waits)) return false;
  if (!outside_.calls.has_room_to_abandon()) return false;
  outside_.calls.abandon(call);
  ready_.erase(call);
  requests_.erase(call);
  return true;
}

Result<> Requests::borrow(CallId call) {
  Request& request = requests_.at(call);
  const outside::Answer* answer = outside_.calls.answer(call);
  if (!request.is_dequeue || answer == nullptr || answer->outcome.error() != 0) return fail(ENOMSG);
  request.is_borrowed = true;
  return {};
}

Result<> Requests::abandon_dequeue(CallId call) {
  if (!requests_.at(call).is_dequeue || outside_.calls.answer(call) == nullptr) return fail(ENOMSG);
  outside_.calls.abandon(call);
  ready_.erase(call);
  requests_.erase(call);
  return {};
}

void Requests::on_closed(HandleId handle) {
  for (auto& [call, request] : requests_) {
    if (request.is_take && request.handle == handle) request.is_let_go = true;
    // By the time of its result, another thread may have taken the message again.
    if (request.lets_go_of && held_.holds(handle, *request.lets_go_of) &&
        (request.handle == handle || !held_.holds(request.handle, *request.lets_go_of))) {
      request.lets_go_of.reset();
    }
  }
  held_.on_closed(handle);
}

void Requests::abandon(int owner, bool is_survived) {
  for (const auto& [call, request] : std::exchange(requests_, {})) {
    if (request.owner != owner) {
      requests_.emplace_hint(requests_.end(), call, request);
      continue;
    }
    const outside::Answer* answer = outside_.calls.answer(call);
    if (answer != nullptr && answer->opened) outside_.calls.close(*answer->opened);
    if (is_survived) outside_.messages.expect_work_on(call);
    outside_.calls.abandon(call);
    ready_.erase(call);
  }
}

void Requests::gather_news() {
  for (const CallId call : outside_.calls.take_news()) news_.insert(call);
}

bool Requests::outside_has_news() {
  gather_news();
  return !news_.empty() || !indexed_;
}

void Requests::refresh() {
  gather_news();
  for (const CallId call : news_) reindex(call);
  news_.clear();
  if (std::exchange(indexed_, true)) return;
  for (auto& [call, request] : requests_) {
    // A checkpoint of release 0.1.0 does not say.
    request.is_take = request.is_take || outside_.messages.is_take(call);
    reindex(call);
  }
}

bool Requests::has_result(HandleId handle) const {
  return std::ranges::any_of(ready_, [&](CallId call) {
    const Request& request = requests_.at(call);
    return request.handle == handle && !request.is_borrowed;
  });
}

bool Requests::has_news() const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    return !ready_.contains(entry.first) && is_ready(entry.first, entry.second);
  });
}

bool Requests::is_ready(CallId call, const Request& request) const {
  return outside_.calls.answer(call) != nullptr ||
         (request.timing && outside_.calls.timed_out(call));
}

void Requests::reindex(CallId call) {
  const auto found = requests_.find(call);
  if (found == requests_.end()) return;
  if (is_ready(call, found->second)) {
    ready_.insert(call);
  } else {
    ready_.erase(call);
  }
}

void Requests::save(SavedKernel& saved) const {
  held_.save(saved);
  for (const auto& [call, request] : requests_) {
    SavedRequest& entry = *saved.add_requests();
    entry.set_call(call.value());
    entry.set_owner(request.owner);
    entry.set_handle(request.handle.value());
    entry.set_timeout_ns(request.timeout.count());
    entry.set_timing(request.timing);
    entry.set_awaited(request.awaited);
    if (request.journal_end) entry.set_journal_end(*request.journal_end);
    if (request.lets_go_of) entry.set_lets_go_of(*request.lets_go_of);
    if (request.holds) entry.set_holds(*request.holds);
    entry.set_is_take(request.is_take);
    entry.set_is_dequeue(request.is_dequeue);
    entry.set_is_let_go(request.is_let_go);
    entry.set_is_waiting_take(request.is_waiting_take);
    entry.set_is_waiting_dequeue(request.is_waiting_dequeue);
    entry.set_is_giving_up(request.is_giving_up);
    entry.set_kept_messages(request.kept_messages);
    entry.set_thread(request.thread);
    entry.set_is_borrowed(request.is_borrowed);
  }
}

void Requests::restore(const SavedKernel& saved) {
  held_.restore(saved);
  for (const SavedRequest& entry : saved.requests()) {
    Request& request = requests_[CallId{entry.call()}];
    request = {entry.owner(), HandleId{entry.handle()}, Duration{entry.timeout_ns()},
               entry.timing(), entry.awaited()};
    if (entry.has_journal_end()) request.journal_end = entry.journal_end();
    if (entry.has_lets_go_of()) request.lets_go_of = entry.lets_go_of();
    if (entry.has_holds()) request.holds = entry.holds();
    request.is_take = entry.is_take();
    request.is_dequeue = entry.is_dequeue() || entry.is_waiting_dequeue();
    request.is_let_go = entry.is_let_go();
    request.is_waiting_take = entry.is_waiting_take();
    request.is_waiting_dequeue = entry.is_waiting_dequeue();
    request.is_giving_up = entry.is_giving_up();
    request.kept_messages = entry.kept_messages();
    request.thread = entry.thread();
    request.is_borrowed = entry.is_borrowed();
  }
  indexed_ = false;
}

}  // namespace perdure::kernel
