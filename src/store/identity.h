#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/id.h"
#include "base/site_id.h"
#include "io/disk.h"
#include "io/loop.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// Whether two stores may deal with each other.
[[nodiscard]] bool are_of_one_site(const SiteMark& one, const SiteMark& other);

/// The ID of a store that has these files, or 0 until that is sealed.
[[nodiscard]] SiteId sealed_id_among(std::span<const std::string> files);

/// Who offers a blank store a site. A founder creates the shards, or accepts the loss of all.
enum class Sponsor : std::uint8_t { peer, coordinator, founder };
/// With EAGAIN, the offer is only put off.
using MayJoin = std::function<Result<>(const SiteMark& site, Sponsor sponsor)>;

/// Which site this node's store belongs to. It is kept as the name of an empty file, which cannot
/// tear or rot.
///
/// A *blank* store has never had a replica. It takes the first mark that `may_join` allows.
class Identity {
 public:
  /// `files` are those on `disk`.
  Identity(io::Loop& loop, io::Disk& disk, std::span<const std::string> files, bool has_held_data,
           MayJoin may_join = nullptr);

  /// Empty while it is blank.
  [[nodiscard]] const std::optional<SiteMark>& mark() const { return mark_; }

  /// Fails if that is another site. A blank store blocks until it durably belongs to it.
  [[nodiscard]] Result<> join(const SiteMark& site, Sponsor sponsor);
  /// For a store that is being restored without the others: see SiteMark.
  [[nodiscard]] Result<> draw_birth(NodeId self);
  /// As `join`, and a store that lacks the ID or its seal has them once they are durable.
  [[nodiscard]] Result<> take(const SiteMark& site, Sponsor sponsor);

 private:
  /// The first that it hears of each node stands.
  void learn_births(const SiteMark& site);

  io::Loop& loop_;
  io::Disk& disk_;
  MayJoin may_join_;
  std::optional<SiteMark> mark_;
  bool is_saving_ = false;
  /// Made when it is first needed.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
