#include "coredump/saved_process.h"

#include <elf.h>
#include <fmt/ranges.h>

#include <cstring>
#include <set>

#include "base/formats.h"
#include "files/state.pb.h"
#include "guest/saved.pb.h"
#include "kernel/bytes.h"
#include "kernel/system.h"
#include "process/history/file_chunks.h"
#include "process/life/emulation.h"
#include "remote/words.h"

namespace perdure::coredump {
namespace {

using guest::page_bytes;

constexpr std::size_t chunks_kept_max = 16;

std::unexpected<Error> unreadable() {
  return fail(EBADMSG, "the checkpoint cannot be read; use the release of Perdure that saved it");
}

Result<kernel::SavedKernel> read_kernel(const process::Checkpoint& checkpoint, const Fetch& fetch) {
  std::string bytes;
  for (const std::string& piece : checkpoint.image()) {
    const std::optional<BlobId> id = BlobId::parse(piece);
    if (!id) return unreadable();
    bytes += TRY(process::unpack_blob(*id, TRY(fetch({&*id, 1})).front()));
  }
  const process::Image image = TRY(process::parse_image(bytes));
  kernel::SavedKernel saved;
  if (!saved.ParseFromString(image.kernel())) return unreadable();
  if (!image.has_ending()) {
    TRY(kernel::System::check_saved_version(saved.version()));
    TRY(check_format("its table of files", saved.files().version(), files::Vfs::saved_version()));
  }
  if (image.has_ending() || saved.has_ending()) {
    return fail(ENOENT, "the program had ended by its last checkpoint, which holds no memory");
  }
  if (saved.starting()) {
    return fail(ENOENT,
                "the program was still being loaded at its last checkpoint; `perdure "
                "checkpoint` takes another");
  }
  return saved;
}

Result<std::vector<Region>> regions_of(const guest::SavedMemory& memory) {
  std::vector<Region> regions;
  Address end = 0;
  for (const guest::SavedRegion& entry : memory.regions()) {
    const Address start = end + entry.gap() * page_bytes;
    end = start + entry.size() * page_bytes;
    Region& region = regions.emplace_back(Range{start, end}, static_cast<int>(entry.protection()));
    if (entry.file() == 0) continue;
    if (std::cmp_greater(entry.file(), memory.files_size())) return unreadable();
    const guest::SavedFile& file = memory.files(static_cast<int>(entry.file()) - 1);
    const std::optional<FileId> id = FileId::parse(file.id());
    if (!id) return unreadable();
    region.file = {*id, file.size(), entry.file_offset() * page_bytes};
  }
  return regions;
}

/// Only their servers have the files that it maps from mounts.
void withhold_snapshots(const process::Checkpoint& checkpoint, SavedProcess& process) {
  std::set<std::string> stored;
  for (const process::FileRef& file : checkpoint.files()) stored.insert(file.id());
  for (guest::Region& region : process.regions) {
    if (!region.file || region.is_shared() || stored.contains(region.file->id.bytes())) continue;
    region.file.reset();
    process.withheld.add(region.range);
  }
}

}  // namespace

Result<SavedProcess> read_process(const process::Checkpoint& checkpoint, const Fetch& fetch,
                                  int pid) {
  const kernel::SavedKernel saved = TRY(read_kernel(checkpoint, fetch));
  if (pid == 0) pid = kernel::identity_in(saved).first_process;
  SavedProcess found;
  std::vector<std::string> choices;
  for (const kernel::SavedProcess& process : saved.processes()) {
    if (!process.has_space()) continue;
    const std::string& program = process.context().executable();
    choices.push_back(fmt::format("{} ({})", process.id(), remote::as_one_line(program)));
    if (process.id() == pid) {
      found.record = process;
    } else {
      found.others.emplace_back(process.id(), program);
    }
  }
  if (found.record.id() != pid) {
    return fail(ESRCH, "the last checkpoint has no process {}; it has {}", pid,
                fmt::join(choices, ", "));
  }
  if (found.record.not_dumpable()) {
    return fail(EPERM, "process {} has forbidden core files, with PR_SET_DUMPABLE", pid);
  }
  for (const kernel::SavedThread& thread : saved.threads()) {
    if (thread.process() != pid) continue;
    if (thread.registers().size() != sizeof(guest::Registers)) return unreadable();
    found.threads.push_back(thread);
  }
  if (found.threads.empty() || std::cmp_greater_equal(found.record.space(), saved.spaces_size())) {
    return unreadable();
  }

  const kernel::SavedSpace& space = saved.spaces(static_cast<int>(found.record.space()));
  guest::SavedAddressSpace memory;
  files::SavedVfs files;
  if (!memory.ParseFromString(space.guest()) || !files.ParseFromString(saved.files().vfs())) {
    return unreadable();
  }
  TRY(check_format("its memory", memory.version(), guest::AddressSpace::saved_version()));
  found.regions = TRY(regions_of(memory.memory()));
  withhold_snapshots(checkpoint, found);
  found.stack = {space.stack().start(), space.stack().end()};
  for (const kernel::SavedSpace::Marked& marked : space.marked()) {
    const auto mark = static_cast<kernel::Mark>(marked.mark());
    if (mark == kernel::Mark::not_dumped || mark == kernel::Mark::file_bytes) {
      found.withheld.add({marked.range().start(), marked.range().end()});
    }
  }
  found.pages = memory.memory().pages();
  found.shared_pages = files.private_files().shared_pages();
  return found;
}

Result<std::string> PinnedReader::read(const guest::FileView& view, std::uint64_t offset,
                                       std::uint64_t size) {
  std::string bytes;
  if (offset >= view.file_size) return bytes;
  const std::vector<BlobId> ids = process::chunks_of(view.id, view.file_size);
  for (const std::uint64_t end = offset + std::min(size, view.file_size - offset); offset < end;) {
    const BlobId id = ids.at(offset / process::file_chunk_bytes);
    if (!chunks_.contains(id)) {
      if (chunks_.size() == chunks_kept_max) chunks_.clear();
      std::string chunk = std::move(TRY(fetch_({&id, 1})).front());
      chunks_[id] = std::move(chunk);
    }
    const std::string_view chunk = chunks_[id];
    const std::uint64_t place = offset % process::file_chunk_bytes;
    if (place >= chunk.size()) return unreadable();
    const std::string_view piece = chunk.substr(place, end - offset);
    bytes += piece;
    offset += piece.size();
  }
  return bytes;
}

Result<std::uint64_t> PinnedReader::measure_elf(const guest::FileView& view) {
  const std::string page = TRY(read(view, view.offset, guest::page_bytes));
  const auto header = kernel::leading<Elf64_Ehdr>(page);
  if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0) return 0;
  const std::uint64_t room = view.file_size - view.offset;
  if (header->e_shnum == 0 || header->e_shoff > room) return room;
  const std::string table =
      TRY(read(view, view.offset + header->e_shoff, header->e_shnum * sizeof(Elf64_Shdr)));
  std::uint64_t size = header->e_shoff + table.size();
  for (std::size_t place = 0; place < table.size(); place += sizeof(Elf64_Shdr)) {
    const auto section = kernel::leading<Elf64_Shdr>(std::string_view(table).substr(place));
    if (section && section->sh_type != SHT_NOBITS) {
      size = std::max(size, section->sh_offset + section->sh_size);
    }
  }
  return std::min(size, room);
}

}  // namespace perdure::coredump
