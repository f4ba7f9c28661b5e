#pragma once

#include <map>

#include "kit/copies/folder.h"

namespace perdure::kit::copies {

/// The sound records of any number of spools, damaged ones too. A spool has only committed records,
/// and each names the one before it by its hash. So whatever follows a copy's last record may be
/// applied to it, wherever it was found.
class SpooledRecords {
 public:
  /// It keeps the first records, up to this size.
  explicit SpooledRecords(std::size_t bytes_max = 256 << 20) : bytes_max_(bytes_max) {}

  /// An unsound one is ignored.
  void add(std::string_view encoded);
  /// Adds those after that index, from the folder's spool and the spools that it keeps.
  void read(const Folder& folder, std::uint64_t after);

  /// Null if it has none.
  [[nodiscard]] const std::string* successor_of(Stamp stamp) const;
  /// The last record of the run that follows that one.
  [[nodiscard]] Stamp reach_from(Stamp stamp) const;
  /// In order.
  [[nodiscard]] std::vector<std::string_view> all() const;

  /// A read or a node has failed, so another try may find more.
  bool may_lack_some = false;

 private:
  struct Entry {
    Stamp stamp;
    std::string encoded;
  };

  std::size_t bytes_max_;
  std::size_t bytes_ = 0;
  /// By the index and the hash of the record before.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Entry> records_;
};

}  // namespace perdure::kit::copies
