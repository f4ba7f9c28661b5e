#include "kernel/space.h"

#include <sys/mman.h>

#include <utility>

#include "guest/loader.h"
#include "kernel/records.h"

namespace perdure::kernel {
namespace {

guest::Range pages_at(Address address, std::uint64_t size) {
  return {address, address + guest::page_ceil(size)};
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
    if (holds(region.range, notes.heap.start)) label = "[heap]";
    if (holds(region.range, guest::stack_range.end - 1)) label = "[stack]";
    text += fmt::format("{:08x}-{:08x} {}{}{}p {:08x} 00:00 0 {}\n", start, region.range.end,
                        letter(PROT_READ, 'r'), letter(PROT_WRITE, 'w'), letter(PROT_EXEC, 'x'),
                        region.file ? region.file->offset : 0, label);
  }
  return text;
}

Result<Address> Space::map(const guest::Mapping& mapping) {
  const Address address = TRY(memory().map(mapping));
  forget_origin(pages_at(address, mapping.size));
  return address;
}

Result<Address> Space::map_shared(const guest::Mapping& mapping) {
  const Address address = TRY(map(mapping));
  notes.shared.add(pages_at(address, mapping.size));
  return address;
}

Result<Address> Space::map_copy(guest::Mapping mapping, std::string_view bytes) {
  const int protection = std::exchange(mapping.protection, PROT_READ | PROT_WRITE);
  const Address address = TRY(map(mapping));
  TRY(memory().write(address, bytes));
  TRY(memory().protect(address, mapping.size, protection));
  notes.copied.add(pages_at(address, mapping.size));
  return address;
}

Result<> Space::unmap(Address address, std::uint64_t size) {
  TRY(memory().unmap(address, size));
  forget_origin(pages_at(address, size));
  return {};
}

Result<Address> Space::remap(Address address, std::uint64_t old_size, std::uint64_t new_size,
                             int flags, Address new_address) {
  const bool shared = notes.shared.contains(address);
  const bool copied = notes.copied.contains(address);
  // The new pages would be zeros, not the file's. Callers fall back to mapping it afresh.
  if (copied && guest::page_ceil(new_size) > guest::page_ceil(old_size)) return fail(ENOMEM);

  const Address moved_to = TRY(memory().remap(address, old_size, new_size, flags, new_address));
  const guest::Range range = pages_at(moved_to, new_size);
  forget_origin(pages_at(address, old_size));
  forget_origin(range);
  if (shared) notes.shared.add(range);
  if (copied) notes.copied.add(range);
  return moved_to;
}

void Space::forget_origin(guest::Range range) {
  notes.shared.remove(range);
  notes.copied.remove(range);
}

}  // namespace perdure::kernel
