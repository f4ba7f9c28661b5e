// fleet_worker: one process of a fleet. For each job it pays a cent, with the job and $RELEASE as
// the memo. It has no key for that, so a job that it is given twice is paid twice.
//
// $MANNER makes it another kind of release:
//   fails-on-a-job   exits with 3 when it has taken one
//   fails-at-once    exits with 4
//   exits-at-once    exits with 0
//   plans            waits for the account "go" before it pays
//   pays-later       acknowledges without waiting for its payment
//   journals         also writes each job to its journal
//   holds            pays, and then waits for the account "go" before it acknowledges
//   idles            takes no job
//   no-point         has no upgrade point

#include <iostream>
#include <list>
#include <perdure/perdure.hpp>
#include <thread>

int main() {
  using namespace std::chrono_literals;
  const std::string release = std::getenv("RELEASE");
  const std::string_view manner = std::getenv("MANNER") != nullptr ? std::getenv("MANNER") : "";
  std::cout << release << " starts as " << std::getenv("PERDURE_INDEX") << "\n" << std::flush;
  if (manner == "fails-at-once") return 4;
  if (manner == "exits-at-once") return 0;
  for (; manner == "idles"; std::this_thread::sleep_for(10ms)) perdure::upgrade_point();
  const auto jobs = perdure::Queue::open("queue-0", "jobs").value();
  const auto ledger = perdure::Ledger::open("ledger-0").value();
  std::list<perdure::Call<perdure::Ledger::Transfer>> started;
  for (;;) {
    if (manner != "no-point") perdure::upgrade_point();
    const auto job = jobs.take().value();
    if (manner == "fails-on-a-job") return 3;
    if (manner == "plans") std::cout << release << " plans\n" << std::flush;
    while (manner == "plans" && !ledger.balance("go")) std::this_thread::sleep_for(10ms);
    const std::string memo = std::string(job.body()) + " " + release;
    if (manner == "pays-later") {
      started.push_back(ledger.start_transfer("customer", "carrier", 1, memo));
    } else {
      ledger.transfer("customer", "carrier", 1, memo).value();
    }
    if (manner == "journals") perdure::journal("jobs").append(std::string(4096, 'j')).value();
    do {
      std::this_thread::sleep_for(10ms);
    } while (manner == "holds" && !ledger.balance("go"));
    job.ack().value();
  }
}
