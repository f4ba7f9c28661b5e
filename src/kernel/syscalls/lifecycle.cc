// Replacing a program, and ending one.

#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>

#include "guest/loader.h"
#include "kernel/exec/exec.h"
#include "kernel/exec/executable.h"
#include "kernel/exit.h"
#include "kernel/memory/file_content.h"
#include "kernel/syscalls/families.h"

namespace perdure::kernel {
namespace {

/// Linux's limit for one argument or variable.
constexpr std::size_t word_bytes_max = 128 << 10;

Result<std::vector<std::string>> read_words(const Syscall& call, Address list) {
  std::vector<std::string> words;
  std::size_t bytes = 0;
  for (Address next = list; list != 0; next += sizeof(Address)) {
    const Address word = TRY(call.read<Address>(next));
    if (word == 0) break;
    Result<std::string> text = call.read_string(word, word_bytes_max);
    if (!text && text.error().code == ENAMETOOLONG) return fail(E2BIG);
    bytes += words.emplace_back(TRY(std::move(text))).size() + 1 + sizeof(Address);
    if (bytes > guest::argument_bytes_max) return fail(E2BIG);
  }
  return words;
}

Reply sys_execveat(Syscall& call, int folder, Address path_at, Address arguments,
                   Address environment, int flags) {
  // The arguments went with the old program.
  if (is_loading(call)) return finish_executing(call);
  if ((flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) != 0) return fail(EINVAL);
  std::string path = TRY(call.read_string(path_at, PATH_MAX));
  if (path.empty() && (flags & AT_EMPTY_PATH) == 0) return fail(ENOENT);
  const files::FileRef file =
      TRY(open_executable(call, {path, folder, (flags & AT_SYMLINK_NOFOLLOW) == 0}));
  if (folder != AT_FDCWD && !path.starts_with('/')) {
    path = fmt::format("/dev/fd/{}{}{}", folder, path.empty() ? "" : "/", path);
  }
  Command command{std::move(path)};
  command.arguments = TRY(read_words(call, arguments));
  command.environment = TRY(read_words(call, environment));
  return execute(call, file, std::move(command));
}

Reply sys_execve(Syscall& call, Address path, Address arguments, Address environment) {
  return sys_execveat(call, AT_FDCWD, path, arguments, environment, 0);
}

Reply sys_exit_group(Syscall& call, std::uint8_t status) {
  TRY(prepare_to_exit(call.system(), call.thread(), W_EXITCODE(status, 0)));
  end_process(call.system(), call.process(), W_EXITCODE(status, 0));
  return 0;
}

Reply sys_exit(Syscall& call, std::uint8_t status) {
  if (call.system().threads_of(call.process()).size() == 1) return sys_exit_group(call, status);
  end_thread(call.system(), call.thread());
  return 0;
}

}  // namespace

void add_lifecycle_calls(Table& table) {
  table.add(SYS_execve, "execve", sys_execve);
  table.add(SYS_execveat, "execveat", sys_execveat);
  table.add(SYS_exit, "exit", sys_exit);
  table.add(SYS_exit_group, "exit_group", sys_exit_group);
}

}  // namespace perdure::kernel
