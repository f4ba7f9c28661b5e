#pragma once

#include <optional>
#include <span>

#include "io/disk.h"
#include "io/loop.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// Whether two stores may deal with each other.
[[nodiscard]] bool are_of_one_site(const SiteMark& one, const SiteMark& other);

/// Which site this node's store belongs to. It is kept as the name of an empty file, which cannot
/// tear or rot.
///
/// A *blank* store has never had a replica. It takes the mark of whoever first gives it one: the
/// coordinator that creates the shards, or a peer.
class Identity {
 public:
  /// `files` are those on `disk`.
  Identity(io::Loop& loop, io::Disk& disk, std::span<const std::string> files, bool has_held_data);

  /// Empty while it is blank.
  [[nodiscard]] const std::optional<SiteMark>& mark() const { return mark_; }

  /// Fails if that is another site. A blank store blocks until it durably belongs to it.
  [[nodiscard]] Result<> join(const SiteMark& site);
  /// The same, and a store that lacks the ID or its seal has them once they are durable.
  [[nodiscard]] Result<> take(const SiteMark& site);

 private:
  io::Loop& loop_;
  io::Disk& disk_;
  std::optional<SiteMark> mark_;
  bool is_saving_ = false;
  /// Made when it is first needed.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
