#pragma once

#include <map>
#include <set>
#include <string>

#include "base/invariant.h"
#include "fleet/fleet.pb.h"
#include "process/history/notes.h"

namespace perdure::fleet {

/// Some releases of one fleet, as notes of a shard. Each keeps its program's files in the store.
class Shelf {
 public:
  /// Its notes' keys begin with "KIND/FLEET/".
  Shelf(process::Notes& notes, std::string_view kind, std::string_view fleet);

  /// Those that have a release on a shelf of this kind.
  [[nodiscard]] static std::set<std::string> fleets_in(const process::Notes& notes,
                                                       std::string_view kind);

  /// Null if it is not here.
  [[nodiscard]] const Release* find(std::uint64_t id) const;
  [[nodiscard]] const std::map<std::uint64_t, Release>& all() const { return releases_; }
  /// Its files are on a quorum.
  void add(const Release& release);
  void keep_only(const std::set<std::uint64_t>& ids);

 private:
  process::Notes& notes_;
  std::string prefix_;
  std::map<std::uint64_t, Release> releases_;
};

/// Those that `perdure run` would upload.
[[nodiscard]] std::vector<process::FileRef> files_of(const Release& release);

/// It has passed its checksum, and the version of its record covers its format.
template <typename Message>
[[nodiscard]] Message read_note(const process::Notes& notes, const std::string& key) {
  Message message;
  INVARIANT(message.ParseFromString(*notes.find(key)));
  return message;
}

}  // namespace perdure::fleet
