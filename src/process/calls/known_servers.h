#pragma once

#include <map>
#include <optional>
#include <string>

#include "calls/rpc.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// What a process knows of one server. Its handles and calls point here, so no call looks a name
/// up.
struct KnownServer {
  /// Puts `latest` into the form for the log: just the commit, if the rest is known already.
  void abridge(const calls::Sighting& latest, calls::Sighting& abridged) const;
  /// Takes up what `abridge` gave.
  void note(const calls::Sighting& abridged);
  void note_lease(Duration term);

  std::string name;
  /// How far it had got when it last answered. This outlives the node's own memory of it, so that
  /// a resumed process is never served from a copy of a disk that it has seen past.
  calls::Sighting seen;
  /// It may hold something for the process, and must be told of its end.
  bool is_written_to = false;
  /// Of a standing lease that it has granted for other things than file locks. Zero if none.
  Duration standing_term{};
  /// The shortest of any lease that it has granted to the program. Zero if none.
  Duration lease_term{};

  /// It is the Dispatcher's, and unset until this life first calls it.
  std::optional<calls::Route> route;
};

class KnownServers {
 public:
  void restore(const Image& image, const Checkpoint& checkpoint);
  void save(Image& image, Checkpoint& checkpoint) const;

  /// It is added if it is new, and stays in place.
  KnownServer& operator[](std::string_view name);
  /// Zero if the program has never had a lease.
  [[nodiscard]] Duration shortest_lease_term() const;
  [[nodiscard]] const auto& all() const { return servers_; }

 private:
  std::map<std::string, KnownServer, std::less<>> servers_;
};

}  // namespace perdure::process
