#include "guest/memory/memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/file.h"
#include "guest/code/cpuid_sites.h"
#include "guest/code/random_sites.h"
#include "guest/host/host_process.h"
#include "guest/memory/map_commands.h"

namespace perdure::guest {
namespace {

constexpr int every_protection = PROT_READ | PROT_WRITE | PROT_EXEC;
constexpr Range low_range{1ULL << 30, 1ULL << 31};
/// Files end before this, so offsets cannot overflow.
constexpr std::uint64_t file_offset_max = 1ULL << 62;

/// The pages that hold `size` bytes from `address`, unless they pass the end of user memory.
std::optional<Range> pages_from(Address address, std::uint64_t size) {
  if (address > user_range.end || size > user_range.end - address) return std::nullopt;
  return Range{address, page_ceil(address + size)};
}

bool is_aligned(Address address) { return page_floor(address) == address; }

}  // namespace

std::uint64_t Memory::accessible(Address address, std::uint64_t size, int access) const {
  Address next = address;
  while (next - address < size) {
    const Region* region = map_.find(next);
    if (region == nullptr || (host_protection(region->protection) & access) == 0) break;
    const Address end = region->end_of_backing();
    if (end <= next) break;
    next = end;
  }
  return std::min(size, next - address);
}

/// Of a range that is mapped. One that spans regions is not looked into.
bool Memory::is_private(Range range) const {
  const Region& region = *map_.find(range.start);
  return !region.is_shared() && range.end <= region.range.end;
}

Result<> Memory::read(Address address, void* into, std::size_t size) {
  if (size == 0) return {};
  if (accessible(address, size, PROT_READ) < size) return fail(EFAULT);
  const Range range{address, address + size};
  if (is_private(range) && host_.read_excerpt(address, {static_cast<char*>(into), size})) return {};
  TRY(pages_.before_read(range));
  return host_.read({&range, 1}, static_cast<char*>(into));
}

Result<> Memory::write(Address address, std::string_view bytes) {
  if (bytes.empty()) return {};
  if (accessible(address, bytes.size(), PROT_WRITE) < bytes.size()) return fail(EFAULT);
  const Range range{address, address + bytes.size()};
  TRY(pages_.before_write(range));
  if (is_private(range) && host_.write_soon(address, bytes)) return {};
  return host_.write({&range, 1}, bytes.data());
}

Result<std::string> Memory::read_bytes(Address address, std::size_t size) {
  if (accessible(address, size, PROT_READ) < size) return fail(EFAULT);
  std::string bytes(size, '\0');
  TRY(read(address, bytes.data(), size));
  return bytes;
}

Result<std::string> Memory::read_string(Address address, std::size_t size_max) {
  std::string text;
  while (text.size() <= size_max) {
    const Address next = address + text.size();
    const std::string piece = TRY(read_bytes(next, page_bytes - next % page_bytes));
    const std::size_t end = piece.find('\0');
    text.append(piece, 0, end);
    if (end != std::string::npos && text.size() <= size_max) return text;
  }
  return fail(ENAMETOOLONG);
}

Result<Address> Memory::map(const Mapping& mapping) {
  if (mapping.size == 0 || !is_aligned(mapping.offset)) return fail(EINVAL);
  if (mapping.size > user_range.size()) return fail(ENOMEM);
  if (mapping.file && mapping.offset > file_offset_max) return fail(EOVERFLOW);
  TRY(check_room());
  const std::uint64_t size = page_ceil(mapping.size);
  const Address start = TRY(place(mapping, size));

  Region region{{start, start + size}, mapping.protection & every_protection};
  if (mapping.file) {
    region.file = FileView{mapping.file->id, mapping.file->content.size, mapping.offset};
  }
  pages_.forget(region.range);
  map_.insert(region);
  if (mapping.file) note_constants(host_, region, mapping.file->content);
  queue_map(host_, region, mapping.file ? mapping.file->content : image::PinnedFile{});
  if (mapping.file) TRY(patch_random_sites(host_, *this, region, mapping.file->content));
  return start;
}

Result<Address> Memory::place(const Mapping& mapping, std::uint64_t size) const {
  const std::optional<Range> asked = pages_from(page_floor(mapping.address), size);
  if (mapping.placement == Placement::fixed || mapping.placement == Placement::fixed_if_free) {
    if (!is_aligned(mapping.address)) return fail(EINVAL);
    if (!asked) return fail(ENOMEM);
    if (asked->start < user_range.start) return fail(EPERM);
    if (mapping.placement == Placement::fixed_if_free && !map_.is_free(*asked)) return fail(EEXIST);
    return asked->start;
  }

  const bool low = mapping.placement == Placement::low;
  if (asked && asked->start >= user_range.start && (!low || asked->end <= low_range.end) &&
      map_.is_free(*asked)) {
    return asked->start;
  }
  const std::optional<Address> found =
      map_.find_free(size, low ? low_range : Range{user_range.start, placement_top});
  if (!found) return fail(ENOMEM);
  return *found;
}

Result<> Memory::unmap(Address address, std::uint64_t size) {
  const std::optional<Range> range = pages_from(address, size);
  if (!is_aligned(address) || size == 0 || !range) return fail(EINVAL);
  const Region* first = map_.find(address);
  const bool splits = first != nullptr && first->range.start < address &&  //
                      first->range.end > range->end;
  if (splits) TRY(check_room());
  release(*range);
  return {};
}

Result<> Memory::protect(Address address, std::uint64_t size, int protection) {
  if (!is_aligned(address) || (protection & ~every_protection) != 0) return fail(EINVAL);
  if (size == 0) return {};
  const std::optional<Range> range = pages_from(address, size);
  if (!range || !map_.is_mapped(*range)) return fail(ENOMEM);
  TRY(check_room());
  for (Region region : map_.within(*range)) {
    region.protection = protection;
    map_.insert(region);
  }
  queue_protect(host_, *range, protection);
  return {};
}

Result<> Memory::discard(Address address, std::uint64_t size) {
  if (!is_aligned(address)) return fail(EINVAL);
  const std::optional<Range> range = pages_from(address, size);
  if (!range) return fail(ENOMEM);
  pages_.forget(*range);
  for (const Region& region : map_.within(*range)) {
    queue_change(host_, stub::Command::Kind::discard, region.range);
  }
  if (!map_.is_mapped(*range)) return fail(ENOMEM);
  return {};
}

// Each hint may split one of the host's mappings in three.
void Memory::prefer_huge_pages(Range range, bool prefers) {
  constexpr std::uint64_t huge_page_bytes = 2 << 20;
  if (map_.regions().size() > regions_max / 4) return;
  for (const Region& region : map_.within(range)) {
    if (!region.file && region.range.size() >= huge_page_bytes) {
      host_.queue({.kind = stub::Command::Kind::enlarge,
                   .address = region.range.start,
                   .size = region.range.size(),
                   .argument = prefers ? 1U : 0U});
    }
  }
}

std::string Memory::find_resident(Range range) {
  constexpr int present_bit = 63;
  std::vector<std::uint64_t> entries(range.size() / page_bytes);
  const auto look = [&]() -> Result<> {
    TRY(host_.flush());
    const Fd pagemap = TRY(open_file(fmt::format("/proc/{}/pagemap", host_.pid()), O_RDONLY));
    const std::size_t size = entries.size() * sizeof entries[0];
    const std::string bytes =
        TRY(read_at(pagemap.get(), range.start / page_bytes * sizeof entries[0], size));
    bytes.copy(reinterpret_cast<char*>(entries.data()), size);
    return {};
  };
  if (const Result<> looked = look(); !looked) std::ignore = host_.lose(looked.error());
  std::string resident;
  for (const std::uint64_t entry : entries) resident += static_cast<char>(entry >> present_bit);
  return resident;
}

Result<Address> Memory::remap(Address address, std::uint64_t old_size, std::uint64_t new_size,
                              int flags, Address new_address) {
  const bool may_move = (flags & MREMAP_MAYMOVE) != 0;
  const bool fixed = (flags & MREMAP_FIXED) != 0;
  if ((flags & ~(MREMAP_MAYMOVE | MREMAP_FIXED)) != 0 || (fixed && !may_move) ||
      !is_aligned(address) || old_size == 0 || new_size == 0 || new_size > user_range.size()) {
    return fail(EINVAL);
  }
  new_size = page_ceil(new_size);
  const std::optional<Range> old = pages_from(address, old_size);
  const Region* region = map_.find(address);
  if (!old || region == nullptr) return fail(EFAULT);
  const Range kept{address, address + std::min(old->size(), new_size)};
  if ((fixed || new_size > old->size()) && kept.end > region->range.end) return fail(EFAULT);
  TRY(check_room());

  const Address target = fixed ? TRY(clear_remap_target(*old, new_address, new_size))
                               : TRY(find_remap_target(*old, new_size, may_move));
  release({kept.end, old->end});
  if (target != address) move(kept, target);
  if (new_size > kept.size()) grow(target + kept.size(), new_size - kept.size());
  return target;
}

Result<Address> Memory::clear_remap_target(Range old, Address address, std::uint64_t size) {
  const std::optional<Range> target = pages_from(address, size);
  if (!is_aligned(address) || !target || (target->start < old.end && old.start < target->end)) {
    return fail(EINVAL);
  }
  if (address < user_range.start) return fail(EPERM);
  release(*target);
  return address;
}

Result<Address> Memory::find_remap_target(Range old, std::uint64_t size, bool may_move) const {
  if (size <= old.size()) return old.start;
  const std::optional<Range> growth = pages_from(old.end, size - old.size());
  if (growth && map_.is_free(*growth)) return old.start;
  if (!may_move) return fail(ENOMEM);
  return place(Mapping{}, size);
}

Result<> Memory::check_room() const {
  if (map_.regions().size() >= regions_max) return fail(ENOMEM);
  return {};
}

void Memory::release(Range range) {
  if (range.size() == 0 || map_.is_free(range)) return;
  pages_.forget(range);
  map_.erase(range);
  queue_change(host_, stub::Command::Kind::unmap, range);
}

/// `from` is within one region, and the pages at `to` are free.
void Memory::move(Range from, Address to) {
  Region region = map_.within(from).front();
  region.range = {to, to + from.size()};
  pages_.before_move(from);
  pages_.forget(from);
  pages_.forget(region.range);
  map_.erase(from);
  map_.insert(region);
  host_.queue({.kind = stub::Command::Kind::move,
               .protection = host_protection(region.protection),
               .address = from.start,
               .size = from.size(),
               .argument = to});
}

/// A region ends at `end`, and the pages after it are free.
void Memory::grow(Address end, std::uint64_t size) {
  pages_.forget({end, end + size});
  pages_.on_growth({end, end + size});
  Region region = *map_.find(end - 1);
  region.range.end += size;
  map_.insert(region);
  host_.queue({.kind = stub::Command::Kind::grow,
               .protection = host_protection(region.protection),
               .address = end,
               .size = size});
}

}  // namespace perdure::guest
