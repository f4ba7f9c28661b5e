#pragma once

#include <cstdint>

struct sqlite3_file;

namespace perdure::kit::sqlite {

/// A commit writes a whole page for each table that it touches, so pages are small.
inline constexpr int sealed_page_bytes = 1024;
/// The end of each page, which SQLite must be told to leave alone.
inline constexpr int seal_bytes = 16;

/// The name of a VFS over `log_vfs` that ends each page with a **seal**: a checksum of its bytes
/// and its number. A read puts one flipped bit right, and gives SQLITE_IOERR_DATA for
/// any more.
///
/// Pages are sealed on their way into the write-ahead log, so any SQLite may read, recover,
/// checkpoint or back up the database. A change that it makes is taken for damage. A database whose
/// first page has no seal, as after another SQLite's VACUUM, is neither sealed nor checked.
///
/// Each of its connections has a ResetGuard and a SealTable.
[[nodiscard]] const char* seal_vfs();

/// Of a main file that this VFS has opened, as of the connection's last transaction.
[[nodiscard]] bool is_sealed(sqlite3_file* main);

/// While this is set, each page that is written gets a seal, even before the first page has one.
/// It is for a transaction that replaces every page of a database which has none.
void seal_all_writes(sqlite3_file* main, bool seals);

/// Brings a main file of at most so many bytes into the kernel's cache, in one read. The first
/// reads of a larger one bring in what is around them: page by page, a busy server's start waited
/// for its disk a thousand times.
void warm_cache(sqlite3_file* main, std::int64_t bytes_max);

/// While this is set, the connection's commits are written and not synced. At most one may be left
/// so, since the SealTable must never be further ahead of the disk.
void leave_commits_unsynced(sqlite3_file* main, bool leaves);

/// Whether its pages have seals, and no SealTable checks them.
[[nodiscard]] bool lacks_seal_table(sqlite3_file* main);

/// For the only writer, while it reads: brings the SealTable's file up to the last commit,
/// after which the database has so many pages. If that and the log do not suffice, it reads them
/// all. False if the file is of a later time than the database, and `may_go_back` is not set.
[[nodiscard]] bool recover_seal_table(sqlite3_file* main, sqlite3_file* log, std::uint32_t pages,
                                      bool may_go_back);

}  // namespace perdure::kit::sqlite
