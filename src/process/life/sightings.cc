#include "process/life/sightings.h"

namespace perdure::process {

void Sightings::restore(const Image& image) {
  latest_.insert(image.sightings().begin(), image.sightings().end());
}

void Sightings::save(Image& image) const {
  image.mutable_sightings()->insert(latest_.begin(), latest_.end());
}

calls::Sighting Sightings::abridge(const std::string& server, calls::Sighting seen) const {
  const auto known = latest_.find(server);
  if (known == latest_.end() || known->second.volume() != seen.volume() ||
      known->second.incarnation() != seen.incarnation() || known->second.nonce() != seen.nonce()) {
    return seen;
  }
  calls::Sighting abridged;
  abridged.set_commit(seen.commit());
  return abridged;
}

void Sightings::note(const std::string& server, const calls::Sighting& abridged) {
  if (!abridged.volume().empty()) {
    latest_[server] = abridged;
  } else if (abridged.commit() > 0) {
    latest_[server].set_commit(abridged.commit());
  }
}

void Sightings::tell(calls::Client& client) const {
  for (const auto& [server, sighting] : latest_) client.recall(server, sighting);
}

}  // namespace perdure::process
