#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {

/// One process on machine-0, which takes ten steps a second, and an heir on machine-1.
class Followers : public ::testing::Test, public Stage {
 public:
  Followers() : Stage(1) {}

  void work(Time length) {
    for (const Time until = now + length; now < until;) {
      past_.emplace_back(now, actor);
      sleep(actor, 99 * millisecond);
      step(actor);
    }
  }

  [[nodiscard]] Actor checkpoint_of_age(Time age) const {
    return std::ranges::lower_bound(past_, now - age, {}, &Moment::first)->second;
  }

  void follow(const Actor& checkpoint) {
    heir_ = restore(checkpoint, 1);
    life_of(heir_).is_rehearsal = true;
  }

  /// The owner stops, and the heir is ready 1 ms after its first step, which follows `pause`.
  void take_over(Time pause = 0, std::uint32_t steps_lost = 0) {
    life_of(actor).closed = now + millisecond;
    replay(heir_, actor.next_step - steps_lost);
    now += pause;
    TracedLife& life = life_of(heir_);
    life.is_rehearsal = false;
    life.adopted = life.released = now;
    resume(heir_);
  }

  void crash_and_replay_from(const Actor& checkpoint) {
    life_of(actor).closed = now;
    now += millisecond;
    Actor next = restore(checkpoint, life_of(actor).machine);
    replay(next, actor.next_step);
    resume(next);
  }

  std::set<std::string> verdict() {
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }

  TracedLife& life_of(const Actor& one) { return evidence.lives[0][one.life]; }

  Actor actor = start(0);

 private:
  using Moment = std::pair<Time, Actor>;

  /// Repeats the process's steps before number `until`, in no time.
  void replay(Actor& one, std::uint32_t until) {
    for (const TracedLife& life : evidence.lives[0]) {
      for (const Message& message : std::vector(life.messages)) {
        const trace::Step& step = *message.step;
        if (step.number != one.next_step || step.number >= until) continue;
        life_of(one).messages.push_back({&step, now});
        ++one.next_step;
        one.next_call += step.issue_count;
        one.inputs = step.inputs;
        one.state = trace::next_state(step.before, step.inputs, step.outcomes());
      }
    }
    if (until == actor.next_step) one.inputs = actor.inputs;
  }

  void resume(const Actor& next) {
    actor = next;
    learn_of_resume(actor);
    step(actor, {.flags = trace::Step::ready});
  }

  std::vector<Moment> past_;
  Actor heir_;
};

}  // namespace perdure::lab::check
