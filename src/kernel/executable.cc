#include "kernel/executable.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <limits>

#include "base/file.h"
#include "guest/loader.h"
#include "kernel/file_content.h"
#include "kernel/script_line.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

/// Linux's limit.
constexpr std::uint64_t script_depth_max = 4;

Result<Executable> copy_to_host(FileId id, std::string_view content) {
  Fd copy(::memfd_create("perdure-exec", MFD_CLOEXEC));
  if (!copy) return fail_errno("cannot copy an executable");
  TRY(write_all(copy.get(), content));
  return Executable{{id, {copy.get(), content.size()}}, std::move(copy)};
}

/// `place` tells it from the other files of this system call.
Result<Executable> read_executable(const Syscall& call, files::File& file, std::uint64_t place) {
  const files::Mapping mapping = file.mapping();
  if (mapping.kind == files::Mapping::Kind::pinned) {
    return Executable{{mapping.file, call.outside().pinned(mapping.file)}};
  }
  const std::string content = TRY(read_content(call, file, files::Key("executable", place), 0,
                                               std::numeric_limits<std::uint64_t>::max()));
  Result<Executable> copy = copy_to_host(FileId{0, place}, content);
  if (!copy) call.system().lose(copy.error());
  return copy;
}

Result<std::vector<std::string>> read_script_line(const Syscall& call, const Executable& script) {
  const Result<std::string> start = read_at(script.file.content.fd, 0, script_line_bytes_max);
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
  files::FileRef file = path.text.empty() && path.folder != AT_FDCWD
                            ? TRY(call.caller().file(path.folder))
                            : TRY(call.vfs().open(call.caller(), path, flags));
  const std::uint32_t mode = TRY(file->stat(memo)).mode;
  if (!S_ISREG(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) return fail(EACCES);
  memo.hold(key, file);
  return file;
}

Result<Program> find_program(const Syscall& call, files::FileRef file, std::string path,
                             std::vector<std::string> arguments) {
  if (arguments.empty()) arguments.emplace_back();
  for (std::uint64_t depth = 0; depth <= script_depth_max; ++depth) {
    Executable executable = TRY(read_executable(call, *file, depth));
    const std::vector<std::string> words = TRY(read_script_line(call, executable));
    if (words.empty()) {
      Program program{std::move(executable), {}, file->name(), std::move(arguments)};
      if (const auto loader = TRY(guest::interpreter_of(program.main.file.content))) {
        const files::FileRef loader_file = TRY(open_interpreter(call, *loader));
        program.loader = TRY(read_executable(call, *loader_file, depth + 1));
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
