#include "kernel/memory/space.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <utility>

#include "files/tree/named_file.h"
#include "guest/loader.h"
#include "kernel/records.h"

namespace perdure::kernel {
namespace {

guest::Range pages_at(Address address, std::uint64_t size) {
  return {address, address + guest::page_ceil(size)};
}

/// The first stack's size when RLIMIT_STACK is unlimited.
constexpr std::uint64_t stack_bytes_max = 2ULL << 30;
static_assert(guest::stack_range.end - stack_bytes_max > guest::placement_top);
constexpr std::uint64_t stack_room_min = 64 << 10;
/// What Linux keeps free below a mapping that grows down.
constexpr std::uint64_t guard_gap_bytes = 1 << 20;

constexpr std::uint64_t window_bytes = image::SharedPages::window_bytes;

/// How a line of /proc/self/maps starts, for a part of the region.
std::string heading_of(const guest::Region& region, guest::Range part) {
  const auto letter = [&](int right, char shown) {
    return (region.protection & right) != 0 ? shown : '-';
  };
  return fmt::format("{:08x}-{:08x} {}{}{}{}", part.start, part.end, letter(PROT_READ, 'r'),
                     letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'),
                     region.is_shared() ? 's' : 'p');
}

const char* label_of(const guest::Region& region, const MemoryNotes& notes) {
  const auto holds = [&](Address address) {
    return region.range.start <= address && address < region.range.end;
  };
  if (holds(guest::stack_range.end - 1)) return "[stack]";
  return holds(notes.heap.start) ? "[heap]" : "";
}

}  // namespace

bool MemoryNotes::shares_more_than_leases() const {
  static const std::string path = fmt::format("{}{}", files::memfd_prefix, lease_memory_name);
  return std::ranges::any_of(shared, [](const auto& entry) {
    const auto* file = dynamic_cast<const files::NamedFile*>(entry.second.get());
    return file == nullptr || file->path().text() != path;
  });
}

Result<> Space::load(Thread& thread) {
  if (loaded_ == &thread) return {};
  if (loaded_ != nullptr) loaded_->vector_state = guest_->vector_state();
  TRY(guest_->set_vector_state(thread.vector_state));
  // Assigning an empty string would keep the buffer.
  std::string().swap(thread.vector_state);
  loaded_ = &thread;
  return {};
}

void Space::forget(const Thread& thread) {
  if (loaded_ == &thread) loaded_ = nullptr;
}

std::string Space::vector_state_of(const Thread& thread) const {
  return loaded_ == &thread ? guest_->vector_state() : thread.vector_state;
}

Result<guest::Processor*> Space::lend_processor() {
  if (idle_processors_.empty()) return processors_.emplace_back(TRY(guest_->add_processor())).get();
  guest::Processor* processor = idle_processors_.back();
  idle_processors_.pop_back();
  return processor;
}

std::uint64_t Space::charged_bytes(guest::Range range) const {
  std::uint64_t bytes = 0;
  for (const guest::Region& region : memory().layout().within(range)) {
    if (region.is_charged()) bytes += region.range.size();
  }
  return bytes;
}

std::uint64_t Space::mapped_bytes() const {
  const std::uint64_t all = memory().layout().mapped_bytes();
  return all - std::min(all, notes.stack.size());
}

std::uint64_t Space::data_bytes() const {
  const guest::MemoryMap& layout = memory().layout();
  std::uint64_t bytes = layout.data_bytes();
  for (const guest::Region& region : layout.within({notes.stack.start, guest::user_range.end})) {
    if (region.is_data()) bytes -= region.range.size();
  }
  return bytes;
}

std::string Space::describe() const {
  std::string text;
  const auto add = [&](const guest::Region& region, guest::Range part, std::uint64_t offset,
                       const Origins::File& file) {
    if (part.size() == 0) return;
    const std::string head =
        fmt::format("{} {:08x} {:02x}:{:02x} {}", heading_of(region, part), offset,
                    major(file.device), minor(file.device), file.inode);
    text += file.path.empty() ? head + " \n" : fmt::format("{:72} {}\n", head, file.path);
  };
  for (const auto& [start, region] : memory().layout().regions()) {
    const Origins::File unnamed{label_of(region, notes)};
    Address next = start;
    for (const guest::Region& named : notes.origins.within(region.range)) {
      add(region, {next, named.range.start}, 0, unnamed);
      add(region, named.range, named.file->offset, notes.origins.file_of(named.file->id));
      next = named.range.end;
    }
    add(region, {next, region.range.end}, 0, unnamed);
  }
  const guest::Region vdso{pages_at(stub::vdso_address, 1), PROT_READ | PROT_EXEC};
  add(vdso, vdso.range, 0, {"[vdso]"});
  return text;
}

std::string Space::describe_as_of_old() const {
  std::string text;
  for (const auto& [start, region] : memory().layout().regions()) {
    text +=
        fmt::format("{} {:08x} 00:00 0 {}\n", heading_of(region, region.range),
                    region.file ? region.file->offset % window_bytes : 0, label_of(region, notes));
  }
  return text;
}

Result<Address> Space::map(const guest::Mapping& mapping) {
  const Address address = TRY(memory().map(mapping));
  forget_origin(pages_at(address, mapping.size));
  return address;
}

Result<Address> Space::map_shared(const guest::Mapping& mapping, files::FileRef file) {
  const Address address = TRY(map(mapping));
  notes.shared.emplace(guest::window_of(mapping.offset), std::move(file));
  return address;
}

Result<Address> Space::map_copy(guest::Mapping mapping, std::string_view bytes) {
  const int protection = std::exchange(mapping.protection, PROT_READ | PROT_WRITE);
  const Address address = TRY(map(mapping));
  TRY(memory().write(address, bytes));
  TRY(memory().protect(address, mapping.size, protection));
  notes.marked(Mark::copied).add(pages_at(address, mapping.size));
  return address;
}

Result<> Space::unmap(Address address, std::uint64_t size) {
  TRY(memory().unmap(address, size));
  forget_origin(pages_at(address, size));
  return {};
}

Result<Address> Space::remap(Address address, std::uint64_t old_size, std::uint64_t new_size,
                             int flags, Address new_address) {
  if (const guest::Region* region = memory().layout().find(address);
      region && region->is_shared()) {
    const std::uint64_t offset = region->file->offset + (address - region->range.start);
    if (new_size >= window_bytes - offset % window_bytes) return fail(ENOMEM);
  }
  const bool copied = notes.marked(Mark::copied).contains(address);
  // The new pages would be zeros, not the file's. Callers fall back to mapping it afresh.
  if (copied && guest::page_ceil(new_size) > guest::page_ceil(old_size)) return fail(ENOMEM);

  const Address moved_to = TRY(memory().remap(address, old_size, new_size, flags, new_address));
  const guest::Range range = pages_at(moved_to, new_size);
  std::vector<std::pair<RangeSet*, guest::Range>> kept;
  const guest::Range source{address, address + std::min(guest::page_ceil(old_size), range.size())};
  for (RangeSet& marked : notes.marks) {
    for (const guest::Range part : marked.within(source)) {
      const Address end = part.end == source.end ? range.end : part.end - address + moved_to;
      kept.emplace_back(&marked, guest::Range{part.start - address + moved_to, end});
    }
  }
  notes.origins.move(pages_at(address, old_size), range);
  const files::FileRef file = notes.mapping_locks.at(address);
  const std::vector<CopySources::Piece> copies = notes.copy_sources.within(source);
  forget_notes(pages_at(address, old_size));
  forget_notes(range);
  for (const auto& [marked, part] : kept) marked->add(part);
  if (file) notes.mapping_locks.add(range, file);
  for (CopySources::Piece piece : copies) {
    piece.range = pages_at(piece.range.start - address + moved_to, piece.range.size());
    notes.copy_sources.add(piece);
  }
  return moved_to;
}

Result<> Space::apply_fork_advice() {
  for (const guest::Range range : notes.marked(Mark::not_forked).within()) {
    TRY(unmap(range.start, range.size()));
  }
  for (const guest::Range range : notes.marked(Mark::wiped_on_fork).within()) {
    TRY(memory().discard(range.start, range.size()));
  }
  return {};
}

bool Space::grow_down_to(Address address, std::uint64_t size_max) {
  RangeSet& growing = notes.marked(Mark::grows_down);
  if (growing.empty() || address >= guest::user_range.end) return false;
  const Address start = guest::page_floor(address);
  const std::vector<guest::Range> above = growing.within({start, guest::user_range.end});
  if (above.empty() || above.front().start == start || above.front().end - start > size_max)
    return false;
  const guest::MemoryMap& layout = memory().layout();
  for (const guest::Region& below :
       layout.within({start - std::min(start, guard_gap_bytes), start})) {
    if (below.protection != PROT_NONE && !growing.contains(below.range.start)) return false;
  }
  const guest::Range added{start, above.front().start};
  const int protection = layout.find(added.end)->protection;
  if (!map({added.start, added.size(), protection, guest::Placement::fixed_if_free})) return false;
  for (RangeSet& marked : notes.marks) {
    if (marked.contains(added.end)) marked.add(added);
  }
  return true;
}

void Space::lend_heap() {
  const auto is_intact = [&] {
    const guest::Region* top = memory().layout().find(notes.heap_room_end - 1);
    const std::uint64_t size =
        std::min(notes.heap_room_end - notes.heap.start, stub::heap_slack_bytes);
    const guest::Range slack{notes.heap_room_end - size, notes.heap_room_end};
    return top != nullptr && !top->file && top->protection == (PROT_READ | PROT_WRITE) &&
           top->range.start <= slack.start &&
           std::ranges::all_of(notes.marks, [&](const RangeSet& marked) {
             return marked.empty() || marked.within(slack).empty();
           });
  };
  if (notes.heap_room_end == 0 || is_intact())
    return guest_->lend_heap(notes.heap, notes.heap_room_end);
  guest_->lend_heap({notes.heap.end, notes.heap.end});
}

void Space::follow_heap_end() {
  guest::Range& heap = notes.heap;
  if (notes.heap_room_end != 0) {
    heap.end = std::clamp(guest_->heap_end(), heap.start, notes.heap_room_end);
    return;
  }
  const Address old_end = guest::page_ceil(heap.end);
  heap.end = std::clamp(guest_->heap_end(), heap.start, heap.end);
  const Address new_end = guest::page_ceil(heap.end);
  if (new_end < old_end) std::ignore = unmap(new_end, old_end - new_end);
}

void Space::drop_heap_room() {
  const guest::Range room{guest::page_ceil(notes.heap.end), std::exchange(notes.heap_room_end, 0)};
  if (room.start < room.end) std::ignore = unmap(room.start, room.size());
}

void Space::grow_stack(std::uint64_t size) {
  const Address start = notes.stack.end - guest::page_floor(std::min(size, stack_bytes_max));
  const guest::Region* top = memory().layout().find(notes.stack.end - 1);
  if (start >= notes.stack.start || top == nullptr) return;
  if (map({start, notes.stack.start - start, top->protection, guest::Placement::fixed_if_free})) {
    notes.stack.start = start;
  }
}

Result<> Space::shrink_stack(std::uint64_t size, Address pointer) {
  guest::Range& stack = notes.stack;
  if (size >= stack.size()) return {};
  const Address start = guest::page_floor(std::min(stack.end - size, pointer - stack_room_min));
  if (start <= stack.start) return {};
  TRY(unmap(stack.start, start - stack.start));
  stack.start = start;
  return {};
}

void Space::forget_origin(guest::Range range) {
  notes.origins.remove(range);
  forget_notes(range);
}

void Space::forget_notes(guest::Range range) {
  for (RangeSet& marked : notes.marks) {
    if (!marked.empty()) marked.remove(range);
  }
  notes.mapping_locks.remove(range);
  notes.copy_sources.remove(range);
  for (const Address window : memory().take_dropped_windows()) notes.shared.erase(window);
}

}  // namespace perdure::kernel
