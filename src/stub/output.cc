#include "stub/output.h"

#include "stub/copy.h"
#include "stub/records.h"

namespace perdure::stub {
namespace {

std::int64_t checksum(std::uint64_t sum, const char* bytes, std::uint64_t size) {
  using Word [[gnu::aligned(1), gnu::may_alias]] = std::uint64_t;
  for (; size >= sizeof(Word); size -= sizeof(Word), bytes += sizeof(Word)) {
    asm("crc32q %1, %0" : "+r"(sum) : "r"(*reinterpret_cast<const Word*>(bytes)));
  }
  for (; size > 0; --size, ++bytes) asm("crc32b %1, %0" : "+r"(sum) : "r"(*bytes));
  return static_cast<std::int64_t>(sum);
}

bool keep(std::uint32_t descriptor, std::uint64_t address, std::uint64_t size) {
  Loan& loan = shared().mailbox.loan;
  const bool is_error = (loan.error_descriptors >> descriptor & 1) != 0;
  const std::uint64_t total = loan.output_bytes + output_header_bytes + size;
  if ((!is_error && (loan.output_descriptors >> descriptor & 1) == 0) || total > output_bytes_max ||
      !has_records(1, size) || !copy_carefully(address_of(next_payload()), address, size)) {
    return false;
  }
  add_record(is_error ? Record::Kind::error : Record::Kind::output,
             checksum(descriptor, next_payload(), size), size);
  loan.output_bytes = total;
  return true;
}

/// The log already holds the bytes. They are known by their checksum, so other bytes make a trap
/// that the log does not have.
bool drop(std::uint32_t descriptor, std::uint64_t address, std::uint64_t size) {
  if (!is_readable(address, size) ||
      checksum(descriptor, reinterpret_cast<const char*>(address), size) != next_record().value) {
    return false;
  }
  take_note();
  return true;
}

}  // namespace

bool serve_output(mcontext_t& frame) {
  const auto descriptor = static_cast<std::uint32_t>(frame.gregs[REG_RDI]);
  const auto size = static_cast<std::uint64_t>(frame.gregs[REG_RDX]);
  if (!has_records(1) || descriptor >= lent_descriptors_max || size == 0 ||
      size > output_bytes_max ||
      !(is_replaying() ? drop : keep)(descriptor, frame.gregs[REG_RSI], size)) {
    return false;
  }
  frame.gregs[REG_RAX] = frame.gregs[REG_RDX];
  return true;
}

}  // namespace perdure::stub
