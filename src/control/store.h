#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::control {

/// Changes with each write of a key. 0 stands for a key that does not exist.
using Revision = Id<struct RevisionTag>;

struct Item {
  std::string key;
  std::string value;
  Revision revision;
};

template <typename T>
using Done = std::move_only_function<void(Result<T>)>;

/// A site's small, slow-changing facts. Every operation is linearizable.
///
/// `done` is called once, on the loop and never inside the call, unless the Store is destroyed
/// first. After an error a write may or may not have happened, and the caller may try again.
/// A key is a path such as "bindings/ledger-0".
class Store {
 public:
  virtual ~Store() = default;

  virtual void get(const std::string& key, Done<std::optional<Item>> done) = 0;
  /// Every key directly under `folder`, which ends in a slash, in order.
  virtual void list(const std::string& folder, Done<std::vector<Item>> done) = 0;
  /// Writes durably if the key is still at `expected`, and says whether it was.
  virtual void compare_and_put(const std::string& key, Revision expected, std::string value,
                               Done<bool> done) = 0;
  /// Takes or renews the lease on `key` for `holder`, and says whether it holds it now. Another
  /// can take it once `term` has passed without a renewal. A holder that has restarted need not
  /// wait for that. A holder may stall at any moment, so a lease can share out work but cannot make
  /// it safe.
  virtual void lease(const std::string& key, const std::string& holder, Duration term,
                     Done<bool> done) = 0;
};

}  // namespace perdure::control
