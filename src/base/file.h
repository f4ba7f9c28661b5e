#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/fd.h"
#include "base/result.h"

namespace perdure {

using Path = std::filesystem::path;

/// open(2), always with O_CLOEXEC.
Result<Fd> open_file(const Path& path, int flags, mode_t mode = 0600);

/// Reads to the end of the file or pipe.
Result<std::string> read_all(int fd);
Result<std::string> read_file(const Path& path);

/// Returns fewer than `size` bytes only at the end of the file.
Result<std::string> read_at(int fd, std::uint64_t offset, std::size_t size);

Result<> write_all(int fd, std::string_view bytes);
Result<> write_at(int fd, std::uint64_t offset, std::string_view bytes);

Result<> sync_folder(const Path& folder);

/// Makes the folder and its missing parents, private to this user, and syncs their entries.
Result<> make_folders(const Path& folder);

/// After a power cut the file holds its old bytes or the new ones; after this returns, the new.
Result<> replace_file(const Path& path, std::string_view bytes, mode_t mode = 0600);

}  // namespace perdure
