// Holds a lease. At SIGUSR1 it renews that twice, and prints each errno and what `held` then says.
#include <csignal>
#include <iostream>

#include "perdure/perdure.hpp"

int main() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const auto ledger = perdure::Handle::attach("ledger-0").value();
  auto lease = perdure::Lease::acquire(ledger, "dock", std::chrono::hours(1)).value();
  std::cout << lease.held() << '\n' << std::flush;
  sigwaitinfo(&signals, nullptr);
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto outcome = lease.renew();
    std::cout << (outcome ? 0 : outcome.error().code) << ' ' << lease.held() << '\n';
  }
}
