#pragma once

#include <memory>

#include "base/fd.h"
#include "base/file.h"
#include "calls/client.h"
#include "gateway/bearers.h"
#include "metrics/page.h"
#include "net/loop.h"

namespace perdure::gateway {

/// Serves HTTP to holders of tokens, and turns each request into calls. It stores nothing: servers
/// keep the keys and results, and a shard the tokens. So any number can run at once.
class Gateway {
 public:
  struct Options {
    /// Its part's.
    std::string name;
    /// With neither, it speaks plain HTTP. They are read again when either changes.
    Path certificate;
    Path private_key;
  };

  /// The loop, the client and what `nodes` refers to must outlive it.
  static Result<std::unique_ptr<Gateway>> open(net::Loop& loop, calls::Client& client, Nodes nodes,
                                               Fd listener, Options options);
  virtual ~Gateway() = default;

  virtual void report(metrics::Page& page) const = 0;
};

}  // namespace perdure::gateway
