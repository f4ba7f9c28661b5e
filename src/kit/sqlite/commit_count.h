#pragma once

#include <mutex>
#include <optional>

#include "base/file.h"
#include "base/result.h"

struct sqlite3_file;

/// SQLite lays a write-ahead log over whatever main file it finds, such as a backup that was put
/// back beside a crashed server's log. So `user_version`, in the first page, counts the commits.
namespace perdure::kit::sqlite {

/// Fails unless the log of the database at `path` was begun on that main file. `latest` is the
/// count that SQLite finds in the two together. Nobody may be writing.
Result<> check_log_fits(const Path& path, sqlite3_file* main, sqlite3_file* log,
                        std::int32_t latest);

/// Notices that an older main file has been copied over the one in use. A writer's connections
/// share it, and look before and after each checkpoint.
class MainFileWatch {
 public:
  Result<> look(const Path& path, sqlite3_file* main);

 private:
  std::mutex mutex_;
  std::optional<std::uint32_t> count_;
};

/// As `check_log_fits`, for a log of release 0.1.0, which counted no commits. But each start
/// rewrote the kit's identity, the one row in that page. `latest` is the identity that SQLite
/// finds.
Result<> check_old_log_fits(const Path& path, sqlite3_file* main, sqlite3_file* log,
                            std::uint32_t page, const std::string& latest);

}  // namespace perdure::kit::sqlite
