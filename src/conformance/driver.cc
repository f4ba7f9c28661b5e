#include "conformance/driver.h"

#include <thread>
#include <utility>

#include "base/invariant.h"

namespace perdure::conformance {
namespace {

calls::Origin origin_of(const Handle& handle) {
  calls::Origin origin;
  origin.set_shard(handle.process.low);
  origin.set_ballot(handle.ballot.value());
  return origin;
}

}  // namespace

calls::Call Handle::call(calls::Operation operation) {
  if (id != HandleId{} && !calls::is_read(operation)) ++sequence;
  calls::Call call;
  *call.mutable_origin() = origin_of(*this);
  call.set_process_name(fmt::format("process-{}", process.low));
  calls::Request& request = *call.mutable_request();
  request.set_process(process.bytes());
  request.set_handle(id.value());
  request.set_sequence(sequence);
  *request.mutable_capability() = capability;
  *request.mutable_operation() = std::move(operation);
  return call;
}

calls::Settle Handle::settle(bool closed) const {
  calls::Settle settle;
  *settle.mutable_origin() = origin_of(*this);
  settle.set_process(process.bytes());
  settle.set_handle(id.value());
  settle.set_sequence(sequence);
  settle.set_closed(closed);
  return settle;
}

void Driver::stop() {
  engine_.reset();
  program_.reset();
}

Result<> Driver::restart() {
  stop();
  program_.emplace(TRY(open_()));
  engine_ = TRY(kit::Engine::start(*program_->backend, *program_->service,
                                   {.name = server_name,
                                    .kind = program_->kind,
                                    .nonce = ++nonce_,
                                    .audit = true,
                                    .clocks = clocks_}));
  return {};
}

Result<> Driver::rebind() {
  stop();
  TRY(kit::renew_volume(*TRY(open_()).backend));
  return restart();
}

Result<std::vector<calls::Answer>> Driver::send(std::vector<calls::Call> calls,
                                                const std::vector<calls::Settle>& settles) {
  kit::Arrivals arrivals;
  const auto add = [&](kit::Arrival::Kind kind, const google::protobuf::MessageLite& message) {
    INVARIANT(arrivals.emplace_back().parse(kind, message.SerializeAsString()));
    arrivals.back().header.connection_number = 1;
  };
  for (calls::Call& call : calls) {
    call.set_ticket(arrivals.size());
    add(kit::Arrival::Kind::call, call);
  }
  for (const calls::Settle& settle : settles) add(kit::Arrival::Kind::settle, settle);
  engine_->accept(std::move(arrivals));

  std::vector<calls::Answer> answers(calls.size());
  std::size_t answered = 0;
  const auto collect = [&](kit::Replies& replies) {
    for (std::size_t item = 0; item < replies.items().size(); ++item) {
      calls::ToClient reply;
      reply.ParseFromString(std::string(replies.answer_of(item)));
      for (const calls::Answer& answer : reply.answers()) answers.at(answer.ticket()) = answer;
      answered += reply.answers_size();
    }
    replies.clear();
  };
  // A server may put calls off to a later batch.
  for (bool has_more = true; has_more;) {
    engine_->execute(clocks_);
    engine_->sync();
    const kit::Engine::Report report = TRY(engine_->conclude());
    if (report.overflow) return std::unexpected(*report.overflow);
    collect(engine_->early_replies());
    collect(engine_->replies());
    engine_->spent().clear();
    if (report.has_parked) std::this_thread::sleep_for(1ms);
    has_more = report.has_parked || (report.due && *report.due <= clocks_.now);
  }
  if (answered != answers.size()) return fail(ETIMEDOUT, "a call was not answered");
  return answers;
}

Result<calls::Answer> Driver::ask(Handle& handle, calls::Operation operation) {
  return TRY(send({handle.call(std::move(operation))})).front();
}

Result<kit::Outcome> Driver::call(Handle& handle, calls::Operation operation) {
  const std::uint32_t code = operation.code();
  const calls::Answer answer = TRY(ask(handle, std::move(operation)));
  if (answer.kind() != calls::Answer::OUTCOME) {
    return fail(EPROTO, "operation {:#x} was fenced, or did not match its record", code);
  }
  const kit::Outcome& outcome = answer.outcome();
  if (outcome.error() == 0) return outcome;
  return fail(outcome.error(), "operation {:#x} failed with error {}: {}", code, outcome.error(),
              outcome.message());
}

Result<Handle> Driver::attach(ProcessId process) {
  Handle none{.process = process};
  return adopt(none, TRY(call(none, calls::make_operation(PERDURE_OP_ATTACH))));
}

Handle Driver::adopt(const Handle& through, const kit::Outcome& outcome) {
  last_handle_ = last_handle_.next();
  return {.process = through.process, .id = last_handle_, .capability = outcome.opened()};
}

}  // namespace perdure::conformance
