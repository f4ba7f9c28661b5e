#include "guest/host/command_queue.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <cstring>

namespace perdure::guest {

void CommandQueue::take_excerpts() {
  excerpt_slots_ = std::min<std::uint32_t>(std::atomic_ref(mailbox_.excerpt_slots).load(),
                                           stub::commands_per_turn_max);
}

bool CommandQueue::read_excerpt(image::Address address, std::span<char> into) const {
  for (std::uint64_t slot = 0; slot < excerpt_slots_;) {
    stub::Command* const header = mailbox_.commands + slot;
    const std::uint64_t size = std::atomic_ref(header->size).load();
    if (size > (excerpt_slots_ - slot - 1) * sizeof *header) break;
    if (const std::uint64_t skip = address - std::atomic_ref(header->address).load();
        skip <= size && into.size() <= size - skip) {
      std::memcpy(into.data(), reinterpret_cast<const char*>(header + 1) + skip, into.size());
      return true;
    }
    slot += stub::slots_for_store(size);
  }
  return false;
}

bool CommandQueue::is_full() const {
  return count_ + stores_.slots == stub::commands_per_turn_max ||
         files_.size() == stub::files_per_turn_max;
}

Result<> CommandQueue::add(stub::Command command, int file) {
  place_stores();
  command.file = file < 0 ? -1 : stub::first_file_fd + static_cast<int>(files_.size());
  mailbox_.commands[count_++] = command;
  if (file < 0 || files_.emplace_back(::fcntl(file, F_DUPFD_CLOEXEC, 0))) return {};
  return fail_errno("cannot hand a file to the host process");
}

bool CommandQueue::add_store(image::Address address, std::string_view bytes) {
  const std::uint64_t slots = stores_.slots + stub::slots_for_store(bytes.size());
  if (count_ > 0 || slots > stub::commands_per_turn_max) return false;
  drop_excerpts();
  stores_.ranges.push_back({address, address + bytes.size()});
  stores_.bytes += bytes;
  stores_.slots = slots;
  return true;
}

void CommandQueue::place_stores() {
  drop_excerpts();
  const Stores stores = take_stores();
  const char* bytes = stores.bytes.data();
  for (const image::Range& range : stores.ranges) {
    stub::Command* const header = mailbox_.commands + count_;
    *header = {.kind = stub::Command::Kind::store, .address = range.start, .size = range.size()};
    std::memcpy(static_cast<void*>(header + 1), bytes, range.size());
    bytes += range.size();
    count_ += stub::slots_for_store(range.size());
  }
}

std::vector<Fd> CommandQueue::close() {
  place_stores();
  mailbox_.command_count = std::exchange(count_, 0);
  mailbox_.has_files = files_.empty() ? 0 : 1;
  return std::exchange(files_, {});
}

}  // namespace perdure::guest
