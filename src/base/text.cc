#include "base/text.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>

namespace perdure {
namespace {

constexpr std::size_t settings_bytes_max = 16 << 20;
constexpr std::ptrdiff_t lines_max = 10'000'000;

}  // namespace

Result<std::string> read_within(int fd, std::size_t bytes_max, std::string_view source) {
  std::string bytes;
  std::array<char, 65536> buffer;
  while (bytes.size() <= bytes_max) {
    const ssize_t got = TEMP_FAILURE_RETRY(::read(fd, buffer.data(), buffer.size()));
    if (got < 0) return fail_errno("{}: cannot read", source);
    if (got == 0) return bytes;
    bytes.append(buffer.data(), got);
  }
  return fail(EMSGSIZE, "{} holds at most {} bytes", source, bytes_max);
}

Result<std::string> read_settings(const Path& file) {
  const Fd fd = TRY(open_file(file, O_RDONLY));
  return read_within(fd.get(), settings_bytes_max, file.string());
}

Result<std::vector<std::string>> typed_lines(std::string_view text, std::string_view source) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (text.contains('\0'))
    return fail(EINVAL, "{} is UTF-16 or not text; save it as UTF-8", source);
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  if (std::max(std::ranges::count(text, '\n'), std::ranges::count(text, '\r')) > lines_max)
    return fail(EMSGSIZE, "{} holds at most {} lines", source, lines_max);
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\r\n"));
  for (std::string& line : lines) boost::trim(line);
  std::erase(lines, "");
  return lines;
}

}  // namespace perdure
