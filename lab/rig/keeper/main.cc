// perdure-lab-keeper COMMAND...
//
// Runs one command for the lab, and adopts whatever that leaves running, so that everything on a
// machine descends from its keepers. Descriptor 3 is a socket to the lab. A byte from the lab
// starts the command, and a byte to the lab is its exit code. When the lab closes the socket, or
// dies, the keeper kills all that it keeps.

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <thread>

#include "lab/rig/command.h"
#include "lab/rig/kept_job.h"
#include "lab/rig/processes.h"

namespace perdure::lab {
namespace {

bool hear_from_lab() {
  char byte = 0;
  return TEMP_FAILURE_RETRY(::read(keeper_socket, &byte, 1)) == 1;
}

void tell_lab(int exit_code) {
  const auto byte = static_cast<unsigned char>(exit_code);
  ::send(keeper_socket, &byte, 1, MSG_NOSIGNAL);
}

void reap_until_none_is_left(pid_t command) {
  int status = 0;
  for (pid_t ended = 0; (ended = TEMP_FAILURE_RETRY(::waitpid(-1, &status, __WALL))) > 0;) {
    if (ended == command) tell_lab(exit_code_of(status));
  }
}

[[noreturn]] void kill_all_once_released() {
  while (hear_from_lab()) {
  }
  const pid_t self = ::getpid();
  // Again and again, because a victim may have forked since it was listed.
  for (;; std::this_thread::sleep_for(200ms)) {
    for (const pid_t pid : ProcessTree().descendants({&self, 1})) ::kill(pid, SIGKILL);
  }
}

int keep(const Command& command) {
  ::setsid();  // Ctrl-C is for the lab, and must not end a keeper before it has cleaned up.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (!hear_from_lab()) return 0;
  const auto child = spawn(command, std::array{0, 1, 2});
  if (!child) {
    fmt::print(stderr, "{}\n", child.error().message);
    tell_lab(127);
    return 0;
  }
  std::thread(kill_all_once_released).detach();
  reap_until_none_is_left(*child);
  return 0;
}

}  // namespace
}  // namespace perdure::lab

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "perdure-lab starts this program itself; see perdure-lab --help\n");
    return 2;
  }
  ::_exit(perdure::lab::keep({.words = {argv + 1, argv + argc}}));
}
