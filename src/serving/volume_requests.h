#pragma once

#include <functional>
#include <optional>

#include "site/context.h"
#include "volumes/volumes.pb.h"

namespace perdure::serving {

/// Told every so often what is awaited. An error ends the wait.
using Waiter = std::function<Result<>(const std::string& awaited)>;

/// Gives up this long from now.
[[nodiscard]] Waiter wait_up_to(Duration patience);

/// A command's requests to the shard of one server's volume. Each runs the loop until it has its
/// answer, and can be repeated.
class VolumeRequests {
 public:
  VolumeRequests(const site::Context& context, const site::Part& server, VolumeId volume,
                 Waiter waiter)
      : context_(context), server_(server), volume_(volume), waiter_(std::move(waiter)) {}

  /// Nothing if the volume is pinned, retired or unknown.
  Result<std::optional<volumes::VolumeStatus>> describe() const;
  /// What the log had of a retired volume. Blank if it is not retired.
  Result<volumes::Volume> describe_retired() const;
  /// `request` may have a conversion's source.
  Result<volumes::Reply> create(volumes::Request request = {}) const;
  /// Takes a conversion back, unless its server has run. Gives whether the volume is pinned now.
  Result<bool> revert() const;
  /// The shard's replicated volumes that have the server's name.
  Result<volumes::Listing> find() const;
  /// The latest that a pinned volume's server has logged, if any.
  Result<std::optional<volumes::Reply::LastCommit>> last_commit() const;
  /// Logs a later position of a pinned volume.
  Result<> advance(const names::Position& position) const;
  /// A stop returns once the server has ended.
  Result<> set_stopped(bool is_stopped) const;

 private:
  Result<volumes::Reply> ask(volumes::Request::Kind kind, volumes::Request request) const;

  const site::Context& context_;
  const site::Part& server_;
  VolumeId volume_;
  Waiter waiter_;
};

/// Asks the volume shards for a replicated volume with the server's name.
Result<std::optional<volumes::Volume>> find_volume(const site::Context& context,
                                                   const site::Part& server, const Waiter& waiter);

}  // namespace perdure::serving
