#include "kernel/syscalls/files/buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <climits>

#include "kernel/records.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Linux moves no more than this in one call.
constexpr std::uint64_t call_bytes_max = 0x7ffff000;

}  // namespace

Buffers::Buffers(const Syscall& call, std::vector<Range> ranges)
    : call_(call), ranges_(std::move(ranges)) {
  for (Range& range : ranges_) {
    range.size = std::min(range.size, call_bytes_max - size_);
    size_ += range.size;
  }
}

Result<Buffers> Buffers::from_vector(const Syscall& call, Address vector, std::uint64_t count) {
  if (count > IOV_MAX) return fail(EINVAL);
  std::vector<Range> ranges = TRY(call.read_array<Range>(vector, count));
  if (std::ranges::any_of(ranges, [](Range range) { return range.size > INT64_MAX; })) {
    return fail(EINVAL);
  }
  return Buffers(call, std::move(ranges));
}

template <typename Visitor>
Result<> Buffers::visit(std::uint64_t start, std::size_t size, Visitor visitor) const {
  std::size_t done = 0;
  for (const Range& range : ranges_) {
    const std::uint64_t skipped = std::min(start, range.size);
    const std::size_t part = std::min(range.size - skipped, size - done);
    if (part > 0) TRY(visitor(range.address + skipped, done, part));
    start -= skipped;
    done += part;
  }
  return {};
}

Result<std::string> Buffers::gather(std::uint64_t start, std::size_t size) const {
  std::string bytes(size, '\0');
  TRY(visit(start, size, [&](Address address, std::size_t done, std::size_t part) {
    return call_.read_into(address, {bytes.data() + done, part});
  }));
  return bytes;
}

Result<std::size_t> Buffers::room(std::uint64_t start, std::size_t size) const {
  std::size_t room = 0;
  const Result<> whole = visit(start, size, [&](Address address, std::size_t, std::size_t part) {
    const std::uint64_t writable = writable_bytes(call_, address, part, 0).value_or(0);
    room += writable;
    return writable == part ? Result<>{} : fail(EFAULT);
  });
  if (room == 0) TRY(whole);
  return room;
}

Result<> Buffers::scatter(std::uint64_t start, std::string_view bytes) const {
  return visit(start, bytes.size(), [&](Address address, std::size_t done, std::size_t part) {
    return call_.write_bytes(address, bytes.substr(done, part));
  });
}

Result<std::uint64_t> writable_bytes(const Syscall& call, Address address, std::uint64_t size,
                                     std::uint64_t least) {
  if (call.has(quirk::late_buffer_checks)) return size;
  size = call.process().space->memory().accessible(address, size, PROT_WRITE);
  if (size < least) return fail(EFAULT);
  return size;
}

Result<> pace(const Syscall& call) {
  return call.has(quirk::unpaced_transfers) ? Result<>{} : call.caller().memo.pace();
}

Reply count_or_error(const files::Memo& memo, Error error) {
  if (memo.progress() > 0 && !files::must_run_again(error)) return memo.progress();
  return std::unexpected(std::move(error));
}

}  // namespace perdure::kernel
