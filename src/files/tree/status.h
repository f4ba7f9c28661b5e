#pragma once

#include <cstdint>

#include "calls/call.pb.h"
#include "files/file.h"
#include "files/state.pb.h"

namespace perdure::files {

/// The device numbers of our own file systems. Their major number, 4095, is no host's.
enum Device : std::uint64_t {
  made_up_device = 0xfff00,
  private_device,
  journal_device,
  executable_device,
  stream_device,
  bundle_device,
  /// Plus the index of the first mount of that server, shifted into the high bits of the minor.
  first_server_device,
};

/// The status of a thing that has no inode but its path.
[[nodiscard]] Status made_up_status(Device device, std::string_view path, std::uint32_t mode);

/// Reads the numbers that ops.h calls STAT.
[[nodiscard]] Result<Status> parse_status(const calls::Outcome& outcome);

/// EACCES unless the owner's bits allow `mode`, as for access(2).
Result<> check_owner_access(const Status& status, int mode);
/// The mode of access(2) that these flags of open(2) need.
[[nodiscard]] int access_needed(int flags);
/// What open(2) checks of any file that exists already, other than its permissions.
Result<> check_existing(const Status& status, int flags);

[[nodiscard]] SavedStatus save_status(const Status& status);
[[nodiscard]] Status restore_status(const SavedStatus& saved);

}  // namespace perdure::files
