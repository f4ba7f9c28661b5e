// The heap and mappings. guest::Memory keeps the map; these add files and the memory limit.

#include <sys/mman.h>
#include <sys/syscall.h>

#include "kernel/file_content.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

using guest::page_bytes;
using guest::page_ceil;
using guest::Range;

constexpr int all_rights = PROT_READ | PROT_WRITE | PROT_EXEC;

Space& space_of(const Syscall& call) { return *call.process().space; }
guest::Memory& memory_of(const Syscall& call) { return space_of(call).memory(); }

/// The whole pages of a program's address and size.
Result<Range> pages_of(Address address, std::uint64_t size) {
  if (address % page_bytes != 0) return fail(EINVAL);
  if (size > guest::user_range.end || address > guest::user_range.end) return fail(ENOMEM);
  return Range{address, address + page_ceil(size)};
}

Result<Range> mapped_pages_of(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(pages_of(address, size));
  if (size != 0 && !memory_of(call).layout().is_mapped(range)) return fail(ENOMEM);
  return range;
}

/// A program that passes MAP_NORESERVE does not mean to touch it all.
Result<> check_limit(const Syscall& call, const guest::Mapping& mapping, int flags) {
  if ((flags & MAP_NORESERVE) != 0) return {};
  if (!Space::is_charged(mapping.protection, mapping.file.has_value())) return {};
  const bool replaces = mapping.placement == guest::Placement::fixed;
  const Range range = TRY(pages_of(replaces ? mapping.address : 0, mapping.size));
  const std::uint64_t freed = replaces ? space_of(call).charged_bytes(range) : 0;
  return call.system().check_memory_for(range.size() - freed);
}

Reply map(const Syscall& call, const guest::Mapping& mapping, int flags) {
  TRY(check_limit(call, mapping, flags));
  return TRY(space_of(call).map(mapping));
}

bool is_shared(int flags) { return (flags & MAP_TYPE) != MAP_PRIVATE; }

/// ENODEV unless the file is a private one.
Reply map_shared(const Syscall& call, guest::Mapping mapping, const files::FileRef& file) {
  constexpr std::uint64_t window_bytes = image::SharedPages::window_bytes;
  const Address window = TRY(file->share());
  if (mapping.size >= window_bytes || mapping.offset >= window_bytes - page_ceil(mapping.size)) {
    return fail(ENOMEM);
  }
  mapping.offset += window;
  mapping.file = {image::shared_pages_id, call.vfs().shared_pages().file()};
  if (call.system().lost()) return fail(ESRCH);
  return TRY(space_of(call).map_shared(mapping, file));
}

Reply map_anonymous(const Syscall& call, guest::Mapping mapping, int flags) {
  mapping.offset = 0;
  if (!is_shared(flags)) return map(call, mapping, flags);
  TRY(check_limit(call, mapping, flags));
  const Result<files::FileRef> file = call.vfs().open_unnamed("shared");
  return file ? map_shared(call, mapping, *file) : fail(ENOMEM);
}

Reply map_unpinned(const Syscall& call, guest::Mapping mapping, const files::FileRef& file,
                   int flags) {
  if (is_shared(flags)) {
    Reply reply = map_shared(call, mapping, file);
    if (reply || reply.error().code != ENODEV) return reply;
    // A copy would neither reach the file nor show the program's own writes to it.
    if (file->writable()) {
      return call.unsupported("MAP_SHARED of a mounted file that is open for writing", ENODEV);
    }
  }
  const std::uint64_t offset = std::exchange(mapping.offset, 0);
  const std::string bytes =
      TRY(read_content(call, *file, files::Key("mapped"), offset, page_ceil(mapping.size)));
  TRY(call.system().check_memory_for(bytes.size()));
  return TRY(space_of(call).map_copy(mapping, bytes));
}

Reply map_file(const Syscall& call, guest::Mapping mapping, const files::FileRef& file, int flags) {
  const files::Mapping source = file->mapping();
  const bool writes_through = is_shared(flags) && (mapping.protection & PROT_WRITE) != 0;
  if (!file->readable() || (writes_through && !file->writable())) return fail(EACCES);

  switch (source.kind) {
    case files::Mapping::Kind::zeros:
      return map_anonymous(call, mapping, flags);
    case files::Mapping::Kind::pinned:
    case files::Mapping::Kind::part:
      mapping.file = {source.file, call.outside().pinned(source.file)};
      mapping.offset += source.offset;
      return map(call, mapping, flags);
    case files::Mapping::Kind::copy:
      return map_unpinned(call, mapping, file, flags);
    case files::Mapping::Kind::none:
      break;
  }
  return fail(ENODEV);
}

guest::Placement placement_of(int flags) {
  if ((flags & MAP_FIXED_NOREPLACE) != 0) return guest::Placement::fixed_if_free;
  if ((flags & MAP_FIXED) != 0) return guest::Placement::fixed;
  return (flags & MAP_32BIT) != 0 ? guest::Placement::low : guest::Placement::anywhere;
}

Reply sys_mmap(Syscall& call, Address address, std::uint64_t size, int protection, int flags,
               int descriptor, std::uint64_t offset) {
  const int type = flags & MAP_TYPE;
  const bool shared = type == MAP_SHARED || type == MAP_SHARED_VALIDATE;
  if (size == 0 || offset % page_bytes != 0 || (!shared && type != MAP_PRIVATE))
    return fail(EINVAL);
  if ((flags & MAP_HUGETLB) != 0) return fail(ENOMEM);

  guest::Mapping mapping{address, size, protection & all_rights, placement_of(flags)};
  if ((flags & MAP_ANONYMOUS) != 0) return map_anonymous(call, mapping, flags);
  mapping.offset = offset;
  return map_file(call, mapping, TRY(call.caller().file(descriptor)), flags);
}

