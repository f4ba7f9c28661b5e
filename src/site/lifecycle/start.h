#pragma once

#include <functional>

#include "base/time.h"
#include "site/site.h"

namespace perdure::site {

struct Context;

enum class Await : std::uint8_t {
  nothing,
  /// Each part has accepted its folder and listens. If every shard is owned, each of these servers
  /// that has a bound name is registered too.
  started,
  /// Also, if the parts that they need are running: every shard is owned, and each of these servers
  /// is registered.
  ready,
};

struct StartOptions {
  Await await = Await::ready;
  Duration patience = 60s;
  /// Optional: told now and then what is still awaited.
  std::function<void(const std::string&)> on_progress;
  /// Optional: called once nothing forbids the start, before any part is launched.
  std::function<Result<>()> on_checked;
  /// Optional: called once the parts are launched, before any is awaited.
  std::function<Result<>(const Context&)> on_launched;
  /// Optional: why the server at that address is not registered, or nothing.
  std::function<std::string(const Context&, const Part&, const io::Address&)> explain;
};

/// Launches those of `parts` that are not running, all at once, and gives their count. It makes the
/// site's key if that is missing. If a part dies, this fails with the part's own words and leaves
/// the others running. Several callers may start the same parts at once.
///
/// The nodes run a replicated server. Its part is launched only to create it, or if it was stopped.
Result<std::size_t> start_parts(const Site& site, std::vector<Part> parts,
                                const StartOptions& options);

}  // namespace perdure::site
