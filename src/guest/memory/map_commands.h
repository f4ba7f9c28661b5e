#pragma once

#include <sys/mman.h>

#include "guest/host/host_process.h"
#include "guest/memory/memory_map.h"

/// Asks the stub to make the host's mappings match the map.
namespace perdure::guest {

/// A page that allows anything can be read, so that machines with protection keys, which could
/// forbid it, behave as the others do.
[[nodiscard]] inline std::uint8_t host_protection(int protection) {
  return protection == PROT_NONE ? PROT_NONE : protection | PROT_READ;
}

inline void queue_change(HostProcess& host, stub::Command::Kind kind, Range range) {
  host.queue({.kind = kind, .address = range.start, .size = range.size()});
}

inline void queue_protect(HostProcess& host, Range range, int protection) {
  host.queue({.kind = stub::Command::Kind::protect,
              .protection = host_protection(protection),
              .address = range.start,
              .size = range.size()});
}

/// `file` is the region's, if it has one.
inline void queue_map(HostProcess& host, const Region& region, const image::PinnedFile& file) {
  stub::Command command{
      .kind = region.is_shared() ? stub::Command::Kind::share : stub::Command::Kind::map,
      .protection = host_protection(region.protection),
      .address = region.range.start,
      .size = region.range.size()};
  if (!region.file) return host.queue(command);
  command.argument = region.file->offset;
  host.queue(command, region.file->id, file);
}

}  // namespace perdure::guest
