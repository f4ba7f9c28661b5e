#pragma once

#include <vector>

#include "files/file.h"
#include "kernel/memory/range_map.h"

namespace perdure::kernel {

class SavedSpace;

/// The image's own files that its MAP_PRIVATE pages are copies of, to fill them again after
/// MADV_DONTNEED. As on Linux, such a file lasts for as long as it is mapped.
class CopySources {
 public:
  struct Piece {
    guest::Range range;
    files::FileRef file;
    std::uint64_t offset = 0;
  };

  void add(const Piece& piece) {
    sources_.set(piece.range, {piece.file, piece.offset - piece.range.start});
  }
  void remove(guest::Range range) { sources_.remove(range); }
  [[nodiscard]] std::vector<Piece> within(guest::Range range) const;

  void save(SavedSpace& saved, files::Saver& saver) const;
  Result<> restore(const SavedSpace& saved, files::Restorer& restorer);

 private:
  struct Source {
    files::FileRef file;
    /// Added to an address, with wrapping, it gives the offset in the file.
    std::uint64_t shift = 0;
  };

  RangeMap<Source> sources_;
};

}  // namespace perdure::kernel
