#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/fd.h"
#include "base/file.h"
#include "calls/call.pb.h"
#include "host/private_links.h"

namespace perdure::host {

/// What a process may ask about the host's files. Outcomes are stored in logs, so codes keep their
/// meaning for good.
///
/// Every query has the strings (absolute path, covered paths) and the numbers (1 to follow a last
/// link, argument). The covered paths, each ended by a zero, are where the process sees something
/// other than the host. Links are followed within one query. If they lead to a covered path, the
/// answer is EXDEV with (; the path to carry on with). A success has the path without links as its
/// first string.
///
/// Three more numbers may say that the path starts from an open file: how many of its bytes stand
/// for that, and its identity and machine, as `find_again` of identity.h takes them.
///
/// STAT stands for the numbers: inode, mode, links, size, atime, mtime and ctime in ns, uid, gid,
/// device, identity and machine. WAY is there only if the argument is 1: the clock in ns before the
/// look-up, and the five numbers of each `Step` past the open file.
enum Query : std::uint32_t {
  /// -> (STAT, WAY)
  query_stat = 1,
  /// -> (STAT, WAY), and pins a regular file.
  query_open = 2,
  /// The argument is the mode of access(2).
  query_access = 3,
  /// -> (WAY; path, target)
  query_read_link = 4,
  /// A third string is the name to start after. -> (1 if more follow; path, entries), with the
  /// entries as in PERDURE_OP_LIST.
  query_list = 5,
  /// Takes a shared lock: of flock(2) if the third string is empty, or else of fcntl(2) on the
  /// bytes
  /// "START LENGTH". The node holds it under the name that a fourth string gives.
  /// -> (1 if a writer's is in the way; and as they are afterwards: inode, device, mtime and the
  /// clock in ns). With the argument 1, the node adds a string: the FileId of its bytes if it has
  /// pinned those, or else an empty one.
  /// It always adds a number: when this life of the process began.
  query_lock = 6,
  /// Has only that name. The node answers it.
  query_unlock = 7,
  /// Has one empty string. The node answers it once it has a later checkpoint, so that no replay
  /// needs the files that the image has unmapped.
  query_checkpoint = 8,
  /// These two have only a path. The node answers them, as reservations.h says.
  query_reserve = 9,
  query_unreserve = 10,
  /// A third string is the bytes "START LENGTH". -> (start and length of a writer's lock of
  /// fcntl(2) on any of them), or () if there is none.
  query_find_writer = 11,
};

[[nodiscard]] constexpr bool can_tell_way(std::uint32_t query) {
  return query == query_stat || query == query_open || query == query_read_link;
}

/// Whose eyes the host is seen with.
struct Viewer {
  /// Used if this process is root. Otherwise it looks with its own rights.
  uid_t uid = 0;
  gid_t gid = 0;
  /// Folders and files, which need not be canonical, that the viewer can neither open nor enter.
  HiddenPaths hidden;
};

struct Reply {
  calls::Outcome outcome;
  /// After a successful `query_open` of a regular file, or a `query_lock` with 1: that file,
  /// open for reading.
  Fd to_pin;
  /// After a `query_lock`: the lock lasts until this is closed.
  Fd to_hold;
};

/// Blocks, changes no file of the host, and may run on many threads at once. It opens only regular
/// files and folders, and never enters the host's /proc, /sys or /dev.
[[nodiscard]] Reply answer(const calls::Operation& query, const Viewer& viewer);
/// The same for a caller that has set `hidden` to the viewer's, and perhaps `on_step`.
[[nodiscard]] Reply answer(const calls::Operation& query, const Viewer& viewer, Bounds bounds);

}  // namespace perdure::host
