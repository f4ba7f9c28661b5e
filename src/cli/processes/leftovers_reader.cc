#include "cli/processes/leftovers_reader.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <tar.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <map>
#include <ranges>
#include <set>

#include "base/file.h"
#include "io/disk.h"

namespace perdure::cli {
namespace {

using Entry = LeftoversReader::Entry;

constexpr std::uint64_t piece_bytes = 1 << 20;

std::uint64_t number_in(std::string_view text, int base) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

/// Each is "LENGTH KEY=VALUE\n".
std::map<std::string_view, std::string> parse_pax_records(std::string_view text) {
  std::map<std::string_view, std::string> records;
  while (const std::size_t size = std::min<std::size_t>(number_in(text, 10), text.size())) {
    std::string_view record = text.substr(0, size - 1);
    record.remove_prefix(record.find(' ') + 1);
    records[record.substr(0, record.find('='))] = record.substr(record.find('=') + 1);
    text.remove_prefix(size);
  }
  return records;
}

/// A folder stays closed to others until it is full, so that nobody can plant a link in it.
Result<> make_on_host(LeftoversReader& archive, const Entry& entry, const std::string& path) {
  if (entry.type == REGTYPE) {
    const Fd file = TRY(open_file(path, O_WRONLY | O_CREAT | O_EXCL, entry.mode));
    TRY(archive.extract(entry, file.get()));
    const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {entry.modified_s, 0}}};
    if (::fchmod(file.get(), entry.mode) != 0 || ::futimens(file.get(), times.data()) != 0)
      return fail_errno("cannot set the mode and time of {}", path);
    return {};
  }
  if (entry.type == LNKTYPE) {
    const bool is_made = ::link(("/" + entry.link_target).c_str(), path.c_str()) == 0;
    return is_made ? Result<>{} : fail_errno("cannot make {}", path);
  }
  const int made = entry.type == DIRTYPE ? ::mkdir(path.c_str(), S_IRWXU)
                                         : ::symlink(entry.link_target.c_str(), path.c_str());
  return made == 0 ? Result<>{} : fail_errno("cannot make {}", path);
}

}  // namespace

Result<std::optional<LeftoversReader>> LeftoversReader::open(Fleet& fleet, const std::string& name,
                                                             std::string_view stream) {
  remote::Request request = request_for(name);
  request.mutable_read()->set_stream(std::string(stream));
  remote::Reply first = TRY(fleet.ask(request));
  if (!first.has_extent()) return std::nullopt;
  return LeftoversReader(fleet, std::move(request), std::move(first));
}

Result<std::string> LeftoversReader::read(std::uint64_t offset, std::size_t size) {
  std::string bytes;
  for (std::uint64_t at = offset; bytes.size() < size && at < held_.extent().end();
       at = offset + bytes.size()) {
    if (at < held_.offset() || at >= held_.offset() + held_.bytes().size()) {
      request_.mutable_read()->set_offset(at);
      remote::Reply reply = TRY(fleet_->ask(request_));
      if (reply.process().id() != held_.process().id() || reply.bytes().empty()) {
        return fail(ESTALE, "{} has been restarted, upgraded or removed meanwhile",
                    request_.name());
      }
      held_ = std::move(reply);
    }
    bytes.append(held_.bytes(), at - held_.offset(), size - bytes.size());
  }
  return bytes;
}

// An entry is a header, the records that give its names and size, another header, and its bytes.
Result<std::optional<Entry>> LeftoversReader::next() {
  const std::string start = TRY(read(next_at_, 2 * block_bytes));
  is_whole_ = start == std::string(2 * block_bytes, '\0');
  if (is_whole_ || start.size() < 2 * block_bytes) return std::nullopt;
  const std::uint64_t record_bytes = number_in(start.substr(124, 11), 8);
  const std::uint64_t header_bytes = (2 * block_bytes) + io::round_up(record_bytes, block_bytes);
  Entry entry{.headers = TRY(read(next_at_, header_bytes))};
  if (entry.headers.size() < header_bytes) return std::nullopt;

  const std::string_view headers = entry.headers;
  auto records = parse_pax_records(headers.substr(block_bytes, record_bytes));
  const std::string_view header = headers.substr(header_bytes - block_bytes);
  entry.path = records["path"];
  if (records.contains("GNU.sparse.name")) {
    entry.path = records["GNU.sparse.name"];
    entry.sparse_size = number_in(records["GNU.sparse.realsize"], 10);
  }
  entry.link_target = records["linkpath"];
  entry.size = records.contains("size") ? number_in(records["size"], 10)
                                        : number_in(header.substr(124, 11), 8);
  entry.modified_s = static_cast<std::int64_t>(number_in(records["mtime"], 10));
  entry.mode = static_cast<mode_t>(number_in(header.substr(100, 7), 8));
  entry.type = header[156];
  body_at_ = next_at_ + header_bytes;
  next_at_ = body_at_ + io::round_up(entry.size, block_bytes);
  entry.is_whole = body_at_ + entry.size <= held_.extent().end();
  return entry;
}

