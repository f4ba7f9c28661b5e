#include "process/targets/traits.h"

#include <fcntl.h>

#include <array>

#include "outside/network.h"
#include "perdure/ops.h"

namespace perdure::process {
namespace {

bool leaves_no_trace_on_server(const calls::Operation& operation) {
  switch (operation.code()) {
    case PERDURE_OP_OPEN:
      return !operation.numbers().empty() && (operation.numbers(0) & (O_CREAT | O_TRUNC)) == 0;
    case PERDURE_OP_UNDO_DEQUEUE:
      // One that names a handle only hastens the undoing that follows its call's answer.
      return operation.numbers_size() > 3;
    case PERDURE_OP_SNAPSHOT:
    case PERDURE_OP_GUARD:
    case PERDURE_OP_OPEN_QUEUE:
    case PERDURE_OP_TAKE:
    case PERDURE_OP_TAKE_WAIT:
    case PERDURE_OP_CLOSE:
      return true;
    default:
      return false;
  }
}

bool leaves_no_trace_on_network(const calls::Operation& operation) {
  return operation.code() == outside::network_close;
}

constexpr auto table = [] {
  std::array<TargetTraits, SavedCall::Target_ARRAYSIZE> traits{};
  traits[SavedCall::SERVER] = {
      .has_effects = true, .can_cancel = true, .leaves_no_trace = leaves_no_trace_on_server};
  traits[SavedCall::NETWORK] = {.has_effects = true, .leaves_no_trace = leaves_no_trace_on_network};
  return traits;
}();

}  // namespace

const TargetTraits& traits_of(Target target) { return table.at(target); }

}  // namespace perdure::process
