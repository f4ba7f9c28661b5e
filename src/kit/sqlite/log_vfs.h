#pragma once

namespace perdure::kit::sqlite {

/// The name of a VFS that is SQLite's default one, with cheaper writes to the write-ahead log. It
/// is for connections that sync every commit, since a write reaches the file only by then.
///
/// - A commit's frames take one system call, and not two each.
/// - Its last page is filled with zeros, so that a cold cache need not read that page first.
/// - The log grows in large steps, so that few syncs wait for the file system's journal.
///
/// Also, a commit first takes the space that its pages will need in the main file. So a checkpoint
/// succeeds on a full disk, and the log can start over.
///
/// The last close does not remove the log, and empties it if `journal_size_limit` is set. So a copy
/// of a stopped server's folder replaces whatever log an earlier copy has left in its place.
[[nodiscard]] const char* log_vfs();

/// In place of SQLite's flags for a log's `xSync`: the file gets all that was written, and is not
/// synced.
inline constexpr int only_write = 0;

}  // namespace perdure::kit::sqlite
