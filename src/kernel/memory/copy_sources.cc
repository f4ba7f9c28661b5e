#include "kernel/memory/copy_sources.h"

#include <algorithm>

#include "files/saving.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {

std::vector<CopySources::Piece> CopySources::within(guest::Range range) const {
  std::vector<Piece> pieces;
  const auto& parts = sources_.parts();
  for (auto next = parts.upper_bound(range.start);
       next != parts.end() && next->second.start < range.end; ++next) {
    const auto& [end, part] = *next;
    const guest::Address start = std::max(part.start, range.start);
    pieces.push_back(
        {{start, std::min(end, range.end)}, part.value.file, start + part.value.shift});
  }
  return pieces;
}

void CopySources::save(SavedSpace& saved, files::Saver& saver) const {
  for (const auto& [range, file, offset] : within({0, UINT64_MAX})) {
    SavedSpace::CopySource& entry = *saved.add_copy_sources();
    entry.mutable_range()->set_start(range.start);
    entry.mutable_range()->set_end(range.end);
    entry.set_file(saver.add(*file));
    entry.set_offset(offset);
  }
}

Result<> CopySources::restore(const SavedSpace& saved, files::Restorer& restorer) {
  for (const SavedSpace::CopySource& entry : saved.copy_sources()) {
    const files::FileRef file = TRY(restorer.file(entry.file()));
    add({{entry.range().start(), entry.range().end()}, file, entry.offset()});
  }
  return {};
}

}  // namespace perdure::kernel
