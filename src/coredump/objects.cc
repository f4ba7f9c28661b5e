#include "coredump/objects.h"

#include <fcntl.h>
#include <link.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <set>

#include "guest/loader.h"
#include "kernel/bytes.h"

namespace perdure::coredump {
namespace {

constexpr std::size_t libraries_max = 10'000;
constexpr std::uint64_t copy_bytes = 4 << 20;

Address value_of(std::span<const Elf64_auxv_t> auxiliary, std::uint64_t type) {
  const auto found = std::ranges::find(auxiliary, type, &Elf64_auxv_t::a_type);
  return found == auxiliary.end() ? 0 : found->a_un.a_val;
}

/// The head of the dynamic loader's list, by way of the program's DT_DEBUG. 0 if it has none.
Address first_link(const CoreMemory& memory, std::span<const Elf64_auxv_t> auxiliary) {
  const Address headers = value_of(auxiliary, AT_PHDR);
  Address displacement = 0;
  Elf64_Phdr dynamic{};
  for (std::uint16_t i = 0; i < static_cast<std::uint16_t>(value_of(auxiliary, AT_PHNUM)); ++i) {
    const auto header = memory.read<Elf64_Phdr>(headers + i * sizeof(Elf64_Phdr));
    if (!header) return 0;
    if (header->p_type == PT_PHDR) displacement = headers - header->p_vaddr;
    if (header->p_type == PT_DYNAMIC) dynamic = *header;
  }
  for (std::uint64_t place = 0; place < dynamic.p_memsz; place += sizeof(Elf64_Dyn)) {
    const auto entry = memory.read<Elf64_Dyn>(displacement + dynamic.p_vaddr + place);
    if (!entry || entry->d_tag == DT_NULL) break;
    if (entry->d_tag != DT_DEBUG) continue;
    const auto debug = memory.read<r_debug>(entry->d_un.d_ptr);
    return debug ? reinterpret_cast<Address>(debug->r_map) : 0;
  }
  return 0;
}

/// The object whose first page is at `header`.
Result<Object> object_at(const SavedProcess& process, Address header, std::string path,
                         PinnedReader& files) {
  Object object{.path = std::move(path)};
  const auto region = std::ranges::upper_bound(process.regions, header, {},
                                               [](const Region& one) { return one.range.end; });
  if (region == process.regions.end() || header < region->range.start || !region->file ||
      region->is_shared()) {
    return object;
  }
  guest::FileView view = *region->file;
  view.offset += header - region->range.start;
  object.size = TRY(files.measure_elf(view));
  if (object.size > 0) object.file = view;
  return object;
}

/// Makes the folders that a path passes through, even those that a ".." leaves again. No ".." gets
/// out of `root`, and nothing there is a link.
Result<Path> make_place(const Path& root, const Path& path) {
  Path inside = "/";
  if (path.is_absolute()) {
    for (const Path& name : path.parent_path().relative_path()) {
      inside = (inside / name).lexically_normal();
      const Path folder = root / inside.relative_path();
      if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return fail(errno);
    }
  }
  return root / (inside / path.filename()).lexically_normal().relative_path();
}

}  // namespace

std::vector<Elf64_auxv_t> find_auxiliary_vector(const SavedProcess& process,
                                                const CoreMemory& memory) {
  const std::string first = kernel::to_bytes(
      std::array<std::uint64_t, 3>{AT_SYSINFO_EHDR, stub::vdso_address, AT_MINSIGSTKSZ});
  const Address top = guest::stack_range.end;
  const Address lowest = std::max(process.stack.start, top - 2 * guest::argument_bytes_max);
  for (Address page = top - guest::page_bytes; page >= lowest; page -= guest::page_bytes) {
    const std::size_t place = memory.read(page, guest::page_bytes + first.size()).rfind(first);
    if (place == std::string::npos) continue;
    std::vector<Elf64_auxv_t> entries;
    while (const auto entry =
               memory.read<Elf64_auxv_t>(page + place + entries.size() * sizeof(Elf64_auxv_t))) {
      if (entries.emplace_back(*entry).a_type == AT_NULL) return entries;
    }
    break;
  }
  return {};
}

Result<std::vector<Object>> find_objects(const SavedProcess& process, const CoreMemory& memory,
                                         std::span<const Elf64_auxv_t> auxiliary,
                                         PinnedReader& files) {
  std::vector<Object> objects;
  objects.push_back(TRY(object_at(process, guest::page_floor(value_of(auxiliary, AT_PHDR)),
                                  process.record.context().executable(), files)));
  std::set<Address> visited;
  for (Address next = first_link(memory, auxiliary);
       visited.size() < libraries_max && visited.insert(next).second;) {
    const auto link = memory.read<link_map>(next);
    if (!link) break;
    next = reinterpret_cast<Address>(link->l_next);
    std::string path = memory.read(reinterpret_cast<Address>(link->l_name), PATH_MAX);
    path.resize(std::min(path.find('\0'), path.size()));
    if (path.empty() || link->l_addr == stub::vdso_address) continue;
    objects.push_back(TRY(object_at(process, link->l_addr, std::move(path), files)));
  }
  return objects;
}

Result<Copies> copy_objects(std::span<const Object> objects, PinnedReader& files,
                            const Path& folder) {
  Copies copies;
  for (const Object& object : objects) {
    const Result<Path> place = make_place(folder, object.path);
    if (copies.program.empty()) copies.program = place.value_or(object.path);
    copies.has_relative |= Path(object.path).is_relative();
    // A name that no file can have is the program's own doing, and costs only that library.
    const Result<Fd> copy =
        place && object.file ? open_file(*place, O_WRONLY | O_CREAT | O_EXCL) : fail(ENOENT);
    if (!copy) {
      if (copy.error().code == ENOSPC) return std::unexpected(copy.error());
      copies.lacking.push_back(object.path);
      continue;
    }
    for (std::uint64_t done = 0; done < object.size; done += copy_bytes) {
      TRY(write_all(copy->get(), TRY(files.read(*object.file, object.file->offset + done,
                                                std::min(object.size - done, copy_bytes)))));
    }
  }
  return copies;
}

}  // namespace perdure::coredump
