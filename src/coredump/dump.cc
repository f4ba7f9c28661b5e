#include "coredump/dump.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/lifetime.h"
#include "coredump/notes.h"
#include "host/site_data.h"
#include "kernel/bytes.h"

namespace perdure::coredump {
namespace {

namespace fs = std::filesystem;

bool is_core(const Path& path) {
  const Result<Fd> file = open_file(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW);
  if (!file) return false;
  const auto header =
      kernel::leading<Elf64_Ehdr>(read_at(file->get(), 0, sizeof(Elf64_Ehdr)).value_or(""));
  return header && std::memcmp(header->e_ident, ELFMAG, SELFMAG) == 0 && header->e_type == ET_CORE;
}

Result<> check_may_replace(const Path& core, const Path& folder) {
  struct stat status{};
  if (::lstat(core.c_str(), &status) == 0 &&
      (!S_ISREG(status.st_mode) || (status.st_size > 0 && !is_core(core)))) {
    return fail(EEXIST, "{} exists and is not a core file; choose another name with -o",
                core.string());
  }
  if (::lstat(folder.c_str(), &status) == 0 &&
      ::access((folder / host::core_folder_marker).c_str(), F_OK) != 0) {
    return fail(EEXIST, "{} exists and is not a core's folder; choose another name with -o",
                folder.string());
  }
  return {};
}

Result<> write_headers(int fd, const CoreMemory& memory, std::string_view notes) {
  const Elf64_Ehdr header{
      .e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
      .e_type = ET_CORE,
      .e_machine = EM_X86_64,
      .e_version = EV_CURRENT,
      .e_phoff = sizeof(Elf64_Ehdr),
      .e_ehsize = sizeof(Elf64_Ehdr),
      .e_phentsize = sizeof(Elf64_Phdr),
      .e_phnum = static_cast<Elf64_Half>(memory.segments().size() + 1)};
  std::string bytes = kernel::to_bytes(header);
  bytes += kernel::to_bytes(Elf64_Phdr{
      .p_type = PT_NOTE, .p_offset = memory.end(), .p_filesz = notes.size(), .p_align = 4});
  for (const Elf64_Phdr& segment : memory.segments()) bytes += kernel::to_bytes(segment);
  TRY(write_at(fd, memory.end(), notes));
  return write_at(fd, 0, bytes);
}

}  // namespace

Result<Dump> dump(const process::Checkpoint& checkpoint, const Fetch& fetch, int pid,
                  const Path& core) {
  const Path folder = core.string() + host::core_folder_ending;
  TRY(check_may_replace(core, folder));
  const SavedProcess process = TRY(read_process(checkpoint, fetch, pid));

  // All is written inside a private folder, and moved into place once it is whole.
  std::string draft = core.string() + ".XXXXXX";
  if (::mkdtemp(draft.data()) == nullptr) return fail_errno("cannot write {}", core.string());
  std::error_code ignored;
  const Hold tidy([&] { fs::remove_all(draft, ignored); });
  const Path draft_core = Path(draft) / "core";
  const Path draft_folder = draft_core.string() + host::core_folder_ending;
  TRY(make_folders(draft_folder));
  TRY(open_file(draft_folder / host::core_folder_marker, O_WRONLY | O_CREAT));
  const Fd file = TRY(open_file(draft_core, O_RDWR | O_CREAT | O_EXCL));
  host::mark_as_process_data(file.get());

  PinnedReader files(fetch);
  const CoreMemory memory = TRY(CoreMemory::write(file.get(), process, fetch, files));
  const std::vector<Elf64_auxv_t> auxiliary = find_auxiliary_vector(process, memory);
  const std::vector<Object> objects = TRY(find_objects(process, memory, auxiliary, files));
  TRY(write_headers(file.get(), memory, make_notes(process, auxiliary, objects)));
  Copies copies = TRY(copy_objects(objects, files, draft_folder));
  copies.program = folder / copies.program.lexically_relative(draft_folder);

  // Whole on the disk before it takes the place of an earlier one.
  if (::syncfs(file.get()) != 0) return fail_errno("cannot sync {}", core.string());
  fs::remove_all(folder, ignored);
  if (::rename(draft_folder.c_str(), folder.c_str()) != 0 ||
      ::rename(draft_core.c_str(), core.c_str()) != 0) {
    return fail_errno("cannot write {}", core.string());
  }
  TRY(sync_folder(Path(draft) / ".."));
  return Dump{.process = {process.record.id(), process.record.context().executable()},
              .threads = process.threads.size(),
              .others = process.others,
              .folder = folder,
              .files = std::move(copies)};
}

}  // namespace perdure::coredump
