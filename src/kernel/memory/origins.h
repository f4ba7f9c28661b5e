#pragma once

#include <map>
#include <string>

#include "files/file.h"
#include "guest/memory/memory_map.h"

namespace perdure::kernel {

class SavedSpace;

/// Which file each page of an address space was mapped from, for /proc/PID/maps. The pages' backing
/// does not say: it may be a copy, or an archive.
class Origins {
 public:
  struct File {
    std::string path;
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
  };

  /// It passes over a file that has no path.
  void add(guest::Range range, const files::File& file, std::uint64_t offset);
  void remove(guest::Range range);
  /// The pages at `to` take the origin that `from` has.
  void move(guest::Range from, guest::Range to);

  /// The pieces of the range that have one. Each one's `file` gives an offset, and the ID for
  /// `file_of`.
  [[nodiscard]] std::vector<guest::Region> within(guest::Range range) const {
    return map_.within(range);
  }
  [[nodiscard]] const File& file_of(FileId id) const { return files_.at(id); }

  void save(SavedSpace& saved) const;
  void restore(const SavedSpace& saved);

 private:
  void add(guest::Range range, const File& file, std::uint64_t offset);

  guest::MemoryMap map_;
  /// Some may no longer be mapped.
  std::map<FileId, File> files_;
};

}  // namespace perdure::kernel