Reply sys_munmap(Syscall& call, Address address, std::uint64_t size) {
  TRY(space_of(call).unmap(address, size));
  return 0;
}

Reply sys_mprotect(Syscall& call, Address address, std::uint64_t size, int protection) {
  protection &= ~PROT_GROWSDOWN;
  std::uint64_t added = 0;
  for (const auto& region : memory_of(call).layout().within(TRY(pages_of(address, size)))) {
    const bool has_file = region.file.has_value();
    if (Space::is_charged(protection, has_file) &&
        !Space::is_charged(region.protection, has_file)) {
      added += region.range.size();
    }
  }
  TRY(call.system().check_memory_for(added));
  TRY(memory_of(call).protect(address, size, protection));
  return 0;
}

Reply sys_mremap(Syscall& call, Address address, std::uint64_t old_size, std::uint64_t new_size,
                 int flags, Address new_address) {
  const guest::Region* region = memory_of(call).layout().find(address);
  if (region != nullptr && new_size > old_size &&
      Space::is_charged(region->protection, region->file.has_value())) {
    TRY(call.system().check_memory_for(new_size - old_size));
  }
  return TRY(space_of(call).remap(address, old_size, new_size, flags, new_address));
}

Result<> move_heap_end(const Syscall& call, Address from, Address to) {
  if (to == from) return {};
  if (to < from) return space_of(call).unmap(to, from - to);
  TRY(map(call, {from, to - from, PROT_READ | PROT_WRITE, guest::Placement::fixed_if_free}, 0));
  return {};
}

/// It fails by returning the old end.
Reply sys_brk(Syscall& call, Address end) {
  Range& heap = space_of(call).notes.heap;
  if (end >= heap.start && end <= guest::user_range.end &&
      move_heap_end(call, page_ceil(heap.end), page_ceil(end))) {
    heap.end = end;
  }
  return heap.end;
}

/// A file's pages go back to its bytes, which a copy has lost if it can
/// have been written.
Reply discard(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(pages_of(address, size));
  if (size == 0) return 0;
  const MemoryNotes& notes = space_of(call).notes;
  RangeSet rest;
  rest.add(range);
  for (const Range copied : notes.copied.within(range)) {
    for (const guest::Region& region : memory_of(call).layout().within(copied)) {
      if ((region.protection & PROT_WRITE) == 0) continue;
      return call.unsupported("MADV_DONTNEED of a writable mapping of a file", EINVAL);
    }
    rest.remove(copied);
  }
  for (const Range part : rest.within(range)) TRY(memory_of(call).discard(part.start, part.size()));
  return 0;
}

Reply sys_madvise(Syscall& call, Address address, std::uint64_t size, int advice) {
  switch (advice) {
    case MADV_DONTNEED:
      return discard(call, address, size);
    // Hints, which a kernel may ignore.
    case MADV_NORMAL:
    case MADV_RANDOM:
    case MADV_SEQUENTIAL:
    case MADV_WILLNEED:
    case MADV_FREE:
    case MADV_DONTFORK:
    case MADV_DOFORK:
    case MADV_HUGEPAGE:
    case MADV_NOHUGEPAGE:
    case MADV_DONTDUMP:
    case MADV_DODUMP:
    case MADV_COLD:
    case MADV_PAGEOUT:
      TRY(mapped_pages_of(call, address, size));
      return 0;
    default:
      return fail(EINVAL);
  }
}

/// A shared mapping is its file's very bytes, so there is nothing to write back.
Reply sys_msync(Syscall& call, Address address, std::uint64_t size) {
  TRY(mapped_pages_of(call, address, size));
  return 0;
}

/// Whether a page is in the host's memory differs between lives, so all are said to be.
Reply sys_mincore(Syscall& call, Address address, std::uint64_t size, Address answer) {
  const std::uint64_t pages = TRY(mapped_pages_of(call, address, size)).size() / page_bytes;
  const std::string resident(page_bytes, 1);
  for (std::uint64_t done = 0; done < pages; done += resident.size()) {
    TRY(call.write_bytes(answer + done, std::string_view(resident).substr(0, pages - done)));
  }
  return 0;
}

}  // namespace

void add_memory_calls(Table& table) {
  table.add(SYS_brk, "brk", sys_brk);
  table.add(SYS_mmap, "mmap", sys_mmap);
  table.add(SYS_munmap, "munmap", sys_munmap);
  table.add(SYS_mprotect, "mprotect", sys_mprotect);
  table.add(SYS_mremap, "mremap", sys_mremap);
  table.add(SYS_madvise, "madvise", sys_madvise);
  table.add(SYS_msync, "msync", sys_msync);
  table.add(SYS_mincore, "mincore", sys_mincore);
  // Programs lock pages to keep secrets off the disk, which a checkpoint would not honour.
  table.add_constant(SYS_mlock, "mlock", -EPERM);
  table.add_constant(SYS_mlock2, "mlock2", -EPERM);
  table.add_constant(SYS_mlockall, "mlockall", -EPERM);
  table.add_constant(SYS_munlock, "munlock", 0);
  table.add_constant(SYS_munlockall, "munlockall", 0);
  // As on a machine without protection keys or NUMA.
  table.add_constant(SYS_pkey_alloc, "pkey_alloc", -ENOSPC);
  table.add_constant(SYS_mbind, "mbind", -ENOSYS);
  table.add_constant(SYS_get_mempolicy, "get_mempolicy", -ENOSYS);
}

}  // namespace perdure::kernel
