// The parts of Memory that deal with all of it at once: save, restore and copy.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "guest/code/cpuid_sites.h"
#include "guest/memory/host_pages.h"
#include "guest/memory/map_commands.h"
#include "guest/memory/memory.h"
#include "guest/saved.pb.h"

namespace perdure::guest {
namespace {

/// Maps the regions of a new address space. Those to be filled stay writable until `finish`.
class Builder {
 public:
  Builder(HostProcess& host, MemoryMap& map) : host_(host), map_(map) {}

  void add(Region region, const image::PinnedFile& file, bool to_be_filled) {
    map_.insert(region);
    note_constants(host_, region, file);
    if (to_be_filled && (region.protection & PROT_WRITE) == 0) {
      opened_.push_back(region);
      region.protection = PROT_WRITE;
    }
    queue_map(host_, region, file);
  }

  void finish() {
    for (const Region& region : opened_) queue_protect(host_, region.range, region.protection);
  }

 private:
  HostProcess& host_;
  MemoryMap& map_;
  std::vector<Region> opened_;
};

/// Leaves out of `ranges` and `bytes` the anonymous pages of zeros, which a new address space has
/// for nothing. Before Linux 6.7, a page that was only read counts as the program's own.
std::vector<Range> without_zero_pages(std::span<const Range> ranges, char* bytes,
                                      const MemoryMap& map) {
  static constexpr std::array<char, page_bytes> zeros{};
  std::vector<Range> kept;
  char* end = bytes;
  for (const Range& range : ranges) {
    for (Address page = range.start; page < range.end; page += page_bytes, bytes += page_bytes) {
      if (std::memcmp(bytes, zeros.data(), page_bytes) == 0 && !map.find(page)->file) continue;
      if (end != bytes) std::memcpy(end, bytes, page_bytes);
      end += page_bytes;
      if (kept.empty() || kept.back().end != page) kept.push_back({page, page});
      kept.back().end += page_bytes;
    }
  }
  return kept;
}

Result<> copy_pages(std::span<const Range> ranges, const MemoryMap& map, HostPages& from,
                    HostPages& to) {
  constexpr std::uint64_t batch_bytes_max = 1 << 20;
  std::string buffer(batch_bytes_max, '\0');
  std::vector<Range> batch;
  std::uint64_t batch_bytes = 0;
  for (const Range& range : ranges) {
    for (Address next = range.start; next < range.end;) {
      const std::uint64_t size = std::min(range.end - next, batch_bytes_max - batch_bytes);
      batch.push_back({next, next + size});
      batch_bytes += size;
      next += size;
      if (batch_bytes < batch_bytes_max && next != ranges.back().end) continue;
      TRY(from.read(batch, buffer.data()));
      batch = without_zero_pages(batch, buffer.data(), map);
      if (!batch.empty()) TRY(to.write(batch, buffer.data()));
      batch.clear();
      batch_bytes = 0;
    }
  }
  return {};
}

std::unexpected<Error> damaged() { return fail(EBADMSG, "the image's memory map is damaged"); }

/// A smaller file is read whole by a restore anyway.
constexpr std::uint64_t surveyed_bytes_min = 4 << 20;

void save_survey(const CodeSurvey& survey, SavedFile& file) {
  // Otherwise they would not be encoded as they are.
  if (image::unite(survey.code) != survey.code) return;
  SavedSurvey& saved = *file.mutable_survey();
  saved.set_code(image::encode(survey.code));
  for (const auto& [offset, traps] : survey.pages) {
    saved.add_pages(offset);
    saved.mutable_traps()->push_back(static_cast<char>(traps));
  }
  saved.mutable_random_sites()->Assign(survey.random_sites.begin(), survey.random_sites.end());
}

Result<> adopt_survey(const SavedFile& file, CodeSurveys& surveys) {
  const SavedSurvey& saved = file.survey();
  const std::optional<FileId> id = FileId::parse(file.id());
  if (!id || std::cmp_not_equal(saved.pages_size(), saved.traps().size())) return damaged();
  CodeSurvey survey{.code = image::decode(saved.code()),
                    .random_sites = {saved.random_sites().begin(), saved.random_sites().end()}};
  for (int i = 0; i < saved.pages_size(); ++i) survey.pages[saved.pages(i)] = saved.traps()[i];
  surveys.adopt(*id, std::move(survey));
  return {};
}

Result<MappableFile> open_file(const SavedFile& saved, image::Source& source) {
  const std::optional<FileId> id = FileId::parse(saved.id());
  if (!id) return damaged();
  MappableFile file{*id, TRY(source.file(*id))};
  if (file.content.size != saved.size()) {
    return fail(EBADMSG, "pinned file {} has {} bytes, where the image expects {}", id->hex(),
                file.content.size, saved.size());
  }
  return file;
}

}  // namespace

Result<> Memory::save(SavedMemory& saved, image::Snapshot& snapshot) {
  TRY(pages_.save(*saved.mutable_pages(), snapshot));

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
      if (!region.is_shared()) snapshot.keep_file(region.file->id);
      const auto survey =
          file.size() >= surveyed_bytes_min ? host_.surveys().find(region.file->id) : nullptr;
      if (survey) save_survey(*survey, file);
    }
    entry.set_file(number->second);
    entry.set_file_offset(region.file->offset / page_bytes);
  }
  return {};
}

Result<> Memory::restore(const SavedMemory& saved, image::Source& source) {
  for (const SavedFile& file : saved.files()) {
    if (file.has_survey()) TRY(adopt_survey(file, host_.surveys()));
  }
  Builder builder(host_, map_);
  Address previous_end = 0;
  for (const SavedRegion& entry : saved.regions()) {
    if (std::cmp_greater(entry.file(), saved.files_size())) return damaged();
    const Address start = previous_end + entry.gap() * page_bytes;
    Region region{{start, start + entry.size() * page_bytes}, static_cast<int>(entry.protection())};
    if (start < std::max(previous_end, user_range.start) || region.range.end <= start ||
        region.range.end > user_range.end) {
      return damaged();
    }
    previous_end = region.range.end;

    MappableFile file;
    if (entry.file() != 0) {
      file = TRY(open_file(saved.files(static_cast<int>(entry.file() - 1)), source));
      region.file = FileView{file.id, file.content.size, entry.file_offset() * page_bytes};
    }
    builder.add(region, file.content, entry.has_pages());
  }

  TRY(pages_.restore(saved.pages(), source));
  builder.finish();
  // Otherwise the loop would wait for that, at the program's first system call.
  return host_.flush();
}

Result<> Memory::copy_from(Memory& original, const FileFinder& find_file) {
  const std::vector<Range> own_pages = TRY(original.pages_.list_own());
  Builder builder(host_, map_);
  for (const auto& [start, region] : original.map_.regions()) {
    const auto file = region.file ? TRY(find_file(region.file->id)) : image::PinnedFile{};
    builder.add(region, file, image::overlaps_any(own_pages, region.range));
  }
  HostPages from = original.pages_.access();
  HostPages to(host_, map_);
  TRY(copy_pages(own_pages, map_, from, to));
  builder.finish();
  return {};
}

}  // namespace perdure::guest
