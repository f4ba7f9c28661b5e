#pragma once

#include <memory>

#include "files/file.h"
#include "kernel/memory/range_map.h"

namespace perdure::kernel {

class SavedSpace;

/// The open file through which each page of an address space was mapped.
///
/// On Linux a mapping keeps that file open, and so its locks outlast its descriptors. Here it does
/// so only while the file has a lock, since an open file costs its server a handle.
class MappingLocks {
 public:
  void add(guest::Range range, const files::FileRef& file);
  void remove(guest::Range range) { files_.remove(range); }
  /// Null if there is none, or it has been closed.
  [[nodiscard]] files::FileRef at(guest::Address address) const;
  /// Call it when the file may have gained or lost a lock.
  void follow_locks(const files::FileRef& file);

  void save(SavedSpace& saved, files::Saver& saver) const;
  Result<> restore(const SavedSpace& saved, files::Restorer& restorer);

 private:
  struct Mapped {
    std::weak_ptr<files::File> file;
    /// The same, while it has a lock.
    files::FileRef held;
  };

  RangeMap<Mapped> files_;
};

}  // namespace perdure::kernel
