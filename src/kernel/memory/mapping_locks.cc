#include "kernel/memory/mapping_locks.h"

#include "files/saving.h"
#include "files/tree/named_file.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {
namespace {

files::FileRef if_locked(const files::FileRef& file) {
  const auto* named = dynamic_cast<const files::NamedFile*>(file.get());
  return named != nullptr && named->has_own_locks() ? file : nullptr;
}

}  // namespace

void MappingLocks::add(guest::Range range, const files::FileRef& file) {
  remove(range);
  parts_[range.end] = {range.start, file, if_locked(file)};
}

void MappingLocks::remove(guest::Range range) {
  auto next = parts_.upper_bound(range.start);
  while (next != parts_.end() && next->second.start < range.end) {
    auto& [end, part] = *next;
    if (part.start < range.start) parts_.emplace(range.start, part);
    part.start = range.end;
    if (end <= range.end) next = parts_.erase(next);
  }
}

files::FileRef MappingLocks::at(guest::Address address) const {
  const auto found = parts_.upper_bound(address);
  return found != parts_.end() && found->second.start <= address ? found->second.file.lock()
                                                                 : nullptr;
}

void MappingLocks::follow_locks(const files::FileRef& file) {
  for (auto& [end, part] : parts_) {
    if (part.file.lock() == file) part.held = if_locked(file);
  }
}

void MappingLocks::save(SavedSpace& saved, files::Saver& saver) const {
  for (const auto& [end, part] : parts_) {
    const files::FileRef file = part.file.lock();
    if (!file) continue;
    SavedSpace::MappedFile& entry = *saved.add_mapped_files();
    entry.mutable_range()->set_start(part.start);
    entry.mutable_range()->set_end(end);
    entry.set_file(saver.add(*file));
    entry.set_is_held(part.held != nullptr);
  }
}

Result<> MappingLocks::restore(const SavedSpace& saved, files::Restorer& restorer) {
  for (const SavedSpace::MappedFile& entry : saved.mapped_files()) {
    const files::FileRef file = TRY(restorer.file(entry.file()));
    parts_[entry.range().end()] = {entry.range().start(), file, entry.is_held() ? file : nullptr};
  }
  return {};
}

}  // namespace perdure::kernel
