#include "host/entries.h"

#include <cstring>

namespace perdure::host {
namespace {

constexpr std::size_t name_offset = 1 + sizeof(Entry::inode);

}  // namespace

void append_entry(std::string& list, const Entry& entry) {
  list.push_back(static_cast<char>(entry.type));
  list.append(reinterpret_cast<const char*>(&entry.inode), sizeof entry.inode);
  list.append(entry.name);
  list.push_back('\0');
}

Result<std::vector<Entry>> parse_entries(std::string_view list) {
  std::vector<Entry> entries;
  while (!list.empty()) {
    const std::size_t end = list.find('\0', name_offset);
    if (end == std::string_view::npos) return fail(EIO, "a folder's listing is cut short");
    Entry& entry = entries.emplace_back();
    entry.name = list.substr(name_offset, end - name_offset);
    entry.type = list[0];
    std::memcpy(&entry.inode, list.data() + 1, sizeof entry.inode);
    list.remove_prefix(end + 1);
  }
  return entries;
}

}  // namespace perdure::host
