#pragma once

#include <memory>

#include "io/loop.h"
#include "io/network.h"
#include "volumes/record_log.h"

namespace perdure::volumes {

inline constexpr std::string_view records_service = "volumes.records/1";

/// What an owner gives the server that it starts.
struct Appointment {
  io::Address owner;
  std::uint64_t ticket = 0;
};

/// The RecordLog of a server that listens at `address`. It can be opened once.
[[nodiscard]] OpenRecordLog link_to_owner(io::Loop& loop, io::Network& network,
                                          Appointment appointment, io::Address address);

}  // namespace perdure::volumes
