#include "lab/rig/kept_job.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>

namespace perdure::lab {

Result<std::shared_ptr<KeptJob>> KeptJob::prepare(const Path& keeper, Command command,
                                                  const Path& log) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("cannot make a socket for a keeper");
  }
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  const Fd input = TRY(open_file("/dev/null", O_RDONLY));
  const Fd output = TRY(open_file(log, O_WRONLY | O_CREAT | O_APPEND, 0644));
  command.words.insert(command.words.begin(), keeper);
  const pid_t pid =
      TRY(spawn(command, std::array{input.get(), output.get(), output.get(), theirs.get()}));
  return std::make_shared<KeptJob>(pid, std::move(ours), log);
}

void KeptJob::start() { ::send(socket_.get(), "!", 1, MSG_NOSIGNAL); }

Result<> KeptJob::wait(Duration limit) {
  if (!wait_readable(socket_.get(), limit)) {
    return fail(ETIMEDOUT, "a command took too long; see {}", log_.string());
  }
  unsigned char code = 0;
  if (::recv(socket_.get(), &code, 1, MSG_PEEK) != 1) {
    return fail(ECANCELED, "a command lost its machine; see {}", log_.string());
  }
  if (code != 0) return fail(EIO, "a command exited with {}; see {}", code, log_.string());
  return {};
}

void KeptJob::start_killing() { ::shutdown(socket_.get(), SHUT_RDWR); }

void KeptJob::finish_killing() {
  start_killing();
  if (keeper_ != 0) reap(std::exchange(keeper_, 0));
}

}  // namespace perdure::lab
