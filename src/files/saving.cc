#include "files/saving.h"

namespace perdure::files {

std::uint32_t Saver::add(const File& file) {
  const auto [entry, is_new] = indexes_.try_emplace(&file, saved_.files_size());
  if (is_new) {
    SavedFile& saved = *saved_.add_files();
    saved.set_kind(std::string(file.kind()));
    saved.set_flags(file.flags());
    saved.set_state(file.save(*this));
  }
  return entry->second;
}

Restorer::Restorer(const SavedFiles& saved, image::Source& source)
    : saved_(saved), source_(source), files_(saved.files_size()) {}

void Restorer::add_kind(std::string_view kind, Maker maker) {
  INVARIANT(makers_.emplace(kind, std::move(maker)).second);
}

Result<FileRef> Restorer::file(std::uint32_t index) {
  if (index >= files_.size()) return fail(EBADMSG, "the checkpoint lacks open file {}", index);
  if (files_[index]) return files_[index];

  const SavedFile& saved = saved_.files(static_cast<int>(index));
  const auto maker = makers_.find(saved.kind());
  if (maker == makers_.end()) {
    return fail(ENOTSUP, "the checkpoint holds a file of the unknown kind \"{}\": upgrade Perdure",
                saved.kind());
  }
  files_[index] = TRY(maker->second(saved));
  files_[index]->set_status_flags(saved.flags());
  return files_[index];
}

}  // namespace perdure::files
