#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace perdure {

/// Reads what a user supplies to its end, which may never come. EMSGSIZE past the limit.
Result<std::string> read_within(int fd, std::size_t bytes_max, std::string_view source);
/// The same for a file that a user names, such as one with a key. Its limit is 16 MiB.
Result<std::string> read_settings(const Path& file);

/// The lines of a UTF-8 file that a person saved: with any line ending, and without a byte-order
/// mark, blank lines or blanks around a line. An error names the file as `source`.
Result<std::vector<std::string>> typed_lines(std::string_view text, std::string_view source);

}  // namespace perdure
