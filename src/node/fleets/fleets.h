#pragma once

#include <map>
#include <memory>
#include <string>

#include "fleet/home.h"
#include "node/fleets/members.h"

namespace perdure::node {

/// All that one owned shard does for fleets: it has a slice of some, and may be the home of all.
class Fleets {
 public:
  Fleets(process::Facilities& facilities, Shard& shard);

  /// The files of the request's `program`, if any, are on a quorum. `done` may be given what is not
  /// committed yet.
  void serve(const remote::Request::Fleet& request, fleet::Home::Done done);

  [[nodiscard]] const fleet::Home& home() const { return home_; }
  /// Adds this shard's to each fleet's count of members that fleet::is_dead.
  void count_dead(std::map<std::string, std::uint32_t>& by_fleet) const;

  /// Refuses another program for a name that a fleet keeps running.
  [[nodiscard]] Result<> check_is_free(const std::string& name) const;

 private:
  Members& members_of(const std::string& fleet);
  [[nodiscard]] Result<> check_apply(const std::string& fleet, const outside::Spec& spec) const;

  process::Facilities& facilities_;
  Shard& shard_;
  fleet::Home home_;
  std::map<std::string, std::unique_ptr<Members>, std::less<>> slices_;
};

}  // namespace perdure::node
