// One story of a site restart, told once as it should go and once with each defect.

#include <gmock/gmock.h>

#include <cerrno>

#include "base/hash.h"
#include "lab/check/properties/properties.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;
using trace::Op;

enum class Defect : std::uint8_t {
  none,
  acknowledges_before_syncing,
  restores_a_stale_page,
  restores_an_older_checkpoint,
  draws_fresh_random_bytes,
  lets_a_zombie_write,
  detects_duplicates_only_in_memory,
  renumbers_calls_in_flight,
  redoes_an_exposed_read,
  accepts_an_old_handle_number,
  resends_in_reverse,
  forgets_waiting_calls,
  charges_the_outage_to_timeouts,
  restores_a_leases_time,
};

constexpr std::uint64_t file_object = 7;
constexpr std::int64_t token = 5;
constexpr trace::Issue append{.op = Op::append, .server = storage, .handle = 2, .size = 100};
constexpr trace::Issue journal_write{.op = Op::journal, .size = 64};

class Story : public Stage {
 public:
  explicit Story(Defect defect) : Stage(1), defect_(defect), actor_(start(0)) {
    const Actor old_checkpoint = actor_;
    set_up();
    sleep(actor_, 2 * second);
    caught_ = issue(actor_, append);
    const Actor checkpoint = actor_;
    report_checkpoint(0);
    caught_outcome_ = serve_append(caught_);
    after_checkpoint(false);
    const Actor crashed = actor_;

    restart_site(20 * second);
    if (has(Defect::restores_an_older_checkpoint)) {
      actor_ = restore(old_checkpoint);
      learn_of_resume(actor_);
    } else {
      actor_ = restore(checkpoint, 1);
      after_checkpoint(true);
      resume();
      if (has(Defect::lets_a_zombie_write)) write_as_zombie(crashed);
      outlive_lease();
    }
    if (!has(Defect::forgets_waiting_calls)) step(actor_, {.flags = trace::Step::drained});
    disk(storage).data.files["shared-0"] = {file_.size(), hash64(file_)};
  }

 private:
  [[nodiscard]] bool has(Defect defect) const { return defect_ == defect; }

  void set_up() {
    call(actor_, {.op = Op::open_file, .server = storage, .handle = 1, .opens = 2},
         {.opened = file_object});
    call(actor_, {.op = Op::lease_acquire, .server = ledger, .handle = 3}, {{token}});
    evidence.journals[0].bytes = call(actor_, journal_write, {{64}}).payload();
  }

  trace::Outcome serve_append(const Sent& sent, std::uint64_t object = file_object) {
    const auto offset = static_cast<std::int64_t>(file_.size());
    file_ += sent.payload();
    return serve(sent, {.numbers = {offset}, .object = object});
  }

  /// What the process does between its checkpoint and the crash. A replay is fed from the log.
  void after_checkpoint(bool replay) {
    if (replay && has(Defect::renumbers_calls_in_flight)) serve_append(caught_);
    deliver(actor_, caught_outcome_);

    const Sent read = issue(actor_, {.op = Op::read, .server = storage, .handle = 2, .size = 500});
    if (!replay || has(Defect::redoes_an_exposed_read)) {
      read_outcome_ = serve(read, {{static_cast<std::int64_t>(file_.size())}, file_});
    }
    deliver(actor_, read_outcome_);

    actor_.inputs.entropy = replay && has(Defect::draws_fresh_random_bytes) ? 2 : 1;
    const Sent entry = call(actor_, journal_write, {{128}});
    if (!replay && !has(Defect::acknowledges_before_syncing)) {
      evidence.journals[0].bytes += entry.payload();
    }

    applied_ = issue(actor_, append);
    if (!replay) applied_outcome_ = serve_append(applied_);
    pending_ = {issue(actor_, append), issue(actor_, append)};
  }

  void resume() {
    if (has(Defect::charges_the_outage_to_timeouts)) {
      actor_.inputs.running_ns += 20 * second;
      learn_of_resume(actor_);
      deliver(actor_, {applied_.issue.call, ETIMEDOUT, trace::Outcome::timed_out});
    } else {
      learn_of_resume(actor_);
    }
    step(actor_, {.heap_error = has(Defect::restores_a_stale_page) ? 0xbadU : 0, .read_kib = 1024});

    if (has(Defect::detects_duplicates_only_in_memory)) applied_outcome_ = serve_append(applied_);
    deliver(actor_, applied_outcome_);
    if (has(Defect::forgets_waiting_calls)) return;
    if (has(Defect::resends_in_reverse)) std::ranges::reverse(pending_);
    for (const Sent& sent : pending_) {
      deliver(actor_, serve_append(sent, has(Defect::accepts_an_old_handle_number) ? file_object + 1
                                                                                   : file_object));
    }
  }

