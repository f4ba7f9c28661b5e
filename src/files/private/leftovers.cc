#include "files/private/leftovers.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <tar.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <vector>

#include "base/deep_paths.h"
#include "files/systems/streams.h"
#include "image/ranges.h"
#include "io/disk.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::size_t block_bytes = 512;
/// What a ustar header's field for the size cannot hold.
constexpr std::uint64_t too_large_bytes = 1ULL << 33;

enum class Form : std::uint8_t {
  /// For quirk::only_bytes_left_over.
  only_bytes,
  /// As the next, for quirk::shallow_folders.
  shallow,
  whole,
};

/// The pages of a mapped file that need not be zeros, counted from its start.
using FindPages = std::function<image::Ranges(const Inode&)>;

Form form_of(bool only_bytes, bool is_shallow) {
  return only_bytes ? Form::only_bytes : is_shallow ? Form::shallow : Form::whole;
}

struct Leftover {
  /// Without the first slash.
  std::string path;
  Inode* inode;
  /// Set for a sparse entry: the parts of the file that are stored.
  std::optional<image::Ranges> extents;
  /// Set for a hard link: the earlier entry that has the bytes.
  std::string first_path;
};

bool is_folder(const Leftover& one) { return S_ISDIR(one.inode->status.mode); }

/// Not one of the private folders themselves, nor one above them.
bool is_programs(const std::string& path) {
  return std::ranges::any_of(private_folders, [&](const char* folder) {
    return ("/" + path).starts_with(fmt::format("{}/", folder));
  });
}

std::vector<Leftover> find_leftovers(Inodes& inodes, Form form) {
  const bool only_bytes = form == Form::only_bytes;
  const std::size_t path_bytes_max = form <= Form::shallow ? PATH_MAX : deep_path_bytes_max;
  std::vector<Leftover> found;
  for (std::deque<Leftover> folders{{"", &inodes.root()}}; !folders.empty(); folders.pop_front()) {
    const std::string& path = folders.front().path;
    for (const auto& [name, number] : folders.front().inode->names) {
      Inode* inode = inodes.find(number);
      const Status& status = inode->status;
      if (S_ISDIR(status.mode) && path.size() < path_bytes_max) {
        folders.push_back({path + name + "/", inode});
        if (!only_bytes && is_programs(path)) found.push_back(folders.back());
      } else if (only_bytes ? S_ISREG(status.mode) && status.size > 0
                            : S_ISREG(status.mode) || S_ISLNK(status.mode)) {
        found.push_back({path + name, inode});
      }
    }
  }
  if (std::ranges::all_of(found, is_folder)) return {};
  // tar gives a folder its mode at the first entry outside it, and may then be unable to add to it.
  if (!only_bytes) std::ranges::sort(found, {}, &Leftover::path);
  return found;
}

std::uint64_t size_of(const Leftover& one) {
  return S_ISREG(one.inode->status.mode) && one.first_path.empty() ? one.inode->status.size : 0;
}

image::Ranges all_pages(const Inode& file) {
  return {{0, io::round_up(file.status.size, image::page_bytes)}};
}

/// A replay would not find the same.
FindPages filled_pages(Inodes& inodes) {
  return [&inodes](const Inode& file) {
    const image::Address window = *file.window;
    image::Ranges found;
    const auto add = [&](image::Range pages) -> Result<> {
      image::extend(found, {pages.start - window, pages.end - window});
      return {};
    };
    const image::Ranges all = all_pages(file);
    return inodes.shared_pages().for_each_filled({window, window + all[0].end}, add) ? found : all;
  };
}

/// The whole blocks of a file that need not be zeros. The last may be cut short by its end.
image::Ranges find_extents(Inode& file, const FindPages& find_pages) {
  const std::uint64_t size = file.status.size;
  image::Ranges extents;
  const auto add = [&](std::uint64_t start, std::uint64_t bytes) {
    const std::uint64_t end = std::min(size, io::round_up(start + bytes, block_bytes));
    if (start < end) image::extend(extents, {start, end});
  };
  for (const auto& [index, chunk] : file.content.chunks())
    add(index * Content::chunk_bytes, chunk.bytes.size());
  if (!file.window) return extents;
  for (const image::Range& pages : find_pages(file)) add(pages.start, pages.size());
  return extents;
}

