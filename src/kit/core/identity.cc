#include "kit/core/identity.h"

#include <utility>

namespace perdure::kit {
namespace {

constexpr std::size_t key_bytes = 32;

void make_volume(Identity& identity, const std::function<bool(VolumeId)>& suits = nullptr) {
  VolumeId volume = VolumeId::random();
  while (suits && !suits(volume)) volume = VolumeId::random();
  identity.set_volume(volume.bytes());
  identity.set_key(random_bytes(key_bytes));
  identity.clear_name();
  identity.clear_stale_because();
}

Error stale_error(const std::string& name, const std::string& evidence) {
  return {ESTALE, fmt::format("the folder of {0} is an old copy or a clone: {1}. Put the right "
                              "disk back, or accept the loss with `perdure server rebind {0}`",
                              name, evidence)};
}

Result<> check_owner(const Identity& identity, const std::string& name, const std::string& kind) {
  if (!identity.kind().empty() && identity.kind() != kind) {
    return fail(EINVAL, "the folder of {} holds the data of a {} server, not of a {} server", name,
                identity.kind(), kind);
  }
  if (!identity.name().empty() && identity.name() != name) {
    return fail(EINVAL,
                "the folder of {0} holds the data of {1}. Put the right disk back, or give this "
                "data to {0} with `perdure server rebind {0}`",
                name, identity.name());
  }
  if (!identity.stale_because().empty()) {
    return std::unexpected(stale_error(name, identity.stale_because()));
  }
  return {};
}

}  // namespace

Lineage::Lineage(const std::vector<names::Position>& earlier, names::Position current)
    : current_(std::move(current)) {
  for (const names::Position& end : earlier) ends_.emplace(end.incarnation(), end);
}

names::Position Lineage::previous() const {
  return ends_.empty() ? names::Position() : ends_.rbegin()->second;
}

bool Lineage::contains(const names::Position& position) const {
  if (position.incarnation() == 0) return true;
  const auto found = ends_.find(position.incarnation());
  const names::Position& end = found == ends_.end() ? current_ : found->second;
  return position.incarnation() == end.incarnation() && position.nonce() == end.nonce() &&
         position.commit() <= end.commit();
}

names::Position position_of(const Identity& identity, const Progress& progress) {
  names::Position position;
  position.set_incarnation(identity.incarnation());
  position.set_nonce(identity.nonce());
  position.set_commit(progress.position);
  return position;
}

Result<Incarnation> next_incarnation(Backend& backend, const std::string& name,
                                     const std::string& kind, std::uint64_t nonce) {
  Identity identity = backend.identity().value_or(Identity());
  TRY(backend.status());
  TRY(check_owner(identity, name, kind));
  if (identity.volume().empty()) make_volume(identity);

  const bool first_of_volume = identity.name().empty();
  if (!first_of_volume) backend.extend_lineage(position_of(identity, backend.progress()));
  identity.set_name(name);
  identity.set_kind(kind);
  identity.set_incarnation(identity.incarnation() + 1);
  identity.set_nonce(nonce);
  backend.save(identity);
  return Incarnation{std::move(identity), first_of_volume};
}

Error condemn_volume(Backend& backend, const std::string& evidence) {
  backend.begin();
  Identity identity = backend.identity().value_or(Identity());
  identity.set_stale_because(evidence);
  backend.save(identity);
  Error error = stale_error(identity.name(), evidence);
  if (const auto saved = backend.commit(); !saved) {
    error.message += fmt::format(" (this could not be saved: {})", saved.error().message);
  }
  return error;
}

Result<> choose_volume(Backend& backend, const std::function<bool(VolumeId)>& suits) {
  backend.begin();
  Identity identity = backend.identity().value_or(Identity());
  TRY(backend.status());
  if (identity.volume().empty()) {
    make_volume(identity, suits);
    backend.save(identity);
  }
  return backend.commit();
}

Result<VolumeId> renew_volume(Backend& backend, const std::function<bool(VolumeId)>& suits) {
  backend.begin();
  Identity identity = backend.identity().value_or(Identity());
  make_volume(identity, suits);
  backend.save(identity);
  TRY(backend.commit());
  return *VolumeId::parse(identity.volume());
}

}  // namespace perdure::kit
