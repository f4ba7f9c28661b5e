// heartbeat MIB WORKERS: the workers change a heap of that size and make no system call. Fifty
// times a second, the first thread appends to a journal and syncs it. It then prints how far the
// workers have got, a hash of all such counts so far, and the microseconds that the append took.
// The other programs in this folder do the same.

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

namespace {

std::atomic<std::uint64_t> rounds;

[[noreturn]] void work(std::size_t words) {
  std::vector<std::atomic<std::uint64_t>> heap(words);
  for (std::uint64_t x = 88172645463325252;; ++rounds) {
    for (int i = 0; i < 2000; ++i) {
      x ^= x << 13;
      x ^= x >> 7;
      x ^= x << 17;
    }
    heap[x % words] = x;
  }
}

}  // namespace

int main(int, char** arguments) {
  using namespace std::chrono_literals;
  const std::size_t workers = std::stoul(arguments[2]);
  for (std::size_t i = 0; i < workers; ++i)
    std::thread(work, (std::stoul(arguments[1]) << 17) / workers).detach();
  const int journal = open("/perdure/journal/beats", O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (std::uint64_t hash = 0;;) {
    std::this_thread::sleep_for(20ms);
    const auto start = std::chrono::steady_clock::now();
    if (write(journal, "beat\n", 5) != 5 || fsync(journal) != 0) return 1;
    const auto took = std::chrono::steady_clock::now() - start;
    const std::uint64_t count = rounds;
    hash = (hash * 31 + count) % 1'000'000'007;
    std::cout << count << ' ' << hash << ' ' << took / 1us << '\n' << std::flush;
  }
}
