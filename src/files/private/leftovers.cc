#include "files/private/leftovers.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <numeric>
#include <vector>

#include "files/systems/streams.h"

namespace perdure::files {
namespace {

constexpr std::size_t block_bytes = 512;

struct Leftover {
  /// Without the first slash.
  std::string path;
  const Inode* inode;
};

std::vector<Leftover> find_leftovers(Inodes& inodes) {
  std::vector<Leftover> found;
  for (std::deque<Leftover> folders{{"", &inodes.root()}}; !folders.empty(); folders.pop_front()) {
    const auto& [path, folder] = folders.front();
    for (const auto& [name, number] : folder->names) {
      const Inode* inode = inodes.find(number);
      if (S_ISDIR(inode->status.mode) && path.size() < PATH_MAX) {
        folders.push_back({path + name + "/", inode});
      } else if (S_ISREG(inode->status.mode) && inode->status.size > 0) {
        found.push_back({path + name, inode});
      }
    }
  }
  return found;
}

std::string padding_after(std::uint64_t size) {
  return std::string((block_bytes - (size % block_bytes)) % block_bytes, '\0');
}

/// A ustar header. The name and the size that count are in a pax header before it.
std::string header_block(char type, std::uint32_t mode, std::uint64_t size) {
  std::string block = "leftover";
  block.resize(100);
  block += fmt::format("{:07o} {:07o} {:07o} {:011o} {:011o} {:8}{}", mode, 0, 0,
                       size % (1ULL << 33), 0, "", type);
  block.resize(257);
  block += fmt::format("ustar{}00", '\0');
  block.resize(block_bytes);
  const unsigned sum = std::accumulate(block.begin(), block.end(), 0U);
  return block.replace(148, 7, fmt::format("{:06o}{}", sum, '\0'));
}

/// It starts with its own length.
std::string pax_record(std::string_view key, const auto& value) {
  const std::string rest = fmt::format(" {}={}\n", key, value);
  const auto with_digits_of = [&](std::size_t size) {
    return rest.size() + std::to_string(size).size();
  };
  return std::to_string(with_digits_of(with_digits_of(rest.size()))) + rest;
}

std::string header_of(const Leftover& file) {
  const Status& status = file.inode->status;
  const std::string records = pax_record("path", file.path) + pax_record("size", status.size) +
                              pax_record("mtime", status.modified / 1s);
  return header_block('x', S_IRUSR, records.size()) + records + padding_after(records.size()) +
         header_block('0', status.mode & ACCESSPERMS, status.size);
}

}  // namespace

// Each run passes over the part of the archive that Memo::progress says is written.
Result<> archive_leftovers(Memo& memo, Inodes& inodes, outside::Outside& outside) {
  std::uint64_t end = 0;
  const auto add = [&](std::uint64_t size, const auto& read) -> Result<> {
    const std::uint64_t start = std::exchange(end, end + size);
    while (memo.progress() < end) {
      TRY(pace_long_write(outside, memo));
      const std::uint64_t piece = std::min(end - memo.progress(), outside::append_bytes_max);
      memo.advance(
          TRY(append_to_stream(outside, outside::leftovers, read(memo.progress() - start, piece))));
    }
    return {};
  };
  const auto add_text = [&](const std::string& text) {
    return add(text.size(),
               [&](std::size_t at, std::size_t size) { return text.substr(at, size); });
  };
  for (const Leftover& file : find_leftovers(inodes)) {
    TRY(add_text(header_of(file)));
    TRY(add(file.inode->status.size, [&](std::uint64_t at, std::size_t size) {
      return inodes.read(*file.inode, at, size);
    }));
    TRY(add_text(padding_after(file.inode->status.size)));
  }
  return end == 0 ? Result<>{} : add_text(std::string(2 * block_bytes, '\0'));
}

std::string name_leftovers(Inodes& inodes) {
  constexpr std::size_t named_max = 3;
  std::vector<std::string> paths;
  for (const Leftover& file : find_leftovers(inodes)) {
    paths.push_back(paths.size() < named_max ? "/" + file.path : "and more");
    if (paths.size() > named_max) break;
  }
  return fmt::format("{}", fmt::join(paths, ", "));
}

}  // namespace perdure::files
