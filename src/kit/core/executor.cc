#include "kit/core/executor.h"

#include <algorithm>
#include <utility>

#include "kit/core/replies.h"

namespace perdure::kit {
namespace {

using calls::refusal;

template <typename Message>
Result<> check_size(const Message& message) {
  if (message.numbers_size() <= PERDURE_NUMBERS_MAX &&
      message.strings_size() <= PERDURE_STRINGS_MAX &&
      calls::string_bytes(message) <= PERDURE_BYTES_MAX) {
    return {};
  }
  return fail(EMSGSIZE, "a call or a result holds at most {} numbers, and {} bytes in {} strings",
              +PERDURE_NUMBERS_MAX, +PERDURE_BYTES_MAX, +PERDURE_STRINGS_MAX);
}

// An ending lets the process's marks be freed, after which a call that it had passed would look
// like a gap.
bool is_behind(const std::set<Holder>& holders, const Holder& holder, bool ends_process) {
  if (!ends_process) return holders.contains(holder);
  const auto first = holders.lower_bound({holder.process, HandleId{}});
  return first != holders.end() && first->process == holder.process;
}

bool needs_no_handle(const Call& call) {
  return call.code() == PERDURE_OP_ATTACH || call.code() == PERDURE_OP_END_PROCESS ||
         call.code() == PERDURE_OP_STAND_BY || call.code() == PERDURE_OP_HOLDINGS;
}

/// A node keeps its programs from sending the runtime's operations, but knows those by their exact
/// codes. With the wait bit, one is a program's own call, which has a place on its handle.
bool poses_as_runtime(const Call& call) {
  return calls::may_wait(call.operation) &&
         (needs_no_handle(call) || call.code() == PERDURE_OP_CLOSE);
}

bool waits(const Call& call, const Outcome& outcome) {
  return outcome.error() == EAGAIN && calls::may_wait(call.operation);
}

bool has_handle(const Call& call) { return !needs_no_handle(call) || poses_as_runtime(call); }

}  // namespace

Volume::Volume(Backend& backend, Identity identity, bool audit, Instant started)
    : backend(backend),
      identity(std::move(identity)),
      sealer(this->identity.volume(), this->identity.key()),
      records(backend),
      timeline(backend, this->identity.incarnation(), audit, started),
      leases(backend, timeline) {}

void Executor::begin_batch() {
  put_off_.clear();
  lacking_room_.clear();
  awaiting_sync_.clear();
  disproof_.reset();
  first_in_batch_ = true;
  batch_ended_ = false;
}

calls::Capability Executor::grant(const Object& object) { return volume_.sealer.seal(object); }

Result<std::uint64_t> Executor::stand(ProcessId process, Duration term) {
  const std::uint64_t token = TRY(volume_.leases.stand(process, term));
  stood_ = {process, term};
  return token;
}

void Executor::note(std::string_view kind, const Holder& holder, std::uint64_t object,
                    const Outcome& values) {
  volume_.timeline.note(kind, holder, object, values);
}

void Executor::overrule(const Holder& holder, std::uint64_t sequence,
                        const std::optional<Outcome>& outcome) {
  std::optional<Outcome> worded = outcome;
  if (worded) note_if_full(*worded);
  volume_.backend.overrule(holder, sequence, worded);
  if (outcome && outcome->error() == 0) {
    return note(audit_kind::corrected, holder, 0, success({static_cast<std::int64_t>(sequence)}));
  }
  note(audit_kind::overruled, holder, 0,
       success({static_cast<std::int64_t>(sequence), outcome ? outcome->error() : 0}));
}

// A service that writes files of its own may find the disk full before any commit does.
void Executor::note_if_full(Outcome& outcome) {
  if (outcome.error() != ENOSPC || volume_.backend.has_room()) return;
  is_full_ = true;
  outcome.set_message(disk_is_full(volume_.identity.name()));
}

Executor::Fate Executor::execute(Arrival& arrival) {
  const Arrival::Header& header = arrival.header;
  if (header.kind == Arrival::Kind::call) {
    outcome_.clear();
    const Fate fate = execute_call(arrival);
    if (fate == Fate::answered) awaiting_sync_.push_back(header.holder);
    if (fate == Fate::lacks_room) lacking_room_.insert(header.holder);
    if (fate >= Fate::put_off) put_off_.insert(header.holder);
    return fate;
  }
  // A cancel must find its call among the waiters, and a mark must outlast its handle's calls.
  const bool is_cancel = header.kind == Arrival::Kind::cancel;
  if ((is_cancel || header.is_ending) &&
      is_behind(put_off_, header.holder, header.holder.handle == HandleId{})) {
    return Fate::behind;
  }
  is_cancel ? volume_.waiters.cancel(header) : volume_.records.settle(header);
  return Fate::done;
}

Call Executor::call_of(Arrival& arrival) {
  running_ = &arrival;
  return {.context = *this,
          .holder = arrival.header.holder,
          .process_name = arrival.process_name,
          .sequence = arrival.header.sequence,
          .operation = arrival.operation,
          .parting = arrival.parting,
          .is_command = arrival.header.shard == calls::no_shard};
}

Executor::Fate Executor::answer_with(const Outcome& outcome) {
  outcome.SerializeToString(&outcome_);
  return Fate::answered;
}

Executor::Fate Executor::execute_call(Arrival& arrival) {
  const Arrival::Header& header = arrival.header;
  if (!header.names_process) return answer_with(refusal(EINVAL, "the request names no process"));
  if (!volume_.records.pass_fence(header)) return Fate::fenced;
  const Call call = call_of(arrival);
  if (call.code() == PERDURE_OP_HOLDINGS && header.shard != calls::no_shard) {
    return answer_with(refusal(EPERM, "only an operator may list leases and locks"));
  }
  const bool ends_process = call.operation.code() == PERDURE_OP_END_PROCESS;
  if (is_behind(lacking_room_, call.holder, ends_process)) return Fate::lacks_room;
  if (is_behind(put_off_, call.holder, ends_process)) {
    // A command's writes are never promised.
    if (ends_process && !call.is_command) ended_.insert(call.holder.process);
    return Fate::behind;
  }
  if (ends_process) ended_.erase(call.holder.process);
  // Its answer promises that no write of an earlier life will run, even after a restart.
  if (ends_process) volume_.records.hasten_fence(header.shard);
  return has_handle(call) ? execute_in_order(call, header) : execute_without_handle(call);
}

Executor::Fate Executor::execute_without_handle(const Call& call) {
  if (service_.must_wait(call)) return Fate::parked;
  if (must_put_off(call)) return Fate::put_off;
  const Outcome outcome = attempt(call);
  if (!calls::is_read(call.operation)) {
    volume_.timeline.record(audit_kind::end_process, call, outcome);
  }
  volume_.timeline.flush_notes();
  return answer_with(outcome);
}

Executor::Fate Executor::execute_in_order(Call call, const Arrival::Header& header) {
  // Every call on the handle carries this capability, so this refusal repeats without a record.
  if (!volume_.sealer.is_genuine(header.capability) || call.holder.handle == HandleId{}) {
    return answer_with(refusal(EBADF, "the handle was not issued by this server"));
  }
  call.object = header.capability.object;
  if (service_.must_wait(call)) return Fate::parked;

  const auto verdict = volume_.records.judge(call);
  if (const auto* repeat = std::get_if<Records::Repeat>(&verdict)) {
    return answer_with(repeat->outcome);
  }
  if (std::holds_alternative<Records::Mismatch>(verdict)) return Fate::mismatch;
  if (const auto* gap = std::get_if<Records::Gap>(&verdict)) {
    if (header.follows_deadline) return Fate::late;
    // With no mark, this may as well be a caller that has gone back to before it closed the handle.
    // An old copy is known by the positions that the caller recalls.
    if (gap->last_sequence == 0) return Fate::mismatch;
    disproof_ = fmt::format("process {} is at write {} of its handle {}, but only {} are here",
                            call.holder.process.hex(), call.sequence, call.holder.handle.value(),
                            gap->last_sequence);
    end_batch();
    return Fate::put_off;
  }
  if (volume_.timeline.now() >= header.deadline && !header.is_ending) return Fate::late;
  if (must_put_off(call)) return Fate::put_off;
  return run(call, std::get<Records::Run>(verdict), header.is_ending);
}

Executor::Fate Executor::run(const Call& call, Records::Run turn, bool is_cancelled) {
  const bool is_read = calls::is_read(call.operation);
  const WhenFull way = !is_full_ || is_read || call.code() < PERDURE_OP_OPEN
                           ? WhenFull::run
                           : service_.when_full(call);
  Outcome outcome;
  if (turn.handle_closed) {
    outcome = refusal(EBADF, "the handle is closed");
  } else if (is_cancelled && call.code() != PERDURE_OP_CLOSE) {
    outcome = refusal(ECANCELED);
  } else if (way == WhenFull::run) {
    outcome = attempt(call);
    note_if_full(outcome);
    if (std::exchange(waits_for_room_, false) && outcome.error() == ENOSPC) return Fate::lacks_room;
  } else if (way == WhenFull::fail && !volume_.backend.has_room_elsewhere()) {
    outcome = refusal(ENOSPC, disk_is_full(volume_.identity.name()));
  } else {
    return Fate::lacks_room;
  }
  if (std::exchange(continues_later_, false) && is_read) return Fate::sliced;
  if (waits(call, outcome)) return Fate::waits;

  answer_with(outcome);
  if (!is_read) {
    volume_.records.complete(call, turn, outcome_);
    volume_.timeline.record(audit_kind::write, call, outcome);
    volume_.waiters.wake_handle(call.holder);
  }
  volume_.timeline.flush_notes();
  // The next batch takes it for a repeat, and answers from its record.
  if (std::exchange(answers_later_, false)) return Fate::put_off;
  return is_read && is_independent(call) ? Fate::answered_early : Fate::answered;
}

bool Executor::is_independent(const Call& read) {
  if (volume_.backend.reads_need_commit() || read.operation.lease_token() != 0 ||
      read.operation.has_locks() || service_.needs_commit() ||
      std::ranges::count(awaiting_sync_, read.holder) > 0 || !may_pass_records(read)) {
    return false;
  }
  if (!volume_.backend.has_changes() || read.code() == PERDURE_OP_PROBE) return true;
  return service_.is_unaffected(read);
}

bool Executor::may_pass_records(const Call& read) {
  const InFlight& in_flight = volume_.in_flight;
  if (in_flight.is_empty()) return true;
  if (in_flight.holds_up(read.holder.process)) return false;
  if (read.code() == PERDURE_OP_PROBE) return true;
  const std::optional<std::uint64_t> subject = service_.subject_of(read);
  return subject && !in_flight.has_changed(*subject);
}

bool Executor::try_beside_sync(Arrival& arrival) {
  const Arrival::Header& header = arrival.header;
  Call call = call_of(arrival);
  call.object = header.capability.object;
  if (header.kind != Arrival::Kind::call || !calls::is_read(call.operation) || !has_handle(call) ||
      calls::may_wait(call.operation) || header.is_ending || !header.names_process ||
      call.holder.handle == HandleId{} || put_off_.contains(call.holder) ||
      lacking_room_.contains(call.holder) || !volume_.records.is_at_fence(header) ||
      !volume_.sealer.is_genuine(header.capability) || !is_independent(call) ||
      service_.must_wait(call)) {
    return false;
  }
  const auto verdict = volume_.records.judge(call);
  const auto* turn = std::get_if<Records::Run>(&verdict);
  if (turn == nullptr || turn->handle_closed) return false;
  answer_with(attempt(call));
  return !std::exchange(continues_later_, false) && !halted_ && volume_.backend.status();
}

bool Executor::must_put_off(const Call& call) {
  return !std::exchange(first_in_batch_, false) && service_.must_follow_commit(call);
}

void Executor::add_wake(Wake wake) {
  if (wakes_) return wakes_->push_back(wake);
  (volume_.waiters.*wake.how)(wake.object);
}

Outcome Executor::attempt(const Call& call) {
  wakes_.emplace();
  stood_.reset();
  continues_later_ = false;
  volume_.backend.begin_operation();
  Result<Outcome> result = perform(call);
  if (result) {
    Result<> is_sound = check_size(*result);
    if (is_sound) is_sound = volume_.backend.check_operation();
    if (!is_sound) result = std::unexpected(std::move(is_sound).error());
  }
  Outcome outcome =
      result ? std::move(*result) : refusal(result.error().code, result.error().message);
  if (outcome.error() == ESTALE) outcome.set_spares_handle(!service_.voids_handles());
  if (stood_ && stood_->first == call.holder.process && !call.is_command) {
    outcome.set_standing_term_ns(stood_->second.count());
  }
  volume_.backend.end_operation(outcome.error() == 0);
  if (outcome.error() != 0) volume_.timeline.discard_notes();
  const std::vector<Wake> wakes = std::exchange(wakes_, std::nullopt).value();
  if (waits(call, outcome)) return outcome;
  for (const Wake wake : wakes) add_wake(wake);
  return outcome;
}

Result<Outcome> Executor::perform(const Call& call) {
  if (poses_as_runtime(call)) return fail(EINVAL, "only the runtime may send this operation");
  TRY(check_size(call.operation));
  if (call.operation.tag().size() > PERDURE_TAG_MAX) {
    return fail(EMSGSIZE, "a tag holds at most {} bytes", +PERDURE_TAG_MAX);
  }
  const std::uint64_t token = call.operation.lease_token();
  const auto is_held = [this](std::uint64_t one) { return volume_.leases.is_held(one); };
  if (token != 0 && call.code() != PERDURE_OP_CLOSE &&
      (!is_held(token) || !std::ranges::all_of(call.operation.more_lease_tokens(), is_held))) {
    return fail(ENOLCK, "the lease has ended");
  }
  switch (call.code()) {
    case PERDURE_OP_ATTACH:
      return attach(call);
    case PERDURE_OP_CLOSE:
      volume_.leases.drop_handle(call.holder);
      service_.on_parting(call);
      service_.close(*this, call.holder, call.object);
      return success();
    case PERDURE_OP_END_PROCESS:
      volume_.waiters.cancel_process(call.holder.process);
      volume_.leases.drop_process(call.holder.process);
      service_.on_parting(call);
      service_.end_process(*this, call.holder.process);
      return success();
    case PERDURE_OP_PROBE:
      return success({static_cast<std::int64_t>(volume_.identity.incarnation()),
                      static_cast<std::int64_t>(call.object.id)});
    case PERDURE_OP_LEASE_ACQUIRE:
      if (calls::may_wait(call.operation)) return fail(EINVAL, "a lease cannot be waited for");
      return volume_.leases.acquire(call);
    case PERDURE_OP_LEASE_RENEW:
      return volume_.leases.renew(call);
    case PERDURE_OP_LEASE_RELEASE:
      return volume_.leases.release(call);
    case PERDURE_OP_STAND_BY:
      if (call.number(1) != 0) volume_.leases.drop_term(call.holder.process);
      return success({static_cast<std::int64_t>(
          volume_.leases.renew_standing(call.holder.process, Duration(call.number(0))))});
    case PERDURE_OP_HOLDINGS:
      return list_holdings(call);
    default:
      return service_.perform(call);
  }
}

Result<Outcome> Executor::list_holdings(const Call& call) {
  calls::HoldingsQuery query;
  if (!query.ParseFromString(std::string(call.string(0)))) {
    return fail(EINVAL, "the query is malformed");
  }
  calls::Holdings holdings;
  if (const auto process = ProcessId::parse(query.process())) {
    volume_.leases.list(*process, holdings);
  }
  service_.list_locks(*this, query, holdings);
  return success({}, {holdings.SerializeAsString()});
}

Result<Outcome> Executor::attach(const Call& call) {
  const Object root = TRY(service_.attach(*this, call.string(0)));
  Outcome outcome = success({}, {volume_.identity.kind()});
  *outcome.mutable_opened() = grant(root);
  return outcome;
}

}  // namespace perdure::kit
