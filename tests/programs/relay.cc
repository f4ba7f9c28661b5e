// relay RELEASE MODE: one release of a program that is meant to be upgraded.
//
// It pays for the numbers 0, 1, 2 and so on until the account "stop" is opened, and notes each
// with its release in the journal "paid" and on standard output. A new release learns from that
// journal where to go on. Only the first does not, so starting it afresh would pay twice.

#include <cstdio>
#include <fstream>
#include <iostream>
#include <perdure/perdure.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

int numbers_paid() {
  std::ifstream journal("/perdure/journal/paid");
  int count = 0;
  for (std::string line; std::getline(journal, line);) ++count;
  return count;
}

void pay(const std::string& release, std::string_view mode) {
  const auto ledger = perdure::Ledger::open("ledger-0").value();
  if (mode == "fail-at-once") std::exit(3);
  // This is refused while the release before still holds it.
  const auto lease = perdure::Lease::acquire(ledger.handle(), std::getenv("PERDURE_INDEX"), 1h);
  if (!lease) std::exit(4);
  for (int number = release == "v1" ? 0 : numbers_paid(); !ledger.balance("stop"); ++number) {
    const std::string note = std::to_string(number) + " " + release + "\n";
    auto transfer = ledger.start_transfer("customer", "carrier", 1, note);
    auto append = perdure::journal("paid").start_append(note);
    std::cout << note << std::flush;
    if (mode == "fail-after-paying") std::exit(5);
    // Both are still in flight.
    if (mode != "no-point") perdure::upgrade_point();
    transfer.wait().value();
    append.wait().value();
    std::this_thread::sleep_for(10ms);
  }
}

void take_jobs(const std::string& release, std::string_view mode) {
  const auto jobs = perdure::Queue::open("queue-0", "jobs").value();
  if (mode == "take") {
    for (;;) {
      perdure::upgrade_point();
      const auto job = jobs.take().value();
      std::cout << job.body() << " " << release << "\n";
      job.ack().value();
    }
  }
  for (;;) {
    auto message = jobs.start_dequeue();
    perdure::upgrade_point();
    std::cout << message.wait().value().body() << " " << release << "\n";
  }
}

[[noreturn]] void idle() {
  for (;; std::this_thread::sleep_for(10ms)) perdure::upgrade_point();
}

[[noreturn]] void idle_with_full_buffers() {
  std::ios::sync_with_stdio(false);
  std::cout << "cout\n";
  std::fputs("stdio\n", std::fopen("/perdure/journal/notes", "a"));
  // A thread that waits in fgets holds its stream's lock like this.
  std::thread([] { ::flockfile(stdin); }).join();
  idle();
}

}  // namespace

int main(int /*count*/, char** words) {
  const std::string release = words[1];
  const std::string_view mode = words[2];
  std::cerr << release << " starts\n";
  if (mode == "take" || mode == "dequeue") take_jobs(release, mode);
  if (mode == "buffer") idle_with_full_buffers();
  if (mode == "read-input" && std::cin.get() != EOF) idle();
  if (mode == "save-when-wanted") {
    while (!perdure::upgrade_wanted()) std::this_thread::sleep_for(10ms);
    perdure::journal("state").append("saved by " + release).value();
    idle();
  }
  if (mode == "time-points") {
    const int count = 200'000;
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < count; ++i) perdure::upgrade_point();
    std::cout << (std::chrono::steady_clock::now() - start) / count / 1ns << " ns\n";
    return 0;
  }
  if (mode == "thread")
    std::thread([] {
      for (;;) std::this_thread::sleep_for(1ms);
    }).detach();
  pay(release, mode);
}
