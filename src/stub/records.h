#pragma once

#include <cstdint>

#include "stub/linux.h"

/// `Shared::records`, in which the stub writes down each call that it serves, or finds it in a
/// replay.
///
/// All of a step's notes come before its trap. So while a replay has any left, the stub must serve
/// each call that it can, and needs none of the terms under which it first did.
namespace perdure::stub {

inline bool is_replaying() { return shared().mailbox.loan.mode == Loan::Mode::replay; }

/// Whether so many more records can be added, or are left to replay.
inline bool has_records(std::uint32_t count, std::uint64_t payload_bytes = 0) {
  const Loan& loan = shared().mailbox.loan;
  return loan.used + count * sizeof(Record) + padded(payload_bytes) <= loan.room;
}

inline Record& next_record() {
  return *reinterpret_cast<Record*>(shared().records + shared().mailbox.loan.used);
}

/// Fill it before `add_record`.
inline char* next_payload() { return reinterpret_cast<char*>(&next_record() + 1); }

inline void add_record(Record::Kind kind, std::int64_t value, std::uint64_t payload_bytes = 0) {
  next_record() = {kind, static_cast<std::uint16_t>(payload_bytes), 0, value};
  shared().mailbox.loan.used += sizeof(Record) + padded(payload_bytes);
}

inline std::int64_t add_note(std::int64_t value) {
  add_record(Record::Kind::note, value);
  return value;
}

inline std::int64_t take_note() {
  Loan& loan = shared().mailbox.loan;
  const Record& record = next_record();
  const std::int64_t value = record.value + loan.taken;
  if (loan.taken++ == record.repeats) {
    loan.taken = 0;
    loan.used += sizeof record;
  }
  return value;
}

}  // namespace perdure::stub
