// The calls that advise on mappings, or ask about them.

#include <sys/mman.h>
#include <sys/syscall.h>

#include "kernel/syscalls/memory/pages.h"
#include "kernel/table.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using guest::page_bytes;
using guest::Range;

/// What mincore(2) finds is logged, a byte for each page.
constexpr std::uint64_t residence_bytes_max = 16ULL << 30;
constexpr std::uint64_t residence_piece_bytes = 256 << 20;
constexpr std::uint64_t fill_piece_bytes = 1 << 20;

Result<Range> mapped_pages_of(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(pages_of(address, size));
  if (size != 0 && !memory_of(call).layout().is_mapped(range)) return fail(ENOMEM);
  return range;
}

/// With what the file now holds. Code keeps its bytes, since those may have been patched.
Result<std::vector<Range>> fill_again(const Syscall& call, const CopySources::Piece& piece) {
  guest::Memory& memory = memory_of(call);
  std::vector<Range> filled;
  for (const guest::Region& region : memory.layout().within(piece.range)) {
    const Range range = region.range;
    if (region.file || (region.protection & PROT_EXEC) != 0) continue;
    TRY(memory.protect(range.start, range.size(), PROT_READ | PROT_WRITE));
    TRY(memory.discard(range.start, range.size()));
    for (Address next = range.start; next < range.end;) {
      const std::string bytes =
          TRY(piece.file->read(call.thread().memo, std::min(range.end - next, fill_piece_bytes),
                               piece.offset + (next - piece.range.start)));
      if (bytes.empty()) break;
      TRY(memory.write(next, bytes));
      next += bytes.size();
    }
    TRY(memory.protect(range.start, range.size(), region.protection));
    filled.push_back(range);
  }
  return filled;
}

/// A file's pages go back to its bytes. A copy with no source has lost those, if it can have been
/// written.
Reply discard(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(pages_of(address, size));
  if (size == 0) return 0;
  const MemoryNotes& notes = space_of(call).notes;
  RangeSet rest;
  rest.add(range);
  RangeSet copies;
  for (const Range copied : notes.marked(Mark::copied).within(range)) copies.add(copied);
  for (const CopySources::Piece& piece : notes.copy_sources.within(range)) {
    for (const Range filled : TRY(fill_again(call, piece))) {
      copies.remove(filled);
      rest.remove(filled);
    }
  }
  for (const Range copied : copies.within(range)) {
    for (const guest::Region& region : memory_of(call).layout().within(copied)) {
      if ((region.protection & PROT_WRITE) == 0) continue;
      return call.unsupported("MADV_DONTNEED of a writable mapping of a file", EINVAL);
    }
    const std::vector<Range> unwritten = notes.marked(Mark::file_bytes).within(copied);
    if ((unwritten.size() != 1 || unwritten[0].size() != copied.size()) &&
        !call.has(quirk::unreported_unsupported)) {
      return call.unsupported("MADV_DONTNEED of a mapping of a file that has been writable",
                              EINVAL);
    }
    rest.remove(copied);
  }
  for (const Range part : rest.within(range)) TRY(memory_of(call).discard(part.start, part.size()));
  return 0;
}

Result<> check_anonymous(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(pages_of(address, size));
  if (!space_of(call).notes.marked(Mark::copied).within(range).empty()) return fail(EINVAL);
  for (const guest::Region& region : memory_of(call).layout().within(range)) {
    if (region.file) return fail(EINVAL);
  }
  return {};
}

/// Like Linux, it acts on what is mapped, and then fails if that was not all.
Reply set_mark(const Syscall& call, Address address, std::uint64_t size, Mark mark, bool is_set) {
  RangeSet& marked = space_of(call).notes.marked(mark);
  for (const guest::Region& region :
       memory_of(call).layout().within(TRY(pages_of(address, size)))) {
    if (is_set) {
      marked.add(region.range);
    } else {
      marked.remove(region.range);
    }
  }
  TRY(mapped_pages_of(call, address, size));
  return 0;
}

/// A sparse array takes far more memory in huge pages, which must not bring it to its limit.
Reply prefer_huge_pages(const Syscall& call, Address address, std::uint64_t size) {
  const Range range = TRY(mapped_pages_of(call, address, size));
  const std::uint64_t limit = call.system().spec().memory_bytes_max();
  std::uint64_t mapped = 0;
  for (const Space* space : call.system().spaces()) mapped += space->charged_bytes();
  // Pages that are only reserved may be opened later.
  mapped += range.size() - space_of(call).charged_bytes(range);
  if (limit == 0 || mapped <= limit / 2) memory_of(call).prefer_huge_pages(range, true);
  return 0;
}

