#include "node/fleets/fleets.h"

#include "fleet/names.h"
#include "node/spec_check.h"

namespace perdure::node {

Fleets::Fleets(process::Facilities& facilities, Shard& shard)
    : facilities_(facilities),
      shard_(shard),
      home_(facilities, shard.log(), shard.notes(), [&facilities](const outside::Spec& spec) {
        return check_servers_serve(spec, facilities);
      }) {
  for (const std::string& fleet : Members::fleets_in(shard.notes())) members_of(fleet);
  shard_.on_unsettled([this](const std::string& name) {
    const auto member = slices_.empty() ? std::nullopt : fleet::parse_member_name(name);
    const auto slice = member ? slices_.find(member->fleet) : slices_.end();
    if (slice != slices_.end()) slice->second->review_soon(member->index);
  });
}

Members& Fleets::members_of(const std::string& fleet) {
  std::unique_ptr<Members>& members = slices_[fleet];
  if (!members) {
    members = std::make_unique<Members>(facilities_, shard_, fleet,
                                        [this, fleet] { slices_.erase(fleet); });
  }
  return *members;
}

void Fleets::serve(const remote::Request::Fleet& outer, fleet::Home::Done done) {
  fleet::Request request;
  const bool is_read = request.ParseFromString(outer.request());
  const bool needs_program =
      request.has_stock() || (request.has_apply() && !request.apply().has_dry_run());
  if (!is_read || needs_program != outer.has_program() ||
      (outer.only_looks() && !request.has_list() && !request.has_show()) ||
      (request.has_converge() && request.converge().stride() == 0)) {
    return done(fail(EINVAL, "the request about a fleet is malformed"));
  }
  if (request.has_converge()) return done(members_of(request.name()).converge(request.converge()));
  if (request.has_stock()) {
    *request.mutable_stock()->mutable_spec() = outer.program();
    members_of(request.name()).stock(request.stock());
    return done(fleet::Reply());
  }
  const outside::Spec& program = needs_program ? outer.program() : request.apply().dry_run();
  if (request.has_apply()) {
    if (const Result<> checked = check_apply(request.name(), program); !checked)
      return done(std::unexpected(checked.error()));
  }
  home_.serve(request, program, std::move(done));
}

void Fleets::count_dead(std::map<std::string, std::uint32_t>& by_fleet) const {
  for (const auto& [fleet, members] : slices_) {
    if (const std::uint32_t dead = members->count_dead(); dead > 0) by_fleet[fleet] += dead;
  }
}

Result<> Fleets::check_apply(const std::string& fleet, const outside::Spec& spec) const {
  TRY(fleet::check_fleet_name(fleet));
  outside::Spec member = fleet::spec_of_member(spec, fleet, 0);
  // Its port need not be free on this node.
  member.clear_publication();
  TRY(check_spec(member, facilities_));
  return check_servers_serve(member, facilities_);
}

Result<> Fleets::check_is_free(const std::string& name) const {
  const std::optional<fleet::MemberName> member = fleet::parse_member_name(name);
  const auto slice = member ? slices_.find(member->fleet) : slices_.end();
  if (slice == slices_.end() || !slice->second->has(member->index)) return {};
  return fail(EPERM, "{} belongs to the fleet {}, so only `perdure apply` gives it a program", name,
              member->fleet);
}

}  // namespace perdure::node
