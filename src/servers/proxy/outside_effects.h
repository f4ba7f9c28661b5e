#pragma once

#include <set>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

/// Decides whether a statement may do what no rollback undoes, and so must not be redone.
///
/// It does not try to read SQL that is made at run time, which therefore always counts.
class OutsideEffects {
 public:
  /// From the catalog as it is now, within Backend::read_catalog.
  static Result<OutsideEffects> read(Backend& backend);

  [[nodiscard]] bool may_follow_from(const Traits& statement) const;
  /// Of all that the answers depend on.
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  /// Something that no statement need name, such as a trigger, may lead there.
  bool is_everywhere_ = false;
  /// The names and OIDs of the functions that may, and the names of such relations.
  std::set<std::string> functions_;
  std::uint64_t digest_ = 0;
};

}  // namespace perdure::servers::proxy