/// Leaves out holes, and the bytes of further names, if those would make the archive far larger
/// than what its files hold. Any other archive stays one that every tar can read.
void compact(std::vector<Leftover>& files, Inodes& inodes, const FindPages& find_pages) {
  constexpr std::uint64_t extra_bytes_max = 256 << 20;
  std::uint64_t total = 0;
  for (const Leftover& file : files)
    total = std::min(total + size_of(file), std::uint64_t{INT64_MAX});
  if (total <= (2 * inodes.held_bytes()) + extra_bytes_max) return;

  std::map<const Inode*, const Leftover*> firsts;
  for (Leftover& file : files) {
    const std::uint64_t size = size_of(file);
    if (size == 0) continue;
    if (const auto [first, is_new] = firsts.emplace(file.inode, &file); !is_new) {
      file.first_path = first->second->path;
      continue;
    }
    image::Ranges extents = find_extents(*file.inode, find_pages);
    if (extents == image::Ranges{{0, size}}) continue;
    // GNU tar ends the file where its last extent ends.
    if (extents.empty() || extents.back().end < size) extents.push_back({size, size});
    file.extents = std::move(extents);
  }
}

std::string padding_after(std::uint64_t size) {
  return std::string((block_bytes - (size % block_bytes)) % block_bytes, '\0');
}

/// A ustar header. The names and the size that count are in a pax header before it.
std::string header_block(char type, std::uint32_t mode, std::uint64_t size) {
  std::string block = "leftover";
  block.resize(100);
  block += fmt::format("{:07o} {:07o} {:07o} {:011o} {:011o} {:8}{}", mode, 0, 0,
                       size % too_large_bytes, 0, "", type);
  if (type == SYMTYPE || type == LNKTYPE) block += "target";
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

std::string header_of(const Leftover& file, char type, std::uint64_t size,
                      const std::string& names_and_size) {
  const Status& status = file.inode->status;
  const std::string records = names_and_size + pax_record("mtime", status.modified / 1s);
  return header_block('x', S_IRUSR, records.size()) + records + padding_after(records.size()) +
         header_block(type, status.mode & ACCESSPERMS, size);
}

std::string plain_header_of(const Leftover& file, Inodes& inodes) {
  const Status& status = file.inode->status;
  char type = is_folder(file) ? DIRTYPE : REGTYPE;
  std::string records = pax_record("path", file.path);
  if (S_ISLNK(status.mode)) {
    type = SYMTYPE;
    records += pax_record("linkpath", inodes.read(*file.inode, 0, status.size));
  } else if (!file.first_path.empty()) {
    type = LNKTYPE;
    records += pax_record("linkpath", file.first_path);
  }
  return header_of(file, type, size_of(file), records + pax_record("size", size_of(file)));
}

/// In GNU's format 1.0, with the list of extents that the entry's bytes begin with.
std::string sparse_header_of(const Leftover& file, const image::Ranges& extents) {
  std::string list = fmt::format("{}\n", extents.size());
  std::uint64_t size = 0;
  for (const image::Range& extent : extents) {
    list += fmt::format("{}\n{}\n", extent.start, extent.size());
    size += extent.size();
  }
  list += padding_after(list.size());
  size += list.size();
  // Python's tarfile misplaces the next entry after a sparse one with this record.
  const std::string records =
      (size < too_large_bytes ? "" : pax_record("size", size)) + pax_record("GNU.sparse.major", 1) +
      pax_record("GNU.sparse.minor", 0) + pax_record("GNU.sparse.name", file.path) +
      pax_record("GNU.sparse.realsize", size_of(file));
  return header_of(file, REGTYPE, size, records) + list;
}

/// Calls `add` with the size of each part of the archive, and a function that reads from that part.
Result<> for_each_part(Inodes& inodes, Form form, const FindPages& find_pages, const auto& add) {
  const auto add_text = [&](const std::string& text) {
    return add(text.size(),
               [&](std::size_t at, std::size_t size) { return text.substr(at, size); });
  };
  std::vector<Leftover> files = find_leftovers(inodes, form);
  if (form != Form::only_bytes) compact(files, inodes, find_pages);
  for (const Leftover& file : files) {
    TRY(add_text(file.extents ? sparse_header_of(file, *file.extents)
                              : plain_header_of(file, inodes)));
    for (const image::Range& extent : file.extents.value_or(image::Ranges{{0, size_of(file)}})) {
      TRY(add(extent.size(), [&](std::uint64_t at, std::size_t size) {
        return inodes.read(*file.inode, extent.start + at, size);
      }));
      TRY(add_text(padding_after(extent.size())));
    }
  }
  return files.empty() ? Result<>{} : add_text(std::string(2 * block_bytes, '\0'));
}

}  // namespace

