// perdure-lab-noise KIND MIB: a neighbour that makes the dearest system calls that it can, over and
// over. The kind `quiet` only times cheap ones, and prints the longest in ms when it is terminated.

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "lab/noise/kinds.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t page = 4096;

std::size_t size = 0;
const char* program = nullptr;
volatile std::sig_atomic_t is_terminated = 0;

void check(bool succeeded, const char* what) {
  if (succeeded) return;
  std::perror(what);
  std::_Exit(1);
}

char* map(std::size_t bytes, int protection, int flags, int file = -1) {
  void* start = ::mmap(nullptr, bytes, protection, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  check(start != MAP_FAILED, "mmap");
  return static_cast<char*>(start);
}

char* heap() {
  static char* const start = [] {
    char* pages = map(size, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    for (std::size_t at = 0; at < size; at += page) pages[at] = 1;
    return pages;
  }();
  return start;
}

int big_file() {
  const int file = ::open("/tmp", O_TMPFILE | O_RDWR, 0600);
  check(::write(file, heap(), size) > 0, "write");
  return file;
}

void in_child(void (*work)()) {
  const pid_t child = ::fork();
  check(child >= 0, "fork");
  if (child == 0) {
    work();
    std::_Exit(0);
  }
  ::waitpid(child, nullptr, 0);
}

void fork_and_exec() {
  heap();
  in_child([] { ::execl(program, program, nullptr); });
}

void write_and_read() {
  const int file = big_file();
  check(::pread(file, heap(), size, 0) > 0, "pread");
  ::close(file);
}

void map_files() {
  static const int file = big_file();
  for (const int flags : {MAP_PRIVATE, MAP_SHARED})
    ::munmap(map(size, PROT_READ, flags, file), size);
}

void map_many() {
  in_child([] {
    for (int i = 0; i < 30'000; ++i) map(page, i % 2 == 0 ? PROT_READ : PROT_NONE, MAP_PRIVATE);
    std::array<char, page> text{};
    check(::read(::open("/proc/self/maps", O_RDONLY), text.data(), text.size()) > 0, "read");
    in_child([] {});
  });
}

void list_many() {
  static const bool is_made = [] {
    for (int i = 0; i < 50'000; ++i) ::close(::creat(("/tmp/" + std::to_string(i)).c_str(), 0600));
    return true;
  }();
  DIR* folder = ::opendir("/tmp");
  check(is_made && folder != nullptr, "opendir");
  while (::readdir(folder) != nullptr) continue;
  ::closedir(folder);
}

void read_random() {
  static const int device = ::open("/dev/urandom", O_RDONLY);
  check(::read(device, heap(), size) > 0, "read");
  check(::madvise(heap(), size, MADV_DONTNEED) == 0, "madvise");
}

void start_threads() {
  std::vector<std::jthread> threads(500);
  for (std::jthread& thread : threads)
    thread = std::jthread([] { std::this_thread::sleep_for(1s); });
}

void write_journal() {
  static const int journal = ::open("/perdure/journal/noise", O_CREAT | O_WRONLY | O_APPEND, 0600);
  check(::write(journal, heap(), size / 16) > 0, "write");
  std::this_thread::sleep_for(2s);
}

/// Each `umask` needs the node, but no disk and no other machine.
void keep_quiet() {
  std::signal(SIGTERM, [](int) { is_terminated = 1; });
  Clock::duration longest{};
  while (is_terminated == 0) {
    const Clock::time_point start = Clock::now();
    ::umask(0);
    longest = std::max(longest, Clock::now() - start);
    std::this_thread::sleep_for(5ms);
  }
  std::printf("%.1f\n", std::chrono::duration<double, std::milli>(longest).count());
}

}  // namespace

int main(int argc, char** argv) {
  using perdure::lab::noise_kinds;
  constexpr std::array<void (*)(), noise_kinds.size()> works{
      fork_and_exec, write_and_read, map_files,     map_many,
      list_many,     read_random,    start_threads, write_journal};
  if (argc != 3) return 2;
  program = argv[0];
  size = std::stoul(argv[2]) << 20;
  const auto* kind = std::ranges::find(noise_kinds, argv[1]);
  if (kind == noise_kinds.end()) {
    keep_quiet();
    return 0;
  }
  for (;; std::this_thread::sleep_for(200ms)) works.at(kind - noise_kinds.begin())();
}
