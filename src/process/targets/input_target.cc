#include "process/targets/input_target.h"

#include "outside/uploads.h"

namespace perdure::process {
namespace {

constexpr std::size_t piece_bytes = 512 << 10;

}  // namespace

void InputTarget::start(Call& call) {
  context_.output_commit.after_commit([this, id = call.id] { read(id); });
}

CallReport InputTarget::report_on(const Call& /*call*/) const {
  return {.target = "input", .operation = "read", .may_wait = true};
}

void InputTarget::read(CallId id) {
  const auto stored = files_.find(outside::stored_input(context_.history.spec()));
  if (stored == files_.end()) {
    waiting_ = id;
    return;
  }
  context_.facilities.reader.compute(
      [pin = stored->second.pin, offset = context_.table.input_offset()] {
        return pin->read(offset, piece_bytes);
      },
      lifetime_.guard([this, id](Result<std::string> bytes) {
        if (bytes) return context_.inbox.answer(id, outcome_of(std::move(*bytes)));
        read(id);  // It has waited a while for the store's repair.
      }));
}

void InputTarget::feed(std::string bytes) {
  context_.inbox.answer(*std::exchange(waiting_, std::nullopt), outcome_of(std::move(bytes)));
  context_.inbox.deliver();
}

}  // namespace perdure::process
