#pragma once

#include <map>
#include <string>

#include "calls/client.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// How far each server had got when it last answered a process. This outlives the node's own memory
/// of it, so that a resumed process is never served from a copy of a disk that it has seen past.
class Sightings {
 public:
  void restore(const Image& image);
  void save(Image& image) const;

  /// The form for the log: just the commit, if the rest is known already.
  [[nodiscard]] calls::Sighting abridge(const std::string& server, calls::Sighting seen) const;
  /// Takes up what `abridge` gave.
  void note(const std::string& server, const calls::Sighting& abridged);
  /// Must come before a new life's first call.
  void tell(calls::Client& client) const;

 private:
  std::map<std::string, calls::Sighting> latest_;
};

}  // namespace perdure::process
