#include "coredump/core_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"
#include "image/page_index.h"
#include "image/patches.h"
#include "process/history/file_chunks.h"
#include "stub/executable.h"

namespace perdure::coredump {
namespace {

using guest::page_bytes;

constexpr std::uint64_t usual_gap_max = 1 << 20;
constexpr std::size_t blobs_at_once = 8;
constexpr Range vdso_range{stub::vdso_address, stub::vdso_address + page_bytes};

/// Some pages of a blob, and where the process has them.
struct Placement {
  Range range;
  std::uint64_t offset = 0;
};
using Placements = std::map<std::string, std::vector<Placement>>;

/// The parts of the range that may be in the core.
std::vector<Range> shown_of(const SavedProcess& process, Range range) {
  kernel::RangeSet rest;
  rest.add(range);
  for (const Range withheld : process.withheld.within(range)) rest.remove(withheld);
  return rest.within(range);
}

/// Where the process has these bytes of its own memory, or of its shared memory. Offsets are from
/// their start.
std::vector<Placement> place(const SavedProcess& process, Range bytes, bool is_shared) {
  std::vector<Placement> placements;
  const auto add = [&](Range range, std::uint64_t offset) {
    for (const Range part : shown_of(process, range))
      placements.emplace_back(part, offset + (part.start - range.start));
  };
  if (!is_shared) {
    add(bytes, 0);
    return placements;
  }
  for (const Region& region : process.regions) {
    if (!region.is_shared()) continue;
    const std::uint64_t first = std::max(bytes.start, region.file->offset);
    const std::uint64_t end = std::min(bytes.end, region.file->offset + region.range.size());
    if (first >= end) continue;
    const Address start = region.range.start + (first - region.file->offset);
    add({start, start + (end - first)}, first - bytes.start);
  }
  return placements;
}

/// By the blob's ID.
Placements place_pages(const SavedProcess& process) {
  Placements placements;
  for (const bool is_shared : {false, true}) {
    for (const image::SavedBlob& blob :
         (is_shared ? process.shared_pages : process.pages).blobs()) {
      for (const image::Run& run : image::live_runs(blob.pages(), blob.dead())) {
        for (const auto& [range, offset] : place(process, run.range, is_shared))
          placements[blob.id()].emplace_back(range, run.index * page_bytes + offset);
      }
    }
  }
  return placements;
}

/// Calls `store(address, bytes)`.
template <typename Store>
Result<> store_patches(const SavedProcess& process, bool is_shared, const Fetch& fetch,
                       Store store) {
  for (const auto& saved : (is_shared ? process.shared_pages : process.pages).patches()) {
    const std::vector ids{BlobId::parse(saved.id()).value_or(BlobId{})};
    const std::string blob = TRY(process::unpack_blob(ids[0], TRY(fetch(ids))[0]));
    const std::vector<image::Patch> patches = TRY(image::decode_patches(blob, saved.dead()));
    for (const image::Patch& patch : patches) {
      Result<> stored;
      patch.for_each_line([&](std::size_t start, std::string_view line) {
        const Range bytes{patch.page + start, patch.page + start + line.size()};
        for (const auto& [range, offset] : place(process, bytes, is_shared)) {
          if (stored) stored = store(range.start, line.substr(offset, range.size()));
        }
      });
      TRY(stored);
    }
  }
  return {};
}

/// The part of a region that shows a pinned file. One that nothing can touch is left out, as the
/// gaps in a library are.
Range backed_part(const Region& region) {
  const bool is_backed = region.file && !region.is_shared() && region.protection != PROT_NONE;
  return {region.range.start, is_backed ? region.end_of_backing() : region.range.start};
}

/// The pages of pinned files that the core holds: those of programs and libraries, and of mappings
/// that have been written to. Like Linux's, it leaves out any other file.
Result<std::vector<Region>> shown_files(const SavedProcess& process, const Placements& placements,
                                        PinnedReader& files) {
  kernel::RangeSet written;
  for (const auto& [blob, of_blob] : placements) {
    for (const Placement& placement : of_blob) written.add(placement.range);
  }
  guest::MemoryMap backed;
  std::map<FileId, std::vector<Range>> objects;
  for (const Region& region : process.regions) {
    if (backed_part(region).size() == 0) continue;
    backed.insert(region);
    const std::uint64_t offset = region.file->offset;
    objects[region.file->id].push_back({offset, offset + TRY(files.measure_elf(*region.file))});
  }
  std::vector<Region> shown;
  for (const auto& [start, region] : backed.regions()) {
    const auto holds_it = [&](Range object) {
      return object.start <= region.file->offset && region.file->offset < object.end;
    };
    if (written.within(region.range).empty() &&
        std::ranges::none_of(objects[region.file->id], holds_it))
      continue;
    for (const Range part : shown_of(process, backed_part(region)))
      shown.push_back(backed.within(part).front());
  }
  return shown;
}

}  // namespace

Result<CoreMemory> CoreMemory::write(int fd, const SavedProcess& process, const Fetch& fetch,
                                     PinnedReader& files) {
  CoreMemory memory(fd);
  const Placements placements = place_pages(process);
  const std::vector<Region> backed = TRY(shown_files(process, placements, files));
  image::Ranges filled{vdso_range};
  for (const Region& region : backed) filled.push_back(region.range);
  for (const auto& [blob, of_blob] : placements) {
    for (const Placement& placement : of_blob) filled.push_back(placement.range);
  }
  TRY(memory.lay_out(process.regions, image::unite(std::move(filled))));
  TRY(memory.store(vdso_range.start, stub::vdso().substr(0, page_bytes)));
  for (const Region& region : backed) {
    const Range part = region.range;
    for (std::uint64_t done = 0; done < part.size(); done += process::file_chunk_bytes) {
      const std::uint64_t size = std::min(part.size() - done, process::file_chunk_bytes);
      TRY(memory.store(part.start + done,
                       TRY(files.read(*region.file, region.file->offset + done, size))));
    }
  }

  for (auto next = placements.begin(); next != placements.end();) {
    std::vector<BlobId> ids;
    for (; next != placements.end() && ids.size() < blobs_at_once; ++next) {
      ids.push_back(BlobId::parse(next->first).value_or(BlobId{}));
    }
    const std::vector<std::string> packed = TRY(fetch(ids));
    for (std::size_t i = 0; i < ids.size(); ++i) {
      const std::string pages = TRY(process::unpack_blob(ids[i], packed[i]));
      for (const auto& [range, offset] : placements.at(ids[i].bytes())) {
        if (offset + range.size() > pages.size())
          return fail(EBADMSG, "a blob of the image is short");
        TRY(memory.store(range.start, std::string_view(pages).substr(offset, range.size())));
      }
    }
  }
  for (const bool is_shared : {false, true})
    TRY(store_patches(process, is_shared, fetch, std::bind_front(&CoreMemory::store, &memory)));
  return memory;
}

Result<> CoreMemory::lay_out(std::vector<Region> regions, std::span<const Range> filled) {
  regions.push_back({vdso_range, PROT_READ | PROT_EXEC});
  for (std::uint64_t gap_max = usual_gap_max;; gap_max *= 4) {
    if (gap_max > guest::user_range.end) {
      return fail(E2BIG, "the process has {} mappings, which is more than a core file can list",
                  regions.size());
    }
    cut_segments(regions, filled, gap_max);
    if (segments_.size() + 1 < PN_XNUM) break;
  }
  end_ = guest::page_ceil(sizeof(Elf64_Ehdr) + (segments_.size() + 1) * sizeof(Elf64_Phdr));
  for (Elf64_Phdr& segment : segments_)
    segment.p_offset = std::exchange(end_, end_ + segment.p_filesz);
  if (::ftruncate(fd_, static_cast<off_t>(end_)) != 0)
    return fail_errno("cannot size the core file");
  return {};
}

// A segment is its bytes in the file and then zeros, so one ends wherever bytes follow a long gap.
void CoreMemory::cut_segments(const std::vector<Region>& regions, std::span<const Range> filled,
                              std::uint64_t gap_max) {
  segments_.clear();
  for (const Region& region : regions) {
    const auto flag = [&](int right, Elf64_Word bit) {
      return (region.protection & right) != 0 ? bit : 0;
    };
    const auto begin_at = [&](Address start) {
      segments_.push_back(
          {.p_type = PT_LOAD,
           .p_flags = flag(PROT_READ, PF_R) | flag(PROT_WRITE, PF_W) | flag(PROT_EXEC, PF_X),
           .p_vaddr = start,
           .p_memsz = region.range.end - start,
           .p_align = page_bytes});
    };
    begin_at(region.range.start);
    auto run = std::ranges::upper_bound(filled, region.range.start, {}, &Range::end);
    for (; run != filled.end() && run->start < region.range.end; ++run) {
      Elf64_Phdr& last = segments_.back();
      if (run->start > last.p_vaddr + last.p_filesz + gap_max) {
        last.p_memsz = run->start - last.p_vaddr;
        begin_at(run->start);
      }
      segments_.back().p_filesz = std::min(run->end, region.range.end) - segments_.back().p_vaddr;
    }
  }
}

const Elf64_Phdr* CoreMemory::find(Address address) const {
  const auto after = std::ranges::upper_bound(segments_, address, {}, &Elf64_Phdr::p_vaddr);
  if (after == segments_.begin()) return nullptr;
  const Elf64_Phdr& segment = *std::prev(after);
  return address - segment.p_vaddr < segment.p_filesz ? &segment : nullptr;
}

Result<> CoreMemory::store(Address address, std::string_view bytes) {
  while (!bytes.empty()) {
    const Elf64_Phdr* segment = find(address);
    if (segment == nullptr) return fail(EBADMSG, "the image has pages outside its mappings");
    const std::uint64_t skipped = address - segment->p_vaddr;
    const std::string_view part = bytes.substr(0, segment->p_filesz - skipped);
    TRY(write_at(fd_, segment->p_offset + skipped, part));
    address += part.size();
    bytes.remove_prefix(part.size());
  }
  return {};
}

std::string CoreMemory::read(Address address, std::size_t size) const {
  const Elf64_Phdr* segment = find(address);
  if (segment == nullptr) return {};
  const std::uint64_t skipped = address - segment->p_vaddr;
  return read_at(fd_, segment->p_offset + skipped, std::min(size, segment->p_filesz - skipped))
      .value_or("");
}

}  // namespace perdure::coredump
