#include "process/life/errands.h"

#include "host/query.h"

namespace perdure::process {
namespace {

struct HostAnswer {
  calls::Outcome outcome;
  std::shared_ptr<const Pin> pin;
};

HostAnswer look_at_host(const calls::Operation& query, const host::Viewer& viewer, Pins& pins) {
  host::Reply reply = host::answer(query, viewer);
  if (!reply.to_pin) return {std::move(reply.outcome)};
  auto pin = pins.pin(reply.to_pin.get());
  if (!pin) return {outcome_of(pin.error())};
  return {std::move(reply.outcome), std::move(*pin)};
}

}  // namespace

calls::Outcome outcome_of(const Error& error) {
  calls::Outcome outcome;
  outcome.set_error(error.code);
  outcome.set_message(error.message);
  return outcome;
}

calls::Outcome outcome_of(std::string bytes) {
  calls::Outcome outcome;
  outcome.add_strings(std::move(bytes));
  return outcome;
}

void Errands::ask_host(CallId id, const Call& call) {
  facilities_.reader.compute(
      [request = call.request, &pins = facilities_.pins,
       viewer = host::Viewer{spec_.uid(), spec_.gid(), facilities_.hidden}] {
        return look_at_host(request->operation(), viewer, pins);
      },
      lifetime_.guard([this, id](HostAnswer found) {
        if (found.pin && !files_.contains(found.pin->id)) {
          return answer_when_stored(id, std::move(found.outcome), found.pin);
        }
        answer_(id, std::move(found.outcome), found.pin.get());
      }));
}

void Errands::answer_when_stored(CallId id, calls::Outcome outcome,
                                 const std::shared_ptr<const Pin>& pin) {
  claims_[id] =
      uploads_.upload(pin, lifetime_.guard([this, id, pin, outcome = std::move(outcome)]() mutable {
        files_[pin->id] = {pin, std::move(claims_.extract(id).mapped())};
        answer_(id, std::move(outcome), pin.get());
      }));
}

void Errands::read_stream(CallId id, const Call& call, const Streams& streams) {
  const calls::Operation& operation = call.request->operation();
  const Stream* stream = streams.find(operation.strings(0));
  const auto offset = static_cast<std::uint64_t>(operation.numbers(0));
  if (stream == nullptr || offset < stream->start()) {
    const Error error{stream == nullptr ? ENOENT : ERANGE};
    return facilities_.loop.post(
        lifetime_.guard([this, id, error] { answer_(id, outcome_of(error), nullptr); }));
  }
  facilities_.reader.compute(
      [excerpt = Excerpt(*stream, offset, operation.numbers(1)), &store = facilities_.store] {
        return excerpt.read(store);
      },
      lifetime_.guard([this, id](Result<std::string> bytes) {
        answer_(id, bytes ? outcome_of(std::move(*bytes)) : outcome_of(bytes.error()), nullptr);
      }));
}

}  // namespace perdure::process
