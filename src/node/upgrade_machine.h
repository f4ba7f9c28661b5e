#pragma once

#include <cstdint>

/// The rules by which a name passes from one program to the next. They do no I/O: Upgrades gives
/// them their inputs, and takes their steps.
namespace perdure::node {

/// Of the process that has the name. But for `held`, it follows from the log alone, so a new owner
/// carries on wherever the last one stopped.
enum class UpgradePhase : std::uint8_t {
  none,       ///< No upgrade has been asked for, or the last is over.
  asked,      ///< The old program runs, and will be held at its next upgrade point.
  held,       ///< It waits at that point, until its writes are answered and its children are idle.
  reached,    ///< It has stopped there, and is dormant.
  on_trial,   ///< The new program runs, and has changed nothing. The old one could take over again.
  committed,  ///< The new program is still watched, but the old one is gone.
  stopped,    ///< As `reached`, but it was only asked to stop, and no program follows.
};

enum class UpgradeInput : std::uint8_t {
  request,     ///< A command gives a new program, whose files are on a quorum.
  withdrawal,  ///< A command takes that back, or the old program would lose something by stopping.
  point,       ///< The life has ended with a checkpoint at an upgrade point.
  change,      ///< The program is about to change something, or to get a signal.
  overdue,     ///< Its fleet has given up waiting for an upgrade point.
  // A review finds one of these four.
  no_news,
  superseded,  ///< Another program, or none, is to have the name. A command may say so too.
  success,     ///< It has run for as long as it was to be watched, or has finished.
  failure,     ///< It is parked, or has ended in any other way.
};

enum class UpgradeStep : std::uint8_t {
  none,
  record_request,   ///< To `asked`.
  cancel,           ///< To `none`.
  record_point,     ///< To `reached` or `stopped`. This decides the upgrade.
  start_successor,  ///< To `on_trial`.
  kill,             ///< The old program is ended wherever it is.
  end_trial,        ///< The new program is ended through no fault of its own, and so fails.
  cut_watch,        ///< To `none`, with the new program and no verdict on it.
  commit,           ///< To `committed`.
  finish,           ///< To `none`, by way of `committed`.
  go_back,          ///< To `none`, with the old program.
  end,              ///< To `none`, with the old program ended at its point.
  give_up,          ///< To `none`, with the new program as it has ended.
};

[[nodiscard]] constexpr UpgradeStep next_step(UpgradePhase phase, UpgradeInput input) {
  using Input = UpgradeInput;
  using Step = UpgradeStep;
  switch (phase) {
    case UpgradePhase::none:
      return input == Input::request   ? Step::record_request
             : input == Input::overdue ? Step::kill
                                       : Step::none;
    case UpgradePhase::asked:
      if (input == Input::overdue) return Step::kill;
      [[fallthrough]];
    case UpgradePhase::held:
      return input == Input::request      ? Step::record_request
             : input == Input::withdrawal ? Step::cancel
             : input == Input::point      ? Step::record_point
                                          : Step::none;
    case UpgradePhase::reached:
      return input >= Input::no_news ? Step::start_successor : Step::none;
    case UpgradePhase::stopped:
      return input >= Input::no_news ? Step::end : Step::none;
    case UpgradePhase::on_trial:
      return input == Input::change       ? Step::commit
             : input == Input::success    ? Step::finish
             : input == Input::failure    ? Step::go_back
             : input == Input::superseded ? Step::end_trial
                                          : Step::none;
    case UpgradePhase::committed:
      return input == Input::success      ? Step::finish
             : input == Input::failure    ? Step::give_up
             : input == Input::superseded ? Step::cut_watch
                                          : Step::none;
  }
  return Step::none;
}

}  // namespace perdure::node