  void write_as_zombie(Actor zombie) { serve_append(issue(zombie, append)); }

  /// The lease has run for 2 s before the crash, and now runs for 14 s more.
  void outlive_lease() {
    const trace::Issue renew{.op = Op::lease_renew, .server = ledger, .handle = 3, .token = token};
    call(actor_, {.op = Op::lease_acquire, .server = ledger, .handle = 3, .object = 1}, {{6}});
    sleep(actor_, 14 * second);
    call(actor_, renew, {.error = has(Defect::restores_a_leases_time) ? 0 : ENOLCK});
  }

  Defect defect_;
  Actor actor_;
  std::string file_;
  /// In flight at the checkpoint; applied but unanswered at the crash; and not yet applied by then.
  Sent caught_;
  Sent applied_;
  std::vector<Sent> pending_;
  trace::Outcome caught_outcome_;
  trace::Outcome read_outcome_;
  trace::Outcome applied_outcome_;
};

std::set<std::string> broken_by(Defect defect) { return Story(defect).broken(); }

TEST(Defects, TheStoryPassesWithoutOne) { EXPECT_THAT(broken_by(Defect::none), IsEmpty()); }

TEST(Defects, AcknowledgingAJournalWriteBeforeSyncingBreaksP1) {
  EXPECT_THAT(broken_by(Defect::acknowledges_before_syncing), ElementsAre("P1"));
}

TEST(Defects, RestoringOneStalePageBreaksP2) {
  EXPECT_THAT(broken_by(Defect::restores_a_stale_page), ElementsAre("P2"));
}

TEST(Defects, RestoringAnOlderCheckpointWithoutCatchingUpBreaksP3) {
  EXPECT_THAT(broken_by(Defect::restores_an_older_checkpoint), Contains("P3"));
}

TEST(Defects, DrawingFreshRandomBytesInAReplayBreaksP4) {
  EXPECT_THAT(broken_by(Defect::draws_fresh_random_bytes), Contains("P4"));
}

TEST(Defects, ACutOffProcessWritingAfterItsReplacementBreaksP4) {
  EXPECT_THAT(broken_by(Defect::lets_a_zombie_write), ElementsAre("P11", "P4"));
}

TEST(Defects, DetectingDuplicatesOnlyInMemoryBreaksP5) {
  EXPECT_THAT(broken_by(Defect::detects_duplicates_only_in_memory), Contains("P5"));
}

TEST(Defects, GivingCallsInFlightNewIdsBreaksP5AndP11) {
  EXPECT_THAT(broken_by(Defect::renumbers_calls_in_flight), IsSupersetOf({"P5", "P11"}));
}

TEST(Defects, RedoingAnExposedReadBreaksP6) {
  EXPECT_THAT(broken_by(Defect::redoes_an_exposed_read), Contains("P6"));
}

TEST(Defects, AcceptingAnOldIncarnationsHandleNumberBreaksP7) {
  EXPECT_THAT(broken_by(Defect::accepts_an_old_handle_number), ElementsAre("P11", "P7"));
}

TEST(Defects, ResendingInReverseBreaksP8) {
  EXPECT_THAT(broken_by(Defect::resends_in_reverse), ElementsAre("P11", "P8"));
}

TEST(Defects, ForgettingWaitingCallsBreaksP9AndP10) {
  EXPECT_THAT(broken_by(Defect::forgets_waiting_calls), ElementsAre("P10", "P9"));
}

TEST(Defects, ChargingTheOutageToTimeoutsBreaksP12) {
  EXPECT_THAT(broken_by(Defect::charges_the_outage_to_timeouts), ElementsAre("P12"));
}

TEST(Defects, RestoringALeasesRemainingTimeBreaksP13) {
  EXPECT_THAT(broken_by(Defect::restores_a_leases_time), ElementsAre("P13"));
}

TEST(OverlapCases, CaughtAppendsAreCountedByHowFarTheyHadGot) {
  const Story story(Defect::none);
  const OverlapCases cases = count_overlap_cases(History(story.evidence));
  EXPECT_THAT(cases.counts[1], ElementsAre(0, 2, 1, 0, 1));
  EXPECT_FALSE(cases.all_seen());
}

}  // namespace
}  // namespace perdure::lab::check
