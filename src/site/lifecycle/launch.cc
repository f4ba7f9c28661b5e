#include "site/lifecycle/launch.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/anchor.h"
#include "base/hash.h"
#include "base/random.h"
#include "site/diagnosis/raw_log.h"
#include "site/identity/part_folder.h"

namespace perdure::site {
namespace {

constexpr std::uintmax_t log_bytes_max = 16 << 20;
constexpr std::int64_t last_words_bytes_max = 1000;

std::vector<std::string> command_for(const Path& program, const Site& site, const Part& part) {
  std::vector<std::string> words{program};
  if (is_server(part.kind)) words.emplace_back("serve");
  words.insert(words.end(),
               {std::string(name_of(part.kind)), "--name", part.name, "--site", site.file});
  return words;
}

/// Unless it is `Input::empty`, the child reads `source`. It inherits `folder` and `socket`, unless
/// they are -1.
Result<pid_t> spawn(const Path& program, std::vector<std::string> words, Input input, int source,
                    const Fd& output, int folder = -1, int socket = -1) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  if (input == Input::empty) {
    ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  } else if (source != STDIN_FILENO) {
    ::posix_spawn_file_actions_adddup2(&actions, source, STDIN_FILENO);
  }
  if (folder >= 0) ::posix_spawn_file_actions_adddup2(&actions, folder, inherited_folder_fd);
  if (socket >= 0) ::posix_spawn_file_actions_adddup2(&actions, socket, inherited_socket_fd);
  if (folder < 0) ::posix_spawn_file_actions_addclose(&actions, inherited_folder_fd);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, inherited_socket_fd + (socket >= 0 ? 1 : 0));
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  sigset_t signals;
  ::posix_spawnattr_init(&attributes);
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  // If it outlived the writer's Ctrl-C or hang-up, it would take that for the end of the input.
  const int detaching = input == Input::piped ? 0 : POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF;
  ::posix_spawnattr_setflags(&attributes, static_cast<short>(POSIX_SPAWN_SETSIGMASK | detaching));

  const std::vector<char*> arguments = as_arguments(words);
  pid_t pid = 0;
  const int error =
      ::posix_spawn(&pid, program.c_str(), &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return fail(error, "cannot run {}: {}", words[0], std::strerror(error));
  return pid;
}

/// An announcement is a lock on the part's log. It belongs to the open file, so it passes to a
/// child as its standard output, and outlives a launcher that is killed. Each has a byte of its
/// own.
void announce_on(const Fd& log) {
  struct flock lock{
      .l_type = F_WRLCK, .l_start = static_cast<off_t>(hash64(random_bytes(8)) >> 2), .l_len = 1};
  ::fcntl(log.get(), F_OFD_SETLK, &lock);
}

}  // namespace

Fd announce_start(const Part& part) {
  Fd log = open_log(log_file(part)).value_or(Fd());
  announce_on(log);
  return log;
}

void end_announcement() {
  struct flock lock{.l_type = F_UNLCK};
  ::fcntl(STDOUT_FILENO, F_OFD_SETLK, &lock);
}

bool is_announced(const Part& part) {
  const Result<Fd> log = open_file(log_file(part), O_RDONLY | O_NONBLOCK);
  struct flock lock{.l_type = F_RDLCK};
  return log && ::fcntl(log->get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Result<Path> own_path() {
  constexpr std::string_view mark = " (deleted)";
  std::error_code error;
  std::string path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return fail(error.value(), "cannot read /proc/self/exe; mount /proc");
  if (path.ends_with(mark) && !std::filesystem::exists(path, error)) {
    path.resize(path.size() - mark.size());
  }
  return path;
}

Result<pid_t> spawn_detached(std::vector<std::string> words, const Fd& output, Input input) {
  const Path program = words.at(0);
  return spawn(program, std::move(words), input, STDIN_FILENO, output);
}

Result<pid_t> spawn_self(std::vector<std::string> arguments, const Fd& input, const Fd& output,
                         int folder, int socket) {
  arguments.insert(arguments.begin(), TRY(own_path()));
  return spawn("/proc/self/exe", std::move(arguments), Input::inherited, input.get(), output,
               folder, socket);
}

Result<Fd> open_log(const Path& log) {
  std::error_code error;
  if (std::filesystem::file_size(log, error) > log_bytes_max && !error) {
    std::filesystem::rename(anchored(log).path(), anchored(log.string() + ".old").path(), error);
  }
  return open_file(log, O_WRONLY | O_CREAT | O_APPEND);
}

std::vector<char*> as_arguments(std::vector<std::string>& words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  return arguments;
}

Result<Launched> Launched::start(const Site& site, const Part& part) {
  const Path program = TRY(own_path());
  TRY(make_folders(part.dir()));
  const Fd log = TRY(open_log(log_file(part)));
  // Whoever runs a part in the foreground, as systemd does, has seen how it ended.
  if (const std::string why = explain_last_ending(part); !why.empty() && !holder_of(part)) {
    std::ignore = write_all(log.get(), fmt::format("{} warning: the last run of {} {}\n",
                                                   LogTime().text(), part.name, why));
  }
  announce_on(log);
  const off_t log_start = ::lseek(log.get(), 0, SEEK_END);
  const pid_t pid = TRY(spawn_detached(command_for(program, site, part), log));
  return Launched(pid, log_file(part), log_start);
}

std::optional<std::string> Launched::ending() const {
  int status = status_.value_or(0);
  if (!status_ && ::waitpid(pid_, &status, WNOHANG) == 0) return std::nullopt;
  status_ = status;
  const std::string how = WIFSIGNALED(status)
                              ? fmt::format("was ended by signal {}", WTERMSIG(status))
                              : fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("{}. From {}:\n{}", how, log_.string(), last_words());
}

std::string Launched::last_words() const {
  const auto log = open_file(log_, O_RDONLY);
  if (!log) return log.error().message;
  const std::int64_t tail = ::lseek(log->get(), 0, SEEK_END) - last_words_bytes_max;
  const std::int64_t start = std::max<std::int64_t>(log_start_, tail);
  std::string text = read_at(log->get(), start, last_words_bytes_max).value_or("");
  text.erase(text.find_last_not_of('\n') + 1);
  return text.empty() ? "(nothing)" : text;
}

}  // namespace perdure::site
