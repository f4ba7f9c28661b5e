#include "tests/call_sim/program.h"

#include "base/hash.h"
#include "base/invariant.h"

namespace perdure::call_sim {
namespace {

using calls::make_operation;

constexpr std::size_t pending_max = 10;

/// ESTALE stands for an outcome that went with its disk.
void note_outcome(const Issued& call, Record& record) {
  if (!call.is_write() || call.outcome->error() == ESTALE) return;
  const auto [first, is_first] = record.first_outcomes.try_emplace(call.tag, *call.outcome);
  if (is_first && call.outcome->error() == ECANCELED) ++record.counts["a write was cancelled"];
  if (is_first && call.code == PERDURE_OP_TRANSFER && call.outcome->error() == 0)
    ++record.cents_paid;
  if (!same(first->second, *call.outcome)) {
    record.violation("P6: {} got two results", call.tag);
  }
}

}  // namespace

std::uint64_t Program::draw(std::uint64_t limit) { return (state_ = hash64(1, state_)) % limit; }

void Program::perturb(std::uint64_t chance) { state_ = hash64(chance, state_); }

void Program::exit() {
  has_exited_ = true;
  for (const auto& [id, call] : pending_) history_[call.index].is_abandoned = true;
}

void Program::step(outside::Outside& outside, Record& record, bool is_first_of_life) {
  outside_ = &outside;
  now_ = outside.time.read_clocks().running;
  state_ = hash64(now_.count(), state_);
  const bool was_waiting = !pending_.empty();
  take_news(record, is_first_of_life);
  take_acknowledgements(record);
  if (is_draining_) {
    for (const auto& [id, call] : pending_) {
      if (history_[call.index].may_wait()) outside.calls.cancel(id);
    }
    return outside.time.wake_at({});
  }
  if (routine_) return follow_routine(was_waiting);
  if (now_ >= due_) {
    open_handles();
    for (auto count = draw(3) + 1; count > 0 && pending_.size() < pending_max; --count) act();
    if (draw(4) == 0) write_journal();
    due_ = now_ + draw(400) * 1ms;
  }
  outside.time.wake_at(due_);
}

void Program::take_news(Record& record, bool is_first_of_life) {
  const std::span<const CallId> announced = outside_->calls.take_news();
  std::vector<CallId> news;
  for (const auto& [id, call] : pending_) {
    if (outside_->calls.answer(id) == nullptr &&
        (call.has_timed_out || !outside_->calls.timed_out(id)))
      continue;
    if (outside_->calls.withdraw_timeout(id)) {
      ++record.counts["a timeout was withdrawn"];
      continue;
    }
    news.push_back(id);
    if (!is_first_of_life && std::ranges::count(announced, id) == 0) {
      record.violation("P9: nothing told of the end of {}", history_[call.index].tag);
    }
  }
  for (const CallId id : news) take(id, record);
}

void Program::write_journal() {
  const std::string line = next_tag() + "\n";
  journal_ += line;
  INVARIANT(outside_->output.append("journal", line).value() == journal_.size());
  syncs_[outside_->calls.sync_streams().value()] = journal_.size();
}

void Program::take_acknowledgements(Record& record) {
  std::erase_if(syncs_, [&](const auto& sync) {
    if (outside_->calls.answer(sync.first) == nullptr) return false;
    outside_->calls.forget(sync.first);
    record.acknowledge(number_, std::string_view(journal_).substr(0, sync.second));
    return true;
  });
}

void Program::take(CallId id, Record& record) {
  const auto found = pending_.find(id);
  const auto [index, opens, had_timed_out] = found->second;
  Issued& call = history_[index];
  if (outside_->calls.answer(id) == nullptr) {
    found->second.has_timed_out = true;
    ++record.counts["a call timed out"];
    if (now_ - call.at < call_timeout) record.violation("P12: {} timed out early", call.tag);
    const bool sets_up = opens || call.code == PERDURE_OP_OPEN_ACCOUNT;
    if (!sets_up && (call.may_wait() || draw(4) == 0)) outside_->calls.cancel(id);
    return;
  }
  const outside::Answer answer = *outside_->calls.answer(id);
  outside_->calls.forget(id);
  pending_.erase(found);
  call.outcome = answer.outcome;
  ++record.answers;
  note_outcome(call, record);
  const int error = answer.outcome.error();
  state_ = hash64(error, state_);
  for (const std::int64_t number : answer.outcome.numbers()) state_ = hash64(number, state_);

  if (call.handle == slots_[ledger].handle) {
    if (call.code == PERDURE_OP_LEASE_ACQUIRE && error == 0) token_ = answer.outcome.numbers(0);
    if (error == ENOLCK) token_ = 0;
  }
  for (const Role role : {ledger, queues, feed, jobs}) {
    if (error == ESTALE && slots_[role].handle == call.handle) close(role);
  }
  const bool acks = call.code == PERDURE_OP_TAKE_WAIT && error == 0 && draw(3) != 0;
  if (acks) issue(jobs, make_operation(PERDURE_OP_ACK, {answer.outcome.numbers(0)}));
  if (opens) adopt(*opens, answer);
}

void Program::adopt(Role role, const outside::Answer& answer) {
  slots_[role] = {answer.opened, answer.outcome.opened().volume()};
  if (role != ledger || !answer.opened) return;
  account_ = next_tag();
  issue(ledger, make_operation(PERDURE_OP_OPEN_ACCOUNT, {opening_cents}, {account_}));
  issue(ledger, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {"bank"}));
}

