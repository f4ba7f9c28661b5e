#include "kernel/executable.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <climits>
#include <limits>

#include "base/file.h"
#include "files/tree/named_file.h"
#include "guest/loader.h"
#include "kernel/bytes.h"
#include "kernel/file_content.h"
#include "kernel/script_line.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Linux's limit.
constexpr std::uint64_t script_depth_max = 4;

/// Some of a file's bytes, by their offsets.
using Pieces = std::map<std::uint64_t, std::string>;

/// The rest of the copy is a hole.
Result<Fd> copy_to_host(const Pieces& pieces, std::uint64_t size) {
  Fd copy(::memfd_create("perdure-exec", MFD_CLOEXEC));
  if (!copy || ::ftruncate(copy.get(), static_cast<off_t>(size)) != 0) {
    return fail_errno("cannot copy an executable");
  }
  for (const auto& [offset, bytes] : pieces) TRY(write_at(copy.get(), offset, bytes));
  return copy;
}

/// What the loader reads of an ELF file besides its start. Tools such as patchelf move it to the
/// end.
Result<> add_headers(const Syscall& call, files::File& file, std::uint64_t place,
                     std::uint64_t file_size, Pieces& pieces) {
  const auto add = [&](std::uint64_t offset, std::uint64_t size) -> Result<std::string> {
    if (offset >= file_size) return "";
    const files::Key key("header", place, offset, size);
    std::string bytes = TRY(read_excerpt(call, file, key, offset, size)).start;
    pieces.emplace(offset, bytes);
    return bytes;
  };
  if (!pieces.at(0).starts_with(ELFMAG)) return {};
  const auto header = *leading<Elf64_Ehdr>(pieces.at(0));
  const std::string table = TRY(add(header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr)));
  for (std::string_view rest = table; const auto part = leading<Elf64_Phdr>(rest);
       rest.remove_prefix(sizeof(Elf64_Phdr))) {
    if (part->p_type != PT_INTERP) continue;
    TRY(add(part->p_offset, PATH_MAX));
    break;
  }
  return {};
}

/// `place` tells it from the other files of this system call.
Result<Executable> read_executable(const Syscall& call, const files::FileRef& file,
                                   std::uint64_t place) {
  const files::Mapping mapping = file->mapping();
  if (mapping.kind == files::Mapping::Kind::pinned) {
    return Executable{file, {mapping.file, call.outside().host.pinned(mapping.file)}};
  }
  Excerpt excerpt = TRY(read_excerpt(call, *file, files::Key("executable", place), 0,
                                     std::numeric_limits<std::uint64_t>::max()));
  const std::uint64_t copied_bytes = excerpt.start.size();
  Pieces pieces;
  pieces[0] = std::move(excerpt.start);
  if (copied_bytes < excerpt.size) TRY(add_headers(call, *file, place, excerpt.size, pieces));
  Result<Fd> copy = copy_to_host(pieces, excerpt.size);
  if (!copy) {
    call.system().lose(copy.error());
    return std::unexpected(copy.error());
  }
  const guest::MappableFile mappable{FileId{0, place}, {copy->get(), excerpt.size}};
  return Executable{file, mappable, std::move(*copy), copied_bytes};
}

Result<std::vector<std::string>> read_script_line(const Syscall& call, const Executable& script) {
  const Result<std::string> start = script.file.content.read(0, script_line_bytes_max);
  if (!start) call.system().lose(start.error());
  return parse_script_line(TRY(start));
}

Result<files::FileRef> open_interpreter(const Syscall& call, const std::string& path) {
  Result<files::FileRef> file = open_executable(call, {path});
  if (file || files::must_run_again(file.error())) return file;
  const int code = file.error().code;
  if (path.ends_with('\r')) {
    return fail(code, "its #! line ends with a carriage return: save it with Unix line endings");
  }
  return fail(code, "its interpreter {}: {}", path, std::generic_category().message(code));
}

}  // namespace

Result<files::FileRef> open_executable(const Syscall& call, files::PathAt path) {
  files::Memo& memo = call.thread().memo;
  const files::Key key("checked executable", path.text);
  if (files::FileRef checked = memo.held(key)) return checked;

  const int flags = O_RDONLY | (path.follow ? 0 : O_NOFOLLOW);
  const bool is_old = call.has(quirk::simple_exec);
  const bool is_descriptor = path.text.empty() && path.folder != AT_FDCWD;
  files::FileRef file = is_descriptor ? TRY(call.caller().file(path.folder))
                                      : TRY(call.vfs().open(call.caller(), path, flags));
  const files::Status status = TRY(file->stat(memo));
  const std::uint32_t may_run = is_old || status.uid ? S_IXUSR | S_IXGRP | S_IXOTH : S_IXUSR;
  if (!S_ISREG(status.mode) || (status.mode & may_run) == 0) return fail(EACCES);
  if (!is_old) {
    // The descriptor may have been opened with O_PATH, and may be closed while the program runs.
    const std::string link = fmt::format("/proc/self/fd/{}", path.folder);
    if (is_descriptor) file = TRY(call.vfs().open(call.caller(), {link}, O_RDONLY));
    if (dynamic_cast<files::NamedFile&>(*file).is_being_written()) return fail(ETXTBSY);
  }
  memo.hold(key, file);
  return file;
}

Result<Program> find_program(const Syscall& call, files::FileRef file, std::string path,
                             std::vector<std::string> arguments) {
  if (arguments.empty()) arguments.emplace_back();
  for (std::uint64_t depth = 0; depth <= script_depth_max; ++depth) {
    Executable executable = TRY(read_executable(call, file, depth));
    const std::vector<std::string> words = TRY(read_script_line(call, executable));
    if (words.empty()) {
      Program program{std::move(executable), {}, file->name(), std::move(arguments)};
      if (const auto loader = TRY(guest::interpreter_of(program.main.file.content))) {
        const files::FileRef loader_file = TRY(open_interpreter(call, *loader));
        program.loader = TRY(read_executable(call, loader_file, depth + 1));
      }
      return program;
    }
    arguments.front() = std::exchange(path, words.front());
    arguments.insert(arguments.begin(), words.begin(), words.end());
    file = TRY(open_interpreter(call, path));
  }
  return fail(ELOOP, "its #! lines lead through more than {} scripts", script_depth_max);
}

}  // namespace perdure::kernel
