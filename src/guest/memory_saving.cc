// Memory::save and Memory::restore.

#include <sys/mman.h>

#include "guest/map_commands.h"
#include "guest/memory.h"
#include "guest/saved.pb.h"
#include "guest/written_pages.h"

namespace perdure::guest {
namespace {

class HostPages final : public image::PageAccess {
 public:
  HostPages(HostProcess& host, const MemoryMap& map) : host_(host), map_(map) {}

  /// Opens up, for a moment, pages that the program wrote and then made PROT_NONE.
  Result<> read(std::span<const Range> ranges, char* into) override {
    std::vector<Range> hidden;
    for (const Range& range : ranges) {
      for (Address next = range.start; next < range.end;) {
        const Region* region = map_.find(next);
        if (region == nullptr) return host_.lose_to_tampering();
        if (region->protection == PROT_NONE && (hidden.empty() || hidden.back() != region->range)) {
          hidden.push_back(region->range);
        }
        next = region->range.end;
      }
    }
    for (const Range& range : hidden) queue_protect(host_, range, PROT_READ);
    TRY(host_.read(ranges, into));
    for (const Range& range : hidden) queue_protect(host_, range, PROT_NONE);
    return {};
  }

  Result<> write(std::span<const Range> ranges, const char* from) override {
    return host_.write(ranges, from);
  }

  [[nodiscard]] bool starts_as_zeros(Address page) const override { return !map_.find(page)->file; }

 private:
  HostProcess& host_;
  const MemoryMap& map_;
};

std::unexpected<Error> damaged() { return fail(EBADMSG, "the image's memory map is damaged"); }

Result<std::vector<MappableFile>> open_files(const SavedMemory& saved, image::Source& source) {
  std::vector<MappableFile> files;
  for (const SavedFile& file : saved.files()) {
    const std::optional<FileId> id = FileId::parse(file.id());
    if (!id) return damaged();
    files.push_back({*id, TRY(source.file(*id))});
    if (files.back().content.size != file.size()) {
      return fail(EBADMSG, "pinned file {} has {} bytes, where the image expects {}", id->hex(),
                  files.back().content.size, file.size());
    }
  }
  return files;
}

}  // namespace

Result<> Memory::save(SavedMemory& saved, image::Snapshot& snapshot) {
  const WrittenPages written = TRY(take_written_pages(host_));
  for (const Range& range : written.zeroed) pages_.forget(range);
  HostPages access(host_, map_);
  TRY(pages_.save(written.dirty, access, *saved.mutable_pages(), snapshot));

  std::map<FileId, int> file_numbers;
  Address previous_end = 0;
  for (const auto& [start, region] : map_.regions()) {
    SavedRegion& entry = *saved.add_regions();
    entry.set_gap((start - std::exchange(previous_end, region.range.end)) / page_bytes);
    entry.set_size(region.range.size() / page_bytes);
    entry.set_protection(region.protection);
    entry.set_has_pages(pages_.holds_any(region.range));
    if (!region.file) continue;

    const auto [number, is_new] = file_numbers.emplace(region.file->id, saved.files_size() + 1);
    if (is_new) {
      SavedFile& file = *saved.add_files();
      file.set_id(region.file->id.bytes());
      file.set_size(region.file->file_size);
      snapshot.keep_file(region.file->id);
    }
    entry.set_file(number->second);
    entry.set_file_offset(region.file->offset / page_bytes);
  }
  return {};
}

Result<> Memory::restore(const SavedMemory& saved, image::Source& source) {
  const std::vector<MappableFile> files = TRY(open_files(saved, source));

  std::vector<Region> opened_for_filling;
  Address previous_end = 0;
  for (const SavedRegion& entry : saved.regions()) {
    if (entry.file() > files.size()) return damaged();
    const Address start = previous_end + entry.gap() * page_bytes;
    Region region{{start, start + entry.size() * page_bytes}, static_cast<int>(entry.protection())};
    if (start < std::max(previous_end, user_range.start) || region.range.end <= start ||
        region.range.end > user_range.end) {
      return damaged();
    }
    previous_end = region.range.end;

    int fd = -1;
    if (entry.file() != 0) {
      const MappableFile& file = files[entry.file() - 1];
      region.file = FileView{file.id, file.content.size, entry.file_offset() * page_bytes};
      fd = file.content.fd;
    }
    map_.insert(region);
    if (entry.has_pages() && (region.protection & PROT_WRITE) == 0) {
      opened_for_filling.push_back(region);
      region.protection = PROT_WRITE;
    }
    queue_map(host_, region, fd);
  }

  HostPages access(host_, map_);
  TRY(pages_.restore(saved.pages(), source, access));
  // What was just written is in the image already.
  TRY(take_written_pages(host_));
  for (const Region& region : opened_for_filling) {
    queue_protect(host_, region.range, region.protection);
  }
  return {};
}

}  // namespace perdure::guest
