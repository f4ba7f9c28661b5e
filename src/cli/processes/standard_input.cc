#include "cli/processes/standard_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "process/pins/pins.h"
#include "site/lifecycle/launch.h"

namespace perdure::cli {
namespace {

/// A node holds it in memory for as long as the process lasts.
constexpr std::uint64_t stored_bytes_max = 256 << 20;
constexpr std::size_t piece_bytes = 1 << 20;
/// Time for the writer of a short pipeline to finish, which spares a feeder.
constexpr int pipe_patience_ms = 100;

/// Its reading end, and its writing end.
Result<std::pair<Fd, Fd>> make_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  return std::pair(Fd(ends[0]), Fd(ends[1]));
}

/// These two give false if the input cannot be had whole.
Result<bool> copy_file(const struct stat& status, int copy) {
  const off_t start = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  if (start < 0 || std::cmp_greater(status.st_size - start, stored_bytes_max)) return false;
  for (std::uint64_t size = 0; size <= stored_bytes_max; size += piece_bytes) {
    // Whether it is an error that it cannot be read depends on whether the program tries.
    const Result<std::string> piece = read_at(STDIN_FILENO, start + size, piece_bytes);
    if (!piece) return false;
    TRY(write_all(copy, *piece));
    if (piece->size() < piece_bytes) return true;
  }
  return false;
}

Result<bool> copy_pipe(int patience_ms, int copy) {
  pollfd input{.fd = STDIN_FILENO};
  int size = 0;
  if (::poll(&input, 1, patience_ms) != 1 || (input.revents & POLLHUP) == 0 ||
      ::ioctl(STDIN_FILENO, FIONREAD, &size) != 0) {
    return false;
  }
  if (size == 0) return true;
  auto [reader, writer] = TRY(make_pipe());
  ::fcntl(writer.get(), F_SETPIPE_SZ, ::fcntl(STDIN_FILENO, F_GETPIPE_SZ));
  if (::tee(STDIN_FILENO, writer.get(), size, SPLICE_F_NONBLOCK) != size) return false;
  writer = Fd();
  TRY(write_all(copy, TRY(read_all(reader.get()))));
  return true;
}

}  // namespace

bool input_is_null() {
  struct stat input{};
  struct stat null{};
  return ::fstat(STDIN_FILENO, &input) == 0 && ::stat("/dev/null", &null) == 0 &&
         S_ISCHR(input.st_mode) && input.st_rdev == null.st_rdev;
}

Result<Fd> make_input_copy() {
  Fd copy(::memfd_create("input", MFD_CLOEXEC));
  if (!copy) return fail_errno("cannot keep standard input");
  return copy;
}

Result<std::string> id_of_input(const Fd& copy) {
  return std::string(TRY(process::identify(copy.get())).bytes());
}

Result<> add_input(Program& program, bool is_detached) {
  outside::Spec& spec = program.spec;
  const bool is_terminal = ::isatty(STDIN_FILENO) == 1;
  if (input_is_null() || (is_terminal && is_detached)) return {};
  spec.set_has_input(true);
  spec.set_input_is_typed(is_terminal);

  struct stat status{};
  Fd copy = TRY(make_input_copy());
  if (::fstat(STDIN_FILENO, &status) != 0) return fail_errno("cannot keep standard input");
  if (S_ISREG(status.st_mode)) spec.set_input_source(outside::Spec::REGULAR_FILE);
  if (S_ISFIFO(status.st_mode)) spec.set_input_source(outside::Spec::PIPE);
  const bool is_whole =
      (S_ISREG(status.st_mode) && TRY(copy_file(status, copy.get()))) ||
      (S_ISFIFO(status.st_mode) && TRY(copy_pipe(is_detached ? pipe_patience_ms : 0, copy.get())));
  if (!is_whole) return {};
  const off_t size = ::lseek(copy.get(), 0, SEEK_END);
  spec.set_has_input(size > 0);
  if (size == 0) return {};
  spec.mutable_stored_input()->set_file(TRY(id_of_input(copy)));
  spec.mutable_stored_input()->set_size(size);
  program.input = std::move(copy);
  return {};
}

void consume_input(std::uint64_t bytes) {
  if (bytes == 0 || ::lseek(STDIN_FILENO, static_cast<off_t>(bytes), SEEK_CUR) >= 0) return;
  std::string unwanted(bytes, '\0');
  std::ignore = ::read(STDIN_FILENO, unwanted.data(), unwanted.size());
}

Result<> feed_in_background(const site::Site& site, const std::string& name,
                            const std::string& origin, const std::string& place) {
  auto [reader, writer] = TRY(make_pipe());
  const bool is_file = ::lseek(STDIN_FILENO, 0, SEEK_CUR) >= 0;
  ::setenv(starter_variable, to_hex(origin).c_str(), 1);
  ::setenv(place_variable, place.c_str(), 1);
  TRY(site::spawn_detached({TRY(site::own_path()), "feed", "--site", site.file, "--", name}, writer,
                           is_file ? site::Input::inherited : site::Input::piped));
  writer = Fd();
  TRY(read_all(reader.get()));
  return {};
}

Result<> let_starter_go() {
  const Fd null = TRY(open_file("/dev/null", O_WRONLY));
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(null.get(), stream);
  return {};
}

}  // namespace perdure::cli