void Program::attach(Role role, const std::string& server) {
  pending_[outside_->calls.attach(server, "").value()] = {history_.size(), role};
  history_.push_back({.tag = next_tag(), .code = PERDURE_OP_ATTACH});
  slots_[role].is_opening = true;
}

// Its pauses depend on no input, so that every version of the runtime meets the same load.
void Program::follow_routine(bool was_waiting) {
  if (history_.empty()) attach(ledger, routine_->ledger);
  if (!pending_.empty() || !routine_->pause) return outside_->time.wake_at({});
  if (was_waiting) {
    due_ = now_ + Duration(hash64(history_.size(), number_) % (2 * routine_->pause->count()));
  }
  if (now_ < due_) return outside_->time.wake_at(due_);
  issue(ledger, history_.size() % 2 == 0
                    ? make_operation(PERDURE_OP_TRANSFER, {1}, {account_, "bank"})
                    : make_operation(PERDURE_OP_BALANCE, {}, {account_}));
  outside_->time.wake_at({});
}

void Program::open_handles() {
  for (const Role role : {ledger, queues, feed, jobs}) {
    Slot& slot = slots_[role];
    if (slot.handle || slot.is_opening) continue;
    if (role == ledger || role == queues) {
      attach(role, server_names[role]);
    } else if (slots_[queues].handle) {
      issue(queues, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"}), role);
      slot.is_opening = true;
    }
  }
}

void Program::act() {
  const std::uint64_t choice = draw(100);
  if (choice < 25) {
    calls::Operation transfer = make_operation(PERDURE_OP_TRANSFER, {1}, {account_, "bank"});
    transfer.set_lease_token(token_);
    issue(ledger, std::move(transfer));
  } else if (choice < 38) {
    issue(ledger, make_operation(PERDURE_OP_BALANCE, {}, {account_}));
  } else if (choice < 58 && token_ == 0) {
    issue(ledger, make_operation(PERDURE_OP_LEASE_ACQUIRE, {lease_term.count()}, {"route"}));
  } else if (choice < 55) {
    issue(ledger, make_operation(PERDURE_OP_LEASE_RENEW, {token_}));
  } else if (choice < 58) {
    issue(ledger, make_operation(PERDURE_OP_LEASE_RELEASE, {std::exchange(token_, 0)}));
  } else if (choice < 72) {
    issue(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {next_tag()}));
  } else if (choice < 90) {
    constexpr std::array codes{PERDURE_OP_DEQUEUE, PERDURE_OP_DEQUEUE_WAIT, PERDURE_OP_TAKE_WAIT};
    issue(jobs, make_operation(codes[draw(codes.size())]));
  } else if (choice < 96) {
    issue(static_cast<Role>(draw(role_count)), make_operation(PERDURE_OP_PROBE));
  } else {
    close(static_cast<Role>(draw(role_count)));
  }
}

void Program::issue(Role role, calls::Operation operation, std::optional<Role> opens) {
  const Slot& slot = slots_[role];
  if (!slot.handle) return;
  const Issued& call = history_.emplace_back(next_tag(), *slot.handle, slot.volume,
                                             operation.code(), now_, operation.lease_token());
  operation.set_tag(call.tag);
  const CallId id = outside_->calls.call(*slot.handle, operation).value();
  outside_->calls.set_timeout(id, call_timeout);
  pending_[id] = {history_.size() - 1, opens};
}

void Program::close(Role role) {
  if (const auto handle = std::exchange(slots_[role].handle, {})) outside_->calls.close(*handle);
  if (role == ledger) token_ = 0;
}

std::string Program::next_tag() const {
  return fmt::format("{}/{}/{:x}", number_, history_.size(), state_);
}

}  // namespace perdure::call_sim