Reply sys_madvise(Syscall& call, Address address, std::uint64_t size, int advice) {
  if (call.has(quirk::fewer_options)) {
    if (advice == MADV_WIPEONFORK || advice == MADV_KEEPONFORK) return fail(EINVAL);
    if (advice == MADV_DONTFORK || advice == MADV_FREE) advice = MADV_NORMAL;
  }
  switch (advice) {
    case MADV_DONTNEED:
      return discard(call, address, size);
    case MADV_DONTDUMP:
    case MADV_DODUMP:
      return set_mark(call, address, size, Mark::not_dumped, advice == MADV_DONTDUMP);
    case MADV_DONTFORK:
    case MADV_DOFORK:
      return set_mark(call, address, size, Mark::not_forked, advice == MADV_DONTFORK);
    case MADV_WIPEONFORK:
      TRY(check_anonymous(call, address, size));
      [[fallthrough]];
    case MADV_KEEPONFORK:
      return set_mark(call, address, size, Mark::wiped_on_fork, advice == MADV_WIPEONFORK);
    case MADV_HUGEPAGE:
      return prefer_huge_pages(call, address, size);
    case MADV_NOHUGEPAGE:
      memory_of(call).prefer_huge_pages(TRY(mapped_pages_of(call, address, size)), false);
      return 0;
    case MADV_FREE:
      TRY(check_anonymous(call, address, size));
      [[fallthrough]];
    // Hints, which Linux too may pass over.
    case MADV_NORMAL:
    case MADV_RANDOM:
    case MADV_SEQUENTIAL:
    case MADV_WILLNEED:
    case MADV_COLD:
    case MADV_PAGEOUT:
      TRY(mapped_pages_of(call, address, size));
      return 0;
    case MADV_REMOVE:
    case MADV_POPULATE_READ:
    case MADV_POPULATE_WRITE:
    case MADV_DONTNEED_LOCKED:
      return call.unsupported(fmt::format("madvise advice {}", advice), EINVAL);
    default:
      return fail(EINVAL);
  }
}

/// A shared mapping is its file's very bytes, so there is nothing to write back.
Reply sys_msync(Syscall& call, Address address, std::uint64_t size, int flags) {
  const int mode = flags & ~MS_INVALIDATE;
  if (mode != 0 && mode != MS_SYNC && mode != MS_ASYNC && !call.has(quirk::unchecked_arguments))
    return fail(EINVAL);
  TRY(mapped_pages_of(call, address, size));
  return 0;
}

Reply sys_mincore(Syscall& call, Address address, std::uint64_t size, Address answer) {
  const Range range = TRY(mapped_pages_of(call, address, size));
  const bool is_old = call.has(quirk::rough_usage);
  if (size > residence_bytes_max && !is_old)
    return call.unsupported("mincore of over 16 GiB", EAGAIN);
  const std::uint64_t step = is_old ? page_bytes * page_bytes : residence_piece_bytes;
  for (Address start = range.start; start < range.end; start += step) {
    const Range piece{start, std::min(start + step, range.end)};
    const std::string found =
        is_old ? std::string(piece.size() / page_bytes, 1)
               : call.outside().host.observe([&] { return memory_of(call).find_resident(piece); });
    TRY(call.write_bytes(answer + (start - range.start) / page_bytes, found));
  }
  return 0;
}

/// .NET cannot start unless this succeeds. But some programs lock pages to keep secrets off the
/// disk, so the operator is told. Old logs have no arguments in these calls' fingerprints.
Reply lock_pages(Syscall& call) {
  if (call.has(quirk::no_memory_locks)) return call.unsupported("locking of memory", EPERM);
  const std::uint64_t number = call.thread().registers.rax;
  if (number == SYS_mlockall) {
    const auto flags = static_cast<unsigned>(call.argument(0)) & ~MCL_ONFAULT;
    if (flags == 0 || (flags & ~(MCL_CURRENT | MCL_FUTURE)) != 0) return fail(EINVAL);
  } else {
    if (number == SYS_mlock2 && (static_cast<unsigned>(call.argument(2)) & ~MLOCK_ONFAULT) != 0)
      return fail(EINVAL);
    const Address address = call.argument(0);
    TRY(mapped_pages_of(call, guest::page_floor(address), call.argument(1) + address % page_bytes));
  }
  call.system().report_unsupported(
      "locking of memory: it succeeds, but checkpoints save the pages");
  return 0;
}

/// No page is ever locked.
Reply sys_munlock(Syscall& call, Address address, std::uint64_t size) {
  TRY(mapped_pages_of(call, guest::page_floor(address), size + address % page_bytes));
  return 0;
}

}  // namespace

void add_advice_calls(Table& table) {
  table.add(SYS_madvise, "madvise", sys_madvise);
  table.add(SYS_msync, "msync", sys_msync);
  table.add(SYS_mincore, "mincore", sys_mincore);
  table.add(SYS_munlock, "munlock", sys_munlock);
  table.add(SYS_mlock, "mlock", lock_pages);
  table.add(SYS_mlock2, "mlock2", lock_pages);
  table.add(SYS_mlockall, "mlockall", lock_pages);
  table.add_constant(SYS_munlockall, "munlockall", 0);
  // As on a machine without protection keys or NUMA.
  table.add_constant(SYS_pkey_alloc, "pkey_alloc", -ENOSPC);
  table.add_constant(SYS_mbind, "mbind", -ENOSYS);
  table.add_constant(SYS_get_mempolicy, "get_mempolicy", -ENOSYS);
}

}  // namespace perdure::kernel
