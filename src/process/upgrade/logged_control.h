#pragma once

#include <functional>
#include <string>

#include "outside/control.h"
#include "process/calls/logged_calls.h"
#include "process/upgrade/upgrade_point.h"

namespace perdure::process {

/// Tells a program of its upgrade, by way of the tape, and tells the operator what it reports.
class LoggedControl final : public outside::Control {
 public:
  LoggedControl(const History& history, Tape& tape, const LoggedCalls& calls,
                UpgradePoint& upgrade_point, std::function<void(std::string)> on_report)
      : history_(history),
        tape_(tape),
        calls_(calls),
        upgrade_point_(upgrade_point),
        on_report_(std::move(on_report)) {}

  void save(Checkpoint& checkpoint) const {
    checkpoint.set_takers_have_ended(takers_have_ended_ || has_unknown_takers_);
    checkpoint.set_expects_upgrade(expects_upgrade_);
  }
  /// The servers have been asked what a process of release 0.1.0 holds at its upgrade point.
  void on_holdings_checked(const Takes& takes) {
    has_unknown_takers_ = takes.is_uncounted() && !has_only_thread_;
  }

  bool pass_upgrade_point(std::optional<outside::Takers> takers, bool has_backlog) override;
  bool read_upgrade_wanted() override;
  bool read_upgrade_asked() override;
  bool read_is_on_trial() override;
  void report(std::string event) override;

 private:
  const History& history_;
  Tape& tape_;
  const LoggedCalls& calls_;
  UpgradePoint& upgrade_point_;
  std::function<void(std::string)> on_report_;

  /// These two are as in the Checkpoint.
  bool takers_have_ended_ = history_.checkpoint().takers_have_ended();
  bool expects_upgrade_ = history_.checkpoint().expects_upgrade();
  /// As of its latest upgrade point in this life.
  bool has_only_thread_ = false;
  /// By that check it may hold a message for which the thread at the point cannot vouch.
  bool has_unknown_takers_ = false;
};

}  // namespace perdure::process
