#include "kernel/memory/origins.h"

#include <set>

#include "base/hash.h"
#include "files/tree/named_file.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {

void Origins::add(guest::Range range, const files::File& file, std::uint64_t offset) {
  const auto* named = dynamic_cast<const files::NamedFile*>(&file);
  if (named == nullptr) return;
  add(range, {named->name(), named->first_status().device, named->first_status().inode}, offset);
}

void Origins::add(guest::Range range, const File& file, std::uint64_t offset) {
  if (files_.size() > 2 * map_.regions().size()) {
    std::set<FileId> mapped;
    for (const auto& [start, region] : map_.regions()) mapped.insert(region.file->id);
    std::erase_if(files_, [&](const auto& entry) { return !mapped.contains(entry.first); });
  }
  const FileId id{hash64(file.path, file.device), file.inode};
  files_.try_emplace(id, file);
  map_.insert({.range = range, .file = guest::FileView{.id = id, .offset = offset}});
}

void Origins::remove(guest::Range range) { map_.erase(range); }

void Origins::move(guest::Range from, guest::Range to) {
  const std::vector<guest::Region> first =
      map_.within({from.start, from.start + guest::page_bytes});
  remove(from);
  remove(to);
  if (!first.empty()) map_.insert({.range = to, .file = first.front().file});
}

void Origins::save(SavedSpace& saved) const {
  std::optional<FileId> last;
  for (const auto& [start, region] : map_.regions()) {
    SavedSpace::Origin& entry = *saved.add_origins();
    entry.mutable_range()->set_start(start);
    entry.mutable_range()->set_end(region.range.end);
    entry.set_offset(region.file->offset);
    if (std::exchange(last, region.file->id) == region.file->id) continue;
    const File& file = file_of(region.file->id);
    entry.set_path(file.path);
    entry.set_device(file.device);
    entry.set_inode(file.inode);
  }
}

void Origins::restore(const SavedSpace& saved) {
  File file;
  for (const SavedSpace::Origin& entry : saved.origins()) {
    if (!entry.path().empty()) file = {entry.path(), entry.device(), entry.inode()};
    add({entry.range().start(), entry.range().end()}, file, entry.offset());
  }
}

}  // namespace perdure::kernel
