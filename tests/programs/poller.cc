// At SIGUSR1, 200 threads each poll the queue "jobs" six times. It prints how many of those calls
// timed out, and then the first job that the first thread's queue gives.
#include <atomic>
#include <csignal>
#include <iostream>
#include <thread>
#include <vector>

#include "perdure/perdure.hpp"

int main() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::vector<perdure::Queue> queues;
  while (queues.size() < 200) queues.push_back(perdure::Queue::open("queue-0", "jobs").value());
  std::cout << "ready\n" << std::flush;
  sigwaitinfo(&signals, nullptr);
  std::atomic<int> timeouts = 0;
  std::vector<std::jthread> threads;
  threads.reserve(queues.size());
  for (const perdure::Queue& queue : queues) {
    threads.emplace_back([&] {
      for (int round = 0; round < 6; ++round)
        timeouts += queue.take(std::chrono::milliseconds(50)).error().code == ETIMEDOUT ? 1 : 0;
    });
  }
  threads.clear();
  std::cout << timeouts << '\n' << std::flush;
  std::cout << queues.front().take(std::chrono::hours(1)).value().body() << '\n';
}
