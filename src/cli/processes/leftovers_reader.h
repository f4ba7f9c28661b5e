#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

#include "cli/processes/fleet.h"

namespace perdure::cli {

/// Reads one of a process's archives, as files/private/leftovers.cc wrote it, entry by entry.
class LeftoversReader {
 public:
  static constexpr std::size_t block_bytes = 512;

  struct Entry {
    /// As they stand in the archive.
    std::string headers;
    /// Without the first slash.
    std::string path;
    std::string link_target;
    /// As in tar.h.
    char type = 0;
    mode_t mode = 0;
    /// Of its bytes in the archive.
    std::uint64_t size = 0;
    /// Set for a sparse file. Its bytes in the archive begin with a list of its extents.
    std::optional<std::uint64_t> sparse_size;
    std::int64_t modified_s = 0;
    /// False if the archive ends within it.
    bool is_whole = false;
  };

  /// Nothing if the process has no such stream.
  static Result<std::optional<LeftoversReader>> open(Fleet& fleet, const std::string& name,
                                                     std::string_view stream);

  /// Nothing after the last.
  Result<std::optional<Entry>> next();
  /// Writes the bytes of the latest entry, without their padding.
  Result<> copy(const Entry& entry, int fd);
  /// Gives an empty file the contents of the latest entry.
  Result<> extract(const Entry& entry, int fd);
  /// After the last entry: the archive has its end.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

 private:
  LeftoversReader(Fleet& fleet, remote::Request request, remote::Reply first)
      : fleet_(&fleet), request_(std::move(request)), held_(std::move(first)) {}

  /// Gives fewer only at the end. ESTALE if another program has taken the name meanwhile.
  Result<std::string> read(std::uint64_t offset, std::size_t size);
  Result<> copy_range(std::uint64_t start, std::uint64_t size, int fd);

  Fleet* fleet_;
  remote::Request request_;
  remote::Reply held_;
  std::uint64_t body_at_ = 0;
  std::uint64_t next_at_ = 0;
  bool is_whole_ = false;
};

/// Makes those files on this machine. It leaves out any whose name in /tmp is taken, and then fails
/// with EEXIST.
Result<> unpack_on_host(LeftoversReader& archive);

}  // namespace perdure::cli
