#include "io/parallel_writer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <utility>

#include "base/invariant.h"
#include "io/aio.h"

namespace perdure::io {
namespace {

using Write = ParallelWriter::Write;
constexpr std::size_t writes_max = ParallelWriter::writes_max;

/// Gives those that were written whole.
std::bitset<writes_max> write_together(aio_context_t context, int fd,
                                       std::span<const Write> writes) {
  std::array<iocb, writes_max> requests{};
  std::array<iocb*, writes_max> pointers{};
  for (std::size_t i = 0; i < writes.size(); ++i) {
    requests[i] = {.aio_data = i,
                   .aio_lio_opcode = IOCB_CMD_PWRITE,
                   .aio_fildes = static_cast<std::uint32_t>(fd),
                   .aio_buf = reinterpret_cast<std::uintptr_t>(writes[i].bytes.data()),
                   .aio_nbytes = writes[i].bytes.size(),
                   .aio_offset = static_cast<std::int64_t>(writes[i].offset)};
    pointers[i] = &requests[i];
  }
  std::bitset<writes_max> written;
  for (long left = ::syscall(SYS_io_submit, context, writes.size(), pointers.data()); left > 0;) {
    std::array<io_event, writes_max> events{};
    const long count = TEMP_FAILURE_RETRY(
        ::syscall(SYS_io_getevents, context, left, left, events.data(), nullptr));
    INVARIANT(count >= 0);
    for (const io_event& event : std::span(events).first(count)) {
      if (event.res > 0)
        written[event.data] = std::cmp_equal(event.res, writes[event.data].bytes.size());
    }
    left -= count;
  }
  return written;
}

/// File systems carry out a write that lengthens the file before they take the next.
bool lengthen_for(File& file, std::span<const Write> writes) {
  std::uint64_t end = 0;
  for (const auto& [offset, bytes] : writes) end = std::max(end, offset + bytes.size());
  const Result<std::uint64_t> size = file.size();
  return size && (*size >= end || ::ftruncate(file.direct_fd(), static_cast<off_t>(end)) == 0);
}

}  // namespace

ParallelWriter::~ParallelWriter() {
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

Result<> ParallelWriter::write(File& file, std::span<const Write> writes) {
  INVARIANT(writes.size() <= writes_max);
  std::bitset<writes_max> written;
  if (writes.size() > 1 && file.direct_fd() >= 0 &&
      (context_ != 0 || set_up_aio(context_, writes_max)) && lengthen_for(file, writes)) {
    written = write_together(context_, file.direct_fd(), writes);
  }
  for (std::size_t i = 0; i < writes.size(); ++i) {
    if (!written[i]) TRY(file.write(writes[i].offset, writes[i].bytes));
  }
  return {};
}

}  // namespace perdure::io