// Each run passes over the part of the archive that Memo::progress says is written.
Result<> archive_leftovers(Memo& memo, Inodes& inodes, const Services& services) {
  outside::Outside& outside = services.outside;
  // A process that is converted midway finishes the archive as it began it.
  const auto began_under = [&](outside::Quirk quirk, Key key) {
    return memo.first(key, services.has(quirk) || memo.progress() > 0 ? 1 : 0) != 0;
  };
  const bool only_bytes = began_under(quirk::only_bytes_left_over, Key("only bytes are left over"));
  const bool is_shallow = began_under(quirk::shallow_folders, Key("leftovers are shallow"));
  const bool fills_holes = began_under(quirk::charged_leftovers, Key("leftovers fill holes"));
  const auto logged_pages = [&](const Inode& file) {
    if (fills_holes) return all_pages(file);
    const Key key("filled pages", file.status.inode);
    const auto look = [&] { return image::encode(filled_pages(inodes)(file)); };
    if (memo.note(key) == nullptr) memo.set_note(key, outside.host.observe(look));
    return image::decode(*memo.note(key));
  };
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
  return for_each_part(inodes, form_of(only_bytes, is_shallow), logged_pages, add);
}

std::uint64_t weigh_leftovers(Inodes& inodes) {
  std::uint64_t total = 0;
  std::ignore = for_each_part(inodes, Form::whole, filled_pages(inodes),
                              [&](std::uint64_t size, const auto&) -> Result<> {
                                total += size;
                                return {};
                              });
  return total;
}

void pack_leftovers(Inodes& inodes, std::string& archive, std::uint64_t size) {
  std::uint64_t end = 0;
  std::ignore =
      for_each_part(inodes, Form::whole, filled_pages(inodes),
                    [&](std::uint64_t part, const auto& read) -> Result<> {
                      const std::uint64_t start = std::exchange(end, end + part);
                      for (const std::uint64_t last = std::min(end, size); archive.size() < last;) {
                        archive += read(archive.size() - start,
                                        std::min(last - archive.size(), outside::append_bytes_max));
                      }
                      return {};
                    });
}

bool has_files(Inodes& inodes) {
  return std::ranges::any_of(inodes.all(), [](const auto& entry) {
    return S_ISREG(entry.second.status.mode) || S_ISLNK(entry.second.status.mode);
  });
}

std::string name_leftovers(Inodes& inodes, const Services& services) {
  constexpr std::size_t named_max = 3;
  std::vector<std::string> paths;
  const Form form =
      form_of(services.has(quirk::only_bytes_left_over), services.has(quirk::shallow_folders));
  for (const Leftover& file : find_leftovers(inodes, form)) {
    if (is_folder(file)) continue;
    paths.push_back(paths.size() < named_max ? "/" + file.path : "and more");
    if (paths.size() > named_max) break;
  }
  return fmt::format("{}", fmt::join(paths, ", "));
}

}  // namespace perdure::files
