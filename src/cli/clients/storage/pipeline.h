#pragma once

#include "calls/protocol.h"
#include "cli/clients/storage/paths.h"

namespace perdure::cli::storage {

inline constexpr std::int64_t piece_bytes = 1 << 20;

/// Gathers calls and sends many at once, so that they share round trips and the server's syncs.
/// Each handle's run in order. Any method may send what has been gathered, and then fails with the
/// first refusal, once all the other outcomes have been handed on.
class Pipeline {
 public:
  /// It is given a success, and must add no call.
  using OnOutcome = std::function<Result<>(calls::Outcome)>;

  explicit Pipeline(Connection& storage) : storage_(storage) {}

  /// A failure names `path`.
  Result<> add(std::string path, calls::BlockingClient::Call call, OnOutcome on_outcome = nullptr);
  /// For a call on the root that may run before or after any other. A shared folder syncs between
  /// one handle's changes of names, so these go by many.
  Result<> add_unordered(std::string path, calls::Operation operation,
                         OnOutcome on_outcome = nullptr);
  /// These run in order.
  Result<> add_on_path(const std::string& path, std::uint32_t code, Connection::Numbers numbers,
                       OnOutcome on_outcome = nullptr);
  /// It is unordered. `handle` is set once the call has been sent.
  Result<> add_open(std::string shown, std::string_view path, Connection::Numbers numbers,
                    HandleId& handle);
  Result<> add_close(std::string path, HandleId handle);
  Result<> finish();

 private:
  Connection& storage_;
  Connection::Calls calls_;
  std::vector<std::pair<std::string, OnOutcome>> receivers_;
  std::vector<HandleId> roots_;
  /// Of those calls and their outcomes.
  std::int64_t bytes_ = 0;
};

inline Pipeline::OnOutcome keep_in(calls::Outcome& kept) {
  return [&kept](calls::Outcome outcome) -> Result<> {
    kept = std::move(outcome);
    return {};
  };
}

}  // namespace perdure::cli::storage
