#include "process/upgrade/logged_control.h"

#include "io/loop_lock.h"

namespace perdure::process {

bool LoggedControl::pass_upgrade_point(std::optional<outside::Takers> takers, bool has_backlog) {
  const io::OnLoop lock;
  if (takers) {
    has_only_thread_ = takers == outside::Takers::only_thread;
    takers_have_ended_ = !has_only_thread_ && takers != outside::Takers::this_thread;
    upgrade_point_.on_arrival(expects_upgrade_);
  } else {
    upgrade_point_.on_skip();
  }
  // An ended thread may have handed its job to another, so only a wait for more work counts.
  if (takers == outside::Takers::ended_threads) upgrade_point_.on_proceed();
  const auto must_wait = [&] {
    return takers && history_.is_at(Upgrade::ASKED) &&
           upgrade_point_.is_reached(calls_.table(), false);
  };
  if (!tape_.is_logged()) return must_wait();
  // The program cannot tell whether all of it was held here, so nothing need be logged.
  if (!has_backlog) return false;
  const Entry* entry = tape_.observe(Entry::kUpgradeWanted, 0,
                                     [&](Entry& fresh) { fresh.set_upgrade_wanted(must_wait()); });
  return entry != nullptr && entry->upgrade_wanted();
}

bool LoggedControl::read_upgrade_wanted() {
  const io::OnLoop lock;
  expects_upgrade_ = read_upgrade_asked();
  return expects_upgrade_;
}

bool LoggedControl::read_upgrade_asked() {
  const io::OnLoop lock;
  const Entry* entry = tape_.observe(Entry::kUpgradeWanted, 0, [&](Entry& fresh) {
    fresh.set_upgrade_wanted(history_.is_at(Upgrade::ASKED));
  });
  return entry != nullptr && entry->upgrade_wanted();
}

bool LoggedControl::read_is_on_trial() {
  const io::OnLoop lock;
  if (!history_.is_successor()) return false;
  const Entry* entry = tape_.observe(Entry::kObserved, 0, [&](Entry& fresh) {
    fresh.set_observed(upgrade_point_.is_on_trial() ? "y" : "");
  });
  return entry != nullptr && !entry->observed().empty();
}

void LoggedControl::report(std::string event) {
  const io::OnLoop lock;
  on_report_(std::move(event));
}

}  // namespace perdure::process
