#include "kernel/exec/executable.h"

#include <elf.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <limits>

#include "base/file.h"
#include "files/mounts/mounted_file.h"
#include "files/tree/named_file.h"
#include "guest/code/code_survey.h"
#include "guest/loader.h"
#include "kernel/bytes.h"
#include "kernel/exec/script_line.h"
#include "kernel/memory/file_content.h"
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

/// What is read of an executable before there is memory for it.
struct Outline {
  Pieces pieces;
  std::uint64_t file_size = 0;
};

/// Within a system call, it reads only once for each `place`.
Result<Outline> read_outline(const Syscall& call, files::File& file, std::uint64_t place) {
  Excerpt excerpt = TRY(read_excerpt(call, file, files::Key("executable", place), 0,
                                     std::numeric_limits<std::uint64_t>::max()));
  Pieces pieces;
  pieces[0] = std::move(excerpt.start);
  if (pieces[0].size() < excerpt.size) TRY(add_headers(call, file, place, excerpt.size, pieces));
  return Outline{std::move(pieces), excerpt.size};
}

Result<bool> matches_outline(const Syscall& call, files::File& file, files::Key key,
                             std::uint64_t place) {
  const Outline outline = TRY(read_outline(call, file, place));
  for (const auto& [offset, bytes] : outline.pieces) {
    const CopyReader read_piece = [&](std::uint64_t start, std::size_t size) {
      return bytes.substr(start, size);
    };
    const files::Key piece("compared piece", key.value(), offset);
    if (!TRY(matches_file(call, file, piece, offset, bytes.size(), read_piece))) return false;
  }
  return true;
}

/// Under this a Memo holds an executable that is yet to be checked, and notes its parts.
files::Key unchecked_key(std::uint64_t place) { return files::Key("unchecked executable", place); }

/// The old program's arguments are gone, so it cannot be loaded anew. But it is compared again,
/// since renaming another file over this one changes its times too.
Result<> check_copy(const Syscall& call, files::File& file, std::uint64_t place) {
  files::Memo& memo = call.thread().memo;
  std::vector<guest::FilePart> parts;
  for (std::string_view rest = *memo.note(unchecked_key(place));
       const auto part = leading<guest::FilePart>(rest);
       rest.remove_prefix(sizeof(guest::FilePart))) {
    parts.push_back(*part);
  }
  const files::Key failed("failed checks", place);
  for (std::uint64_t tries = memo.first(failed, 0); tries < copy_tries_max;) {
    const files::Key key("check", place, tries);
    const files::Key same_outline("same outline", place, tries);
    if (memo.note(key) == nullptr) memo.set_note(key, to_bytes(TRY(stamp_of(call, file))));
    if (memo.note(same_outline) == nullptr) {
      if (!TRY(matches_outline(call, file, key, place))) break;
      memo.set_note(same_outline, {});
    }
    if (TRY(is_one_version(call, file, key, parts, *leading<FileStamp>(*memo.note(key)))))
      return {};
    memo.set_note(failed, std::to_string(++tries));
  }
  return fail(ETXTBSY, "{} changed while it was loaded", file.name());
}

/// `place` tells it from the other files of this system call.
Result<Executable> read_executable(const Syscall& call, const files::FileRef& file,
                                   std::uint64_t place) {
  const files::Mapping mapping = file->mapping();
  if (mapping.kind == files::Mapping::Kind::pinned) {
    return Executable{file, {mapping.file, call.outside().host.pinned(mapping.file)}};
  }
  const Outline outline = TRY(read_outline(call, *file, place));
  Result<Fd> copy = copy_to_host(outline.pieces, outline.file_size);
  if (!copy) {
    call.system().lose(copy.error());
    return std::unexpected(copy.error());
  }
  const guest::MappableFile mappable{guest::made_up_id(place), {copy->get(), outline.file_size}};
  return Executable{file, mappable, std::move(*copy), outline.pieces.at(0).size(), place};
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

void check_later(const Syscall& call, const Executable& executable,
                 std::vector<guest::FilePart> parts) {
  const bool is_mounted = dynamic_cast<files::MountedFile*>(executable.source.get()) != nullptr;
  if (!is_mounted || !checks_copies(call)) return;
  std::string note;
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    // A page that two segments share holds the later one's bytes.
    if (const auto next = part + 1; next != parts.end() && next->address >= part->address)
      part->size = std::min<std::uint64_t>(part->size, next->address - part->address);
    note += to_bytes(*part);
  }
  const files::Key key = unchecked_key(executable.place);
  call.thread().memo.hold(key, executable.source);
  call.thread().memo.set_note(key, std::move(note));
}

Result<> finish_checking(const Syscall& call) {
  files::Memo& memo = call.thread().memo;
  for (std::uint64_t place = 0; place <= script_depth_max + 1; ++place) {
    const files::FileRef file = memo.held(unchecked_key(place));
    if (!file) continue;
    TRY(check_copy(call, *file, place));
    memo.drop(unchecked_key(place));
  }
  return {};
}

}  // namespace perdure::kernel
