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
  files_.set(range, {file, if_locked(file)});
}

files::FileRef MappingLocks::at(guest::Address address) const {
  const Mapped* mapped = files_.at(address);
  return mapped != nullptr ? mapped->file.lock() : nullptr;
}

void MappingLocks::follow_locks(const files::FileRef& file) {
  for (auto& [end, part] : files_.parts()) {
    if (part.value.file.lock() == file) part.value.held = if_locked(file);
  }
}

void MappingLocks::save(SavedSpace& saved, files::Saver& saver) const {
  for (const auto& [end, part] : files_.parts()) {
    const files::FileRef file = part.value.file.lock();
    if (!file) continue;
    SavedSpace::MappedFile& entry = *saved.add_mapped_files();
    entry.mutable_range()->set_start(part.start);
    entry.mutable_range()->set_end(end);
    entry.set_file(saver.add(*file));
    entry.set_is_held(part.value.held != nullptr);
  }
}

Result<> MappingLocks::restore(const SavedSpace& saved, files::Restorer& restorer) {
  for (const SavedSpace::MappedFile& entry : saved.mapped_files()) {
    const files::FileRef file = TRY(restorer.file(entry.file()));
    files_.set({entry.range().start(), entry.range().end()},
               {file, entry.is_held() ? file : nullptr});
  }
  return {};
}

}  // namespace perdure::kernel