Result<> LeftoversReader::copy(const Entry& entry, int fd) {
  return copy_range(body_at_, entry.size, fd);
}

Result<> LeftoversReader::copy_range(std::uint64_t start, std::uint64_t size, int fd) {
  const std::uint64_t end = std::min(start + size, held_.extent().end());
  for (std::uint64_t at = start; at < end; at += piece_bytes)
    TRY(write_all(fd, TRY(read(at, std::min(piece_bytes, end - at)))));
  return {};
}

// The list has a number on each line: the count of extents, and then each one's offset and size.
Result<> LeftoversReader::extract(const Entry& entry, int fd) {
  if (!entry.sparse_size) return copy(entry, fd);
  std::uint64_t at = body_at_;
  std::vector<std::uint64_t> list;
  for (std::string line; list.empty() || list.size() <= 2 * list.front(); at += block_bytes) {
    const std::string block = TRY(read(at, block_bytes));
    if (block.empty()) return fail(ENODATA, "the archive ends within /{}", entry.path);
    for (const char next : block) {
      line += next;
      if (next == '\n') list.push_back(number_in(std::exchange(line, {}), 10));
    }
  }
  for (std::size_t next = 1; next + 1 < list.size(); next += 2) {
    if (::lseek(fd, static_cast<off_t>(list[next]), SEEK_SET) < 0)
      return fail_errno("cannot seek in /{}", entry.path);
    TRY(copy_range(at, list[next + 1], fd));
    at += list[next + 1];
  }
  if (::ftruncate(fd, static_cast<off_t>(*entry.sparse_size)) != 0)
    return fail_errno("cannot set the size of /{}", entry.path);
  return {};
}

Result<> unpack_on_host(LeftoversReader& archive) {
  Result<> outcome;
  std::vector<std::pair<std::string, mode_t>> folders;
  std::optional<std::string> left_out;
  std::set<std::string> tops;
  std::set<std::string> files;
  while (const std::optional<Entry> entry = TRY(archive.next())) {
    const std::string path = "/" + entry->path;
    // Java's files there are named by process IDs, which mean other processes on the host.
    if ((left_out && path.starts_with(*left_out)) || path.contains("tmp/hsperfdata_")) continue;
    if (!path.starts_with("/tmp/") && !path.starts_with("/var/tmp/")) continue;
    // What the host has at that name is another's.
    if (entry->type == LNKTYPE && !files.contains(entry->link_target)) {
      outcome = fail(EEXIST, "{} is a link to /{}, which is left out", path, entry->link_target);
      continue;
    }
    tops.insert(path.starts_with("/tmp/") ? "/tmp" : "/var/tmp");
    if (Result<> made = make_on_host(archive, *entry, path); !made) {
      if (made.error().code != EEXIST) return made;
      if (entry->type == DIRTYPE) left_out = path;
      outcome = std::move(made);
    } else if (entry->type == DIRTYPE) {
      folders.emplace_back(path, entry->mode);
    } else {
      files.insert(entry->path);
    }
  }
  for (const auto& [path, mode] : std::views::reverse(folders)) {
    if (::chmod(path.c_str(), mode) != 0) return fail_errno("cannot set the mode of {}", path);
  }
  // The archive may soon be dropped, and these are then the only copy.
  for (const std::string& top : tops) {
    const Fd folder = TRY(open_file(top, O_RDONLY | O_DIRECTORY));
    if (::syncfs(folder.get()) != 0) return fail_errno("cannot sync {}", top);
  }
  return outcome;
}

}  // namespace perdure::cli
