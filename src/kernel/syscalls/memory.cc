// The heap and mappings. guest::Memory keeps the map; these add files and the memory limit.

#include <sys/mman.h>
#include <sys/syscall.h>

#include "files/mounts/held_snapshots.h"
#include "files/private/private_file.h"
#include "files/tree/named_file.h"
#include "kernel/limits.h"
#include "kernel/memory/file_content.h"
#include "kernel/memory/file_mappings.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/memory/pages.h"
#include "kernel/system.h"
#include "outside/quirks.h"
#include "outside/uploads.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

using guest::page_bytes;
using guest::page_ceil;
using guest::Range;

constexpr int all_rights = PROT_READ | PROT_WRITE | PROT_EXEC;

/// What the limits make of a new mapping.
Result<> check_own_limits(const Syscall& call, const guest::Mapping& mapping, bool is_shared) {
  const bool replaces = mapping.placement == guest::Placement::fixed;
  const Result<Range> range = pages_of(replaces ? mapping.address : 0, mapping.size);
  // The mapping itself will fail.
  if (!range) return {};
  std::uint64_t bytes = range->size();
  if (replaces) {
    for (const auto& region : memory_of(call).layout().within(*range)) bytes -= region.range.size();
  }
  const bool is_data = !is_shared && (mapping.protection & PROT_WRITE) != 0;
  return check_mapping_limits(call, bytes, is_data ? bytes : 0);
}

/// A program that passes MAP_NORESERVE does not mean to touch it all.
Result<> check_limit(const Syscall& call, const guest::Mapping& mapping, int flags) {
  if ((flags & MAP_NORESERVE) != 0) return {};
  if (!guest::is_charged(mapping.protection, mapping.file.has_value())) return {};
  const bool replaces = mapping.placement == guest::Placement::fixed;
  const Range range = TRY(pages_of(replaces ? mapping.address : 0, mapping.size));
  const std::uint64_t freed = replaces ? space_of(call).charged_bytes(range) : 0;
  return call.system().check_memory_for(range.size() - freed);
}

/// Of an unreserved range that is opened or grown. glibc grows its threads' heaps so, even for a
/// block that mmap has refused, and those allocations must still fail at the limit.
std::uint64_t expected_use(std::uint64_t bytes) {
  constexpr std::uint64_t heap_bytes_max = 64 << 20;
  return bytes <= heap_bytes_max ? bytes : 1 << 20;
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
  // All mappings of a file share what holds its window, which must keep none of their locks.
  const auto* own = dynamic_cast<const files::PrivateFile*>(file.get());
  const bool takes_twin = own != nullptr && !call.has(quirk::lockless_mappings);
  return TRY(space_of(call).map_shared(mapping, takes_twin ? own->twin() : file));
}

Reply map_anonymous(const Syscall& call, guest::Mapping mapping, int flags) {
  mapping.offset = 0;
  if (!is_shared(flags)) return map(call, mapping, flags);
  TRY(check_limit(call, mapping, flags));
  const bool is_for_leases =
      (flags & PERDURE_MAP_LEASES) == PERDURE_MAP_LEASES && !call.has(quirk::unmarked_leases);
  const Result<files::FileRef> file =
      call.vfs().open_unnamed(is_for_leases ? lease_memory_name : "shared");
  return file ? map_shared(call, mapping, *file) : fail(ENOMEM);
}

Reply map_unpinned(const Syscall& call, const guest::Mapping& mapping, const files::FileRef& file,
                   int flags) {
  if (is_shared(flags)) {
    Reply reply = map_shared(call, mapping, file);
    if (reply && !call.has(quirk::no_bus_errors)) {
      const Range pages = TRY(pages_of(*reply, mapping.size));
      space_of(call).notes.marked(Mark::ends_with_file).add(pages);
      follow_file_ends(call, space_of(call), pages);
      // No store is seen, so the file counts as changed from the time that one could be made.
      if ((mapping.protection & PROT_WRITE) != 0) {
        TRY(file->change(call.thread().memo, {.modified = call.outside().time.last_clocks().wall}));
      }
    }
    if (reply || reply.error().code != ENODEV) return reply;
    // A copy would never reach the file.
    if (file->writable()) {
      return call.unsupported("MAP_SHARED of a mounted file that is open for writing", ENODEV);
    }
  }
  return map_as_it_is(call, mapping, file, is_shared(flags));
}

