#include "process/calls/known_servers.h"

namespace perdure::process {
namespace {

/// Zero stands for none.
Duration shorter_term(Duration one, Duration other) {
  return one == Duration{} || (other != Duration{} && other < one) ? other : one;
}

}  // namespace

void KnownServer::abridge(const calls::Sighting& latest, calls::Sighting& abridged) const {
  // A nonce is drawn at each start, so it tells volumes apart too.
  if (latest.incarnation() != seen.incarnation() || latest.nonce() != seen.nonce()) {
    abridged = latest;
    return;
  }
  abridged.Clear();
  abridged.set_commit(latest.commit());
}

void KnownServer::note(const calls::Sighting& abridged) {
  if (abridged.incarnation() > 0) {
    seen = abridged;
  } else if (abridged.commit() > 0) {
    seen.set_commit(abridged.commit());
  }
}

void KnownServer::note_lease(Duration term) { lease_term = shorter_term(lease_term, term); }

Duration KnownServers::shortest_lease_term() const {
  Duration shortest{};
  for (const auto& [name, server] : servers_) shortest = shorter_term(shortest, server.lease_term);
  return shortest;
}

void KnownServers::restore(const Image& image, const Checkpoint& checkpoint) {
  for (const auto& [name, seen] : image.sightings()) (*this)[name].seen = seen;
  for (const auto& [name, term] : image.standing_terms_ns())
    (*this)[name].standing_term = Duration(term);
  for (const auto& [name, term] : image.lease_terms_ns()) (*this)[name].lease_term = Duration(term);
  for (const std::string& name : checkpoint.servers()) (*this)[name].is_written_to = true;
}

void KnownServers::save(Image& image, Checkpoint& checkpoint) const {
  checkpoint.set_lease_term_ns(shortest_lease_term().count());
  for (const auto& [name, server] : servers_) {
    if (server.seen.incarnation() > 0) (*image.mutable_sightings())[name] = server.seen;
    if (server.standing_term > Duration{}) {
      (*image.mutable_standing_terms_ns())[name] = server.standing_term.count();
    }
    if (server.lease_term > Duration{}) {
      (*image.mutable_lease_terms_ns())[name] = server.lease_term.count();
    }
    if (server.is_written_to) checkpoint.add_servers(name);
  }
}

KnownServer& KnownServers::operator[](std::string_view name) {
  if (const auto found = servers_.find(name); found != servers_.end()) return found->second;
  return servers_.emplace(name, KnownServer{.name = std::string(name)}).first->second;
}

}  // namespace perdure::process
