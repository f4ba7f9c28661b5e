#include "kernel/space.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/loader.h"
#include "kernel/records.h"

namespace perdure::kernel {
namespace {

/// Writes only the pages that differ, so that untouched ones cost the copy nothing.
Result<> copy_pages(guest::Memory& from, guest::Memory& to, guest::Range range, bool is_zero) {
  constexpr std::uint64_t piece_bytes = 256 << 10;
  const std::string zeros(piece_bytes, 0);
  for (Address at = range.start; at < range.end; at += piece_bytes) {
    const std::uint64_t size = std::min(piece_bytes, range.end - at);
    const std::string wanted = TRY(from.read_bytes(at, size));
    const std::string present = is_zero ? zeros : TRY(to.read_bytes(at, size));
    for (std::uint64_t offset = 0; offset < size; offset += guest::page_bytes) {
      const auto page = std::string_view(wanted).substr(offset, guest::page_bytes);
      if (present.compare(offset, page.size(), page) != 0) TRY(to.write(at + offset, page));
    }
  }
  return {};
}

}  // namespace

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

bool Space::is_charged(int protection, bool has_file) {
  return has_file ? (protection & PROT_WRITE) != 0 : protection != PROT_NONE;
}

std::uint64_t Space::charged_bytes(guest::Range range) const {
  std::uint64_t bytes = 0;
  for (const guest::Region& region : memory().layout().within(range)) {
    if (is_charged(region.protection, region.file.has_value())) bytes += region.range.size();
  }
  return bytes;
}

std::string Space::describe() const {
  const auto holds = [](guest::Range range, Address address) {
    return range.start <= address && address < range.end;
  };
  std::string text;
  for (const auto& [start, region] : memory().layout().regions()) {
    const auto letter = [&](int right, char shown) {
      return (region.protection & right) != 0 ? shown : '-';
    };
    const char* label = "";
    if (holds(region.range, heap.start)) label = "[heap]";
    if (holds(region.range, guest::stack_range.end - 1)) label = "[stack]";
    text += fmt::format("{:08x}-{:08x} {}{}{}p {:08x} 00:00 0 {}\n", start, region.range.end,
                        letter(PROT_READ, 'r'), letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'),
                        region.file ? region.file->offset : 0, label);
  }
  return text;
}

Result<> Space::fill_from(const Space& original, const outside::Outside& outside) {
  heap = original.heap;
  for (const auto& [start, region] : original.memory().layout().regions()) {
    const std::uint64_t size = region.range.size();
    guest::Mapping mapping{start, size, PROT_READ | PROT_WRITE, guest::Placement::fixed};
    if (region.file) {
      mapping.file = {region.file->id, outside.pinned(region.file->id)};
      mapping.offset = region.file->offset;
    }
    TRY(memory().map(mapping));
    const std::uint64_t readable = original.memory().accessible(start, size, PROT_READ);
    TRY(copy_pages(original.memory(), memory(), {start, start + readable}, !region.file));
    TRY(memory().protect(start, size, region.protection));
  }
  return {};
}

Result<Address> Space::map_copy(guest::Mapping mapping, std::string_view bytes) const {
  const int protection = std::exchange(mapping.protection, PROT_READ | PROT_WRITE);
  const Address address = TRY(memory().map(mapping));
  TRY(memory().write(address, bytes));
  TRY(memory().protect(address, mapping.size, protection));
  return address;
}

}  // namespace perdure::kernel
