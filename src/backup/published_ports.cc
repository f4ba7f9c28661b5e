#include "backup/published_ports.h"

#include "backup/rebuilding.h"
#include "fleet/fleet.pb.h"
#include "process/history/record.pb.h"

namespace perdure::backup {
namespace {

/// 0 if the record names none.
std::uint16_t port_in(const process::Record& record) {
  if (record.has_base()) return record.base().spec().publication().host_port();
  // Only a fleet's releases are notes with files.
  fleet::Release release;
  if (record.note().files().empty() || !release.ParseFromString(record.note().value())) return 0;
  return release.spec().publication().host_port();
}

}  // namespace

Result<std::set<std::uint16_t>> find_published_ports(const Archive& archive,
                                                     const Manifest& manifest) {
  std::set<std::uint16_t> ports;
  const auto read = [&](const store::LogSlice& slice) -> Result<> {
    process::Record record;
    for (const store::wire::Entry& entry : slice.entries()) {
      if (record.ParseFromString(entry.payload())) ports.insert(port_in(record));
    }
    return {};
  };
  for (const SavedLog& log : manifest.logs()) {
    if (!is_volume_shard(log)) TRY(archive.read(log, read));
  }
  ports.erase(0);
  return ports;
}

}  // namespace perdure::backup
