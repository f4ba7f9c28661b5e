#pragma once

#include <sys/stat.h>

#include <functional>

#include "cli/clients/connection.h"
#include "perdure/ops.h"

/// The parts of `perdure storage`.
namespace perdure::cli::storage {

struct Status {
  mode_t mode = 0;
  std::int64_t size = 0;
  std::int64_t modified_ns = 0;
};

/// As the server wants it: from its root, with no slash at either end.
Path from_root(const Path& path);

/// Names the path in a failure.
template <typename T>
Result<T> about(const Path& path, Result<T> result) {
  if (result) return result;
  const Error& error = result.error();
  return fail(error.code, "/{}: {}", path.string(),
              error.code == ELOOP ? "the path goes through a symbolic link; name its target"
                                  : error.message);
}

Result<calls::Outcome> on_path(Connection& storage, std::uint32_t code, std::int64_t number,
                               const Path& path);
Result<HandleId> open_path(Connection& storage, const Path& path, int flags, mode_t mode = 0);
Result<Status> status_of(Connection& storage, const Path& path);
/// Of a stat or an open.
Status status_from(const calls::Outcome& status);
/// 0 if there is nothing at that path.
Result<mode_t> mode_at(Connection& storage, const Path& path);
Result<bool> is_folder(Connection& storage, const Path& path);

mode_t own_umask();
/// As cp(1) chooses it, except that who cannot read the original gets no right to the copy.
mode_t mode_of_copy(mode_t original, mode_t replaced);

struct Entry : Status {
  /// From the root.
  std::string path;
};
using Entries = std::vector<Entry>;
enum class Depth : std::uint8_t { folder, tree };
/// Gives what is in `top` a page at a time, and a folder before what is in that. It follows no
/// link.
Result<> list_entries(Connection& storage, const Path& top, Depth depth,
                      const std::function<Result<>(const Entries&)>& visit);

}  // namespace perdure::cli::storage
