#include "cli/clients/storage/pipeline.h"

namespace perdure::cli::storage {
namespace {

constexpr std::size_t calls_max = 1024;
constexpr std::size_t roots_max = 48;
constexpr std::int64_t bytes_max = 16 * piece_bytes;

}  // namespace

Result<> Pipeline::add(std::string path, calls::BlockingClient::Call call, OnOutcome on_outcome) {
  const calls::Operation& operation = call.operation;
  if (!calls_.empty() && calls::is_read(calls_.back().operation) != calls::is_read(operation)) {
    TRY(finish());
  }
  bytes_ += operation.code() == PERDURE_OP_READ
                ? operation.numbers(1)
                : static_cast<std::int64_t>(calls::string_bytes(operation));
  calls_.push_back(std::move(call));
  receivers_.emplace_back(std::move(path), std::move(on_outcome));
  return calls_.size() < calls_max && bytes_ < bytes_max ? Result<>() : finish();
}

Result<> Pipeline::add_unordered(std::string path, calls::Operation operation,
                                 OnOutcome on_outcome) {
  while (roots_.size() < roots_max) roots_.push_back(storage_.another_root());
  return add(std::move(path), {roots_[calls_.size() % roots_max], std::move(operation)},
             std::move(on_outcome));
}

Result<> Pipeline::add_on_path(const std::string& path, std::uint32_t code,
                               Connection::Numbers numbers, OnOutcome on_outcome) {
  return add(path, {storage_.root(), calls::make_operation(code, numbers, {path})},
             std::move(on_outcome));
}

Result<> Pipeline::add_open(std::string shown, std::string_view path, Connection::Numbers numbers,
                            HandleId& handle) {
  return add_unordered(std::move(shown), calls::make_operation(PERDURE_OP_OPEN, numbers, {path}),
                       [this, &handle](const calls::Outcome& outcome) -> Result<> {
                         handle = TRY(storage_.take_opened(outcome));
                         return {};
                       });
}

Result<> Pipeline::add_close(std::string path, HandleId handle) {
  return add(std::move(path), {handle, calls::make_operation(PERDURE_OP_CLOSE)});
}

Result<> Pipeline::finish() {
  bytes_ = 0;
  const auto receivers = std::exchange(receivers_, {});
  std::vector<calls::Outcome> outcomes = TRY(storage_.outcomes_of(std::exchange(calls_, {})));
  const auto hand_on = [&](std::size_t index) -> Result<> {
    const auto& [path, on_outcome] = receivers[index];
    if (outcomes[index].error() != 0) TRY(about(path, calls::unless_refused(outcomes[index])));
    return on_outcome ? on_outcome(std::move(outcomes[index])) : Result<>();
  };
  Result<> first;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (Result<> handed = hand_on(index); first) first = std::move(handed);
  }
  return first;
}

}  // namespace perdure::cli::storage