Reply map_pinned(const Syscall& call, guest::Mapping mapping, files::File& file, int flags) {
  const files::Mapping source = file.mapping();
  const std::uint64_t offset = mapping.offset;
  mapping.file = {source.file, call.outside().host.pinned(source.file)};
  mapping.offset += source.offset;
  const Address start = TRY(map(call, mapping, flags));
  if (source.kind == files::Mapping::Kind::part) {
    // The next file of the archive follows it.
    const std::uint64_t size = TRY(file.stat(call.thread().memo)).size;
    TRY(end_mapping(call, mapping, start, size - std::min(size, offset)));
  }
  return start;
}

Reply map_file(const Syscall& call, const guest::Mapping& mapping, const files::FileRef& file,
               int flags) {
  const files::Mapping source = file->mapping();
  const bool writes_through = is_shared(flags) && (mapping.protection & PROT_WRITE) != 0;
  if (!file->readable() || (writes_through && !file->writable())) return fail(EACCES);

  switch (source.kind) {
    case files::Mapping::Kind::zeros:
      return map_anonymous(call, mapping, flags);
    case files::Mapping::Kind::pinned:
    case files::Mapping::Kind::part:
      if (is_shared(flags)) TRY(check_unchanging(call, *file));
      return map_pinned(call, mapping, *file, flags);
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

Result<> check_flags(const Syscall& call, int flags) {
  // All but MAP_SYNC, which only persistent memory has. The last are the size of a huge page.
  constexpr int known_flags = MAP_TYPE | MAP_FIXED | MAP_ANONYMOUS | MAP_32BIT | MAP_GROWSDOWN |
                              MAP_DENYWRITE | MAP_EXECUTABLE | MAP_LOCKED | MAP_NORESERVE |
                              MAP_POPULATE | MAP_NONBLOCK | MAP_STACK | MAP_FIXED_NOREPLACE |
                              static_cast<int>(0x3fU << MAP_HUGE_SHIFT);
  const bool is_anonymous = (flags & MAP_ANONYMOUS) != 0;
  if ((flags & MAP_TYPE) == MAP_SHARED_VALIDATE) {
    if (is_anonymous) return fail(EINVAL);
    if ((flags & ~known_flags) != 0) return fail(EOPNOTSUPP);
  }
  if ((flags & MAP_GROWSDOWN) != 0 && (is_shared(flags) || !is_anonymous)) return fail(EINVAL);
  if ((flags & MAP_LOCKED) != 0) return call.unsupported("MAP_LOCKED", EPERM);
  return {};
}

void mark_file(Space& space, Range range, const files::File& file, int protection, int flags) {
  if (is_shared(flags) && !file.writable()) space.notes.marked(Mark::never_writable).add(range);
  const auto* named = dynamic_cast<const files::NamedFile*>(&file);
  if (named == nullptr || file.mapping().kind != files::Mapping::Kind::copy) return;
  if (is_shared(flags) ? !named->path().removed() : (protection & PROT_WRITE) == 0) {
    space.notes.marked(Mark::file_bytes).add(range);
  }
}

/// To the program, the pages past its heap's end are free.
void yield_heap_room(Space& space, Address address, std::uint64_t size) {
  if (address != 0 && address < space.notes.heap_room_end &&
      address + size > page_ceil(space.notes.heap.end))
    space.drop_heap_room();
}

Reply sys_mmap(Syscall& call, Address address, std::uint64_t size, int protection, int flags,
               int descriptor, std::uint64_t offset) {
  const bool is_new = !call.has(quirk::unchecked_arguments);
  const bool has_file = (flags & MAP_ANONYMOUS) == 0;
  if (offset % page_bytes != 0) return fail(EINVAL);
  if (is_new && has_file && (TRY(call.caller().file(descriptor))->flags() & O_PATH) != 0)
    return fail(EBADF);
  const int type = flags & MAP_TYPE;
  const bool shared = type == MAP_SHARED || type == MAP_SHARED_VALIDATE;
  if (size == 0 || (!shared && type != MAP_PRIVATE)) return fail(EINVAL);
  if ((flags & MAP_HUGETLB) != 0) return call.refuse("MAP_HUGETLB", ENOMEM);
  if (is_new) TRY(check_flags(call, flags));

  yield_heap_room(space_of(call), address, size);
  guest::Mapping mapping{address, size, protection & all_rights, placement_of(flags)};
  if (!is_loading(call)) TRY(check_own_limits(call, mapping, shared));
  mapping.offset = offset;
  const files::FileRef file = has_file ? TRY(call.caller().file(descriptor)) : nullptr;
  const Address start =
      TRY(file ? map_file(call, mapping, file, flags) : map_anonymous(call, mapping, flags));
  const Range range{start, start + page_ceil(size)};
  if (file) {
    TRY(trap_random_draws(call, space_of(call), range, offset, guest::CodeRole::library));
    mark_file(space_of(call), range, *file, protection, flags);
    space_of(call).notes.origins.add(range, *file, offset);
    if (!call.has(quirk::lockless_mappings)) space_of(call).notes.mapping_locks.add(range, file);
    const auto* own = dynamic_cast<const files::PrivateFile*>(file.get());
    if (own != nullptr && !shared && !call.has(quirk::stale_private_mappings))
      space_of(call).notes.copy_sources.add({range, own->twin(), offset});
  }
  if (is_new && (flags & MAP_GROWSDOWN) != 0)
    space_of(call).notes.marked(Mark::grows_down).add(range);
  if ((flags & MAP_NORESERVE) != 0 && !call.has(quirk::forgotten_noreserve))
    space_of(call).notes.marked(Mark::unreserved).add(range);
  call.system().lender.withdraw_usage();
  return start;
}

Reply sys_munmap(Syscall& call, Address address, std::uint64_t size) {
  files::Memo& memo = call.thread().memo;
  const files::Key unlocks("unmapping ends a lock");
  if (memo.note(unlocks) == nullptr) {
    const bool was_releasing = call.vfs().is_releasing_locks();
    yield_heap_room(space_of(call), address, size);
    TRY(space_of(call).unmap(address, size));
    if (was_releasing || call.has(quirk::lockless_mappings) || !call.has(quirk::unawaited_releases))
      return 0;
  }
  // No other call then waited for the release of a lock.
  if (!call.vfs().is_releasing_locks()) return 0;
  memo.set_note(unlocks, {});
  return files::blocked();
}

/// PROT_GROWSDOWN: where the stack that holds the address starts.
Result<Address> start_of_stack(const Syscall& call, Address address) {
  const MemoryNotes& notes = space_of(call).notes;
  const guest::Region* region = memory_of(call).layout().find(address);
  if (region == nullptr) return fail(ENOMEM);
  if (address >= notes.stack.start) return std::max(region->range.start, notes.stack.start);
  if (!notes.marked(Mark::grows_down).contains(address)) return fail(EINVAL);
  return notes.marked(Mark::grows_down)
      .within({region->range.start, address + page_bytes})
      .back()
      .start;
}

Reply sys_mprotect(Syscall& call, Address address, std::uint64_t size, int protection) {
  Range range = TRY(pages_of(address, size));
  const bool is_new = !call.has(quirk::fewer_options);
  if (is_new && (protection & PROT_GROWSDOWN) != 0 && size > 0)
    range.start = TRY(start_of_stack(call, address));
  protection &= ~PROT_GROWSDOWN;
  MemoryNotes& notes = space_of(call).notes;
  const bool is_writable = (protection & PROT_WRITE) != 0;
  if (is_new && is_writable && !notes.marked(Mark::never_writable).within(range).empty())
    return fail(EACCES);

  const std::vector<guest::Region> regions = memory_of(call).layout().within(range);
  std::uint64_t added = 0;
  std::uint64_t unreserved = 0;
  std::uint64_t added_data = 0;
  for (const guest::Region& region : regions) {
    const bool has_file = region.file.has_value();
    if (guest::is_charged(protection, has_file) && !region.is_charged()) {
      added += region.range.size();
      for (const Range part : notes.marked(Mark::unreserved).within(region.range))
        unreserved += part.size();
    }
    if (is_writable && !region.is_shared() && !region.is_data()) added_data += region.range.size();
  }
  TRY(check_mapping_limits(call, 0, added_data));
  TRY(call.system().check_memory_for(added - unreserved + expected_use(unreserved)));
  TRY(memory_of(call).protect(range.start, range.size(), protection));
  for (const guest::Region& region : regions) {
    if (is_writable && !region.is_shared()) notes.marked(Mark::file_bytes).remove(region.range);
  }
  return 0;
}

Reply sys_mremap(Syscall& call, Address address, std::uint64_t old_size, std::uint64_t new_size,
                 int flags, Address new_address) {
  yield_heap_room(space_of(call), address, std::max(old_size, new_size));
  if ((flags & MREMAP_FIXED) != 0) yield_heap_room(space_of(call), new_address, new_size);
  const guest::Region* region = memory_of(call).layout().find(address);
  if (region != nullptr && new_size > old_size) {
    // The new pages might be the archive's next file. Callers fall back to mapping it afresh.
    if (region->file && region->file->id == outside::bundle_archive(call.system().spec()) &&
        page_ceil(new_size) > page_ceil(old_size) && !call.has(quirk::unchecked_arguments)) {
      return fail(ENOMEM);
    }
    // Nothing has guarded the new bytes.
    if (region->file && call.vfs().snapshots().shares(region->file->id) &&
        space_of(call).notes.marked(Mark::never_writable).contains(address)) {
      return fail(ENOMEM);
    }
    const std::uint64_t more = new_size - old_size;
    TRY(check_mapping_limits(call, more, region->is_data() ? more : 0));
    const bool is_unreserved = space_of(call).notes.marked(Mark::unreserved).contains(address);
    if (region->is_charged())
      TRY(call.system().check_memory_for(is_unreserved ? expected_use(more) : more));
  }
  if ((flags & MREMAP_DONTUNMAP) != 0) return call.unsupported("MREMAP_DONTUNMAP", EINVAL);
  if (old_size == 0 && region != nullptr && region->is_shared()) {
    return call.unsupported("mremap to duplicate a shared mapping", EINVAL);
  }
  const bool has_end = space_of(call).notes.marked(Mark::ends_with_file).contains(address);
  if (has_end) lift_file_ends(call, pages_of(address, old_size).value_or(Range{}));
  const Result<Address> moved =
      space_of(call).remap(address, old_size, new_size, flags, new_address);
  if (has_end) follow_file_ends(call);
  return TRY(moved);
}

Result<> move_heap_end(const Syscall& call, Address from, Address to) {
  if (to == from) return {};
  if (to < from) return space_of(call).unmap(to, from - to);
  TRY(check_mapping_limits(call, to - from, to - from));
  call.system().lender.withdraw_usage();
  TRY(map(call, {from, to - from, PROT_READ | PROT_WRITE, guest::Placement::fixed_if_free}, 0));
  return {};
}

/// Solvers move the end up and down hundreds of times a second, which the stub can then do.
/// It checks no limit, and the room would count against one.
void add_heap_room(const Syscall& call) {
  constexpr std::uint64_t growths_min = 64;
  MemoryNotes& notes = space_of(call).notes;
  if (notes.heap_growths < growths_min || call.system().is_parallel() ||
      call.has(quirk::no_heap_room) || has_mapping_limit(call.system(), space_of(call)))
    return;
  const Address from = page_ceil(notes.heap.end);
  const Address to = from + stub::heap_slack_bytes / 2;
  if (move_heap_end(call, from, to)) notes.heap_room_end = to;
}

/// It fails by returning the old end.
Reply sys_brk(Syscall& call, Address end) {
  MemoryNotes& notes = space_of(call).notes;
  Range& heap = notes.heap;
  if (end < heap.start || end > guest::user_range.end) return heap.end;
  space_of(call).drop_heap_room();
  if (move_heap_end(call, page_ceil(heap.end), page_ceil(end))) {
    if (std::exchange(heap.end, end) < end) ++notes.heap_growths;
    add_heap_room(call);
  }
  return heap.end;
}

}  // namespace

void add_memory_calls(Table& table) {
  table.add(SYS_brk, "brk", sys_brk);
  table.add(SYS_mmap, "mmap", sys_mmap);
  table.add(SYS_munmap, "munmap", sys_munmap);
  table.add(SYS_mprotect, "mprotect", sys_mprotect);
  table.add(SYS_mremap, "mremap", sys_mremap);
  add_advice_calls(table);
}

}  // namespace perdure::kernel
