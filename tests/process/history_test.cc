#include <gmock/gmock.h>

#include "net/loop.h"
#include "outside/uploads.h"
#include "process/life/emulation.h"
#include "process/log/tape.h"
#include "store/log/position.h"
#include "tests/process/memory_shard.h"
#include "tests/process/read_histories.h"

namespace perdure::process {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

Entry appending(const std::string& bytes) {
  Entry entry;
  entry.mutable_append()->set_stream("j");
  entry.mutable_append()->set_bytes(bytes);
  return entry;
}

class LoggedHistory : public ::testing::Test {
 protected:
  /// What the next owner would find if only the first `count` records survived.
  std::unique_ptr<History> recovered(std::size_t count) {
    const std::vector prefix(store.records.begin(), store.records.begin() + count);
    return std::move(read_histories(log, prefix).value().at(0));
  }
  std::unique_ptr<History> recovered() { return recovered(store.records.size()); }
  static std::string journal_of(const History& history) {
    const Stream* stream = history.streams().find("j");
    return stream == nullptr ? "" : stream->tail();
  }
  void log_bytes(const std::string& bytes) {
    recorder.record(appending(bytes));
    recorder.flush();
  }
  void finish_checkpoint(Recorder::Cut cut, const std::string& journal) {
    Checkpoint checkpoint;
    checkpoint.set_next_batch(cut.next_batch);
    checkpoint.add_streams()->set_name("j");
    checkpoint.mutable_streams(0)->set_tail(journal);
    recorder.on_checkpoint_appended(cut, history->append(checkpoint, {}));
  }
  void finish_turn() {
    io::Deferred stop(loop, [this] { loop.stop(); });
    stop.schedule();
    loop.run();
  }
  Tape new_tape() {
    Tape tape{
        loop,
        *history,
        recorder,
        {.on_resumed = [this](const Entry& entry) { resumes.push_back(entry); }, .on_live = [] {}}};
    tape.restore({});
    return tape;
  }

  net::Loop loop;
  testing::MemoryShard store;
  ShardLog log{store, ShardId{0}, Ballot{1}, {}};
  std::unique_ptr<History> history = History::create(log, ProcessId::random(), {});
  std::vector<std::uint64_t> committed;
  std::vector<Entry> resumes;
  int checkpoints_needed = 0;
  Recorder recorder{loop,
                    *history,
                    {.on_committed = [this](Mark mark) { committed.push_back(mark.value()); },
                     .need_checkpoint = [this] { ++checkpoints_needed; }}};
};

TEST_F(LoggedHistory, BatchesLoggedWhileACheckpointIsWrittenSurviveItsTrim) {
  log_bytes("a");
  const Recorder::Cut cut = recorder.cut();
  log_bytes("b");
  finish_checkpoint(cut, "a");
  log_bytes("c");

  store.trim({}, history->oldest());

  EXPECT_EQ(store.records.size(), 3);
  EXPECT_EQ(journal_of(*recovered()), "abc");
}

TEST_F(LoggedHistory, ARehearsedOneIsExtendedOnlyToALogThatGoesOnFromIt) {
  log_bytes("a");
  log_bytes("b");
  const std::unique_ptr<History> ahead = recovered();
  const std::unique_ptr<History> behind = recovered(2);
  // Another owner has logged something else in the place of "b".
  store.records.pop_back();
  Batch other;
  *other.add_entries() = appending("x");
  recovered()->append(other);

  EXPECT_FALSE(ahead->extend_to(*recovered(2)));
  EXPECT_FALSE(ahead->extend_to(*recovered()));
  ASSERT_TRUE(behind->extend_to(*recovered()));
  EXPECT_EQ(journal_of(*behind), "ax");
  recovered()->note_weight(5);
  ASSERT_TRUE(behind->extend_to(*recovered()));
  EXPECT_EQ(behind->bytes_to_resume(), 5);
  recovered()->limit_memory(1 << 20);
  EXPECT_FALSE(behind->extend_to(*recovered()));
}

TEST_F(LoggedHistory, ACrashAtAnyPointOfCarryingForwardLosesAndRepeatsNothing) {
  log_bytes("a");
  log_bytes("b");
  const std::size_t before = store.records.size();
  history->carry_forward();

  for (std::size_t count = before; count <= store.records.size(); ++count) {
    EXPECT_EQ(journal_of(*recovered(count)), "ab");
  }
  store.trim({}, history->oldest());
  EXPECT_EQ(store.records.size(), before);
  EXPECT_EQ(journal_of(*recovered()), "ab");
}

TEST_F(LoggedHistory, ACongestedLogHoldsUpOnlyAHeavyWriterAndOnlyUntilItsCommit) {
  store.congested = true;
  log_bytes("a");
  EXPECT_FALSE(recorder.is_congested());
  log_bytes(std::string(100'000, 'x'));
  EXPECT_TRUE(recorder.is_congested());
  store.congested = false;
  EXPECT_FALSE(recorder.is_congested());
  store.congested = true;
  log.on_committed(log.appended());
  EXPECT_FALSE(recorder.is_congested());
}

TEST_F(LoggedHistory, ALongLogIsDigestedInBoundedSteps) {
  const std::string piece(10'000, 'x');
  constexpr std::size_t pieces = 100;
  for (std::size_t each = 0; each < pieces; ++each) log_bytes(piece);
  HistoryReader reader;
  for (const auto& [index, payload] : store.records) reader.read(index, payload);
  std::size_t steps = 1;
  while (!reader.digest()) ++steps;
  EXPECT_GE(steps, pieces * piece.size() / (store::adoption_step_bytes + piece.size()));
  EXPECT_EQ(journal_of(*reader.finish(log).value().at(0)).size(), pieces * piece.size());
}

TEST_F(LoggedHistory, ABatchThatTheDisksCannotTakeIsCommittedByACheckpoint) {
  store.left.share_bytes = 1 << 20;
  log.room().refresh();
  const std::string large(1 << 19, 'x');
  log_bytes("a");
  log_bytes(large);
  log_bytes("b");
  finish_turn();

  EXPECT_EQ(journal_of(*recovered()), "a");
  EXPECT_EQ(checkpoints_needed, 1);
  const Recorder::Cut cut = recorder.cut();
  log_bytes("c");
  finish_checkpoint(cut, "a" + large + "b");
  log.on_committed(log.appended());
  EXPECT_EQ(journal_of(*recovered()), "a" + large + "bc");
  EXPECT_THAT(committed, ElementsAre(1, 3, 4));
}

TEST_F(LoggedHistory, NothingIsLoggedPastAHeldBatchThatTheDisksCannotTake) {
  store.left.share_bytes = 1 << 20;
  log.room().refresh();
  recorder.break_replay();
  const Recorder::Cut cut = recorder.cut();
  log_bytes("a");
  log_bytes(std::string(9 << 20, 'x'));
  log_bytes("b");
  finish_checkpoint(cut, "");
  finish_turn();

  EXPECT_EQ(journal_of(*recovered()), "a");
  EXPECT_EQ(checkpoints_needed, 1);
  EXPECT_FALSE(recorder.is_congested());
}

TEST_F(LoggedHistory, AMissingBatchIsReportedAndNotSkipped) {
  log_bytes("a");
  log_bytes("b");
  store.records.erase(store.records.begin() + 1);

  EXPECT_THAT(read_histories(log, store.records).error().message, HasSubstr("lacks batch 0"));
  // As after a restore.
  store.own_status.emplace().set_era(1);
  EXPECT_THAT(read_histories(log, store.records).error().message, HasSubstr("lacks batch 0"));
}

TEST_F(LoggedHistory, AfterAnAcceptedLossItEndsAtAGapAndLaterBatchesNeverReturn) {
  for (const char* bytes : {"a", "b", "c"}) log_bytes(bytes);
  store.records.erase(store.records.begin() + 2);
  store.own_status.emplace().set_era(store::unseen_rounds * store::node_id_limit);

  const std::unique_ptr<History> survivor = recovered();
  EXPECT_EQ(journal_of(*survivor), "a");
  Recorder next{loop, *survivor, {.on_committed = [](Mark) {}, .need_checkpoint = [] {}}};
  next.record(appending("x"));
  next.flush();

  EXPECT_EQ(journal_of(*recovered()), "ax");
}

TEST_F(LoggedHistory, ARecordInANewerFormatIsRefused) {
  Record record;
  record.set_version(record_version + 1);
  store.append({}, record.SerializeAsString(), {});

  EXPECT_THAT(read_histories(log, store.records).error().message, HasSubstr("upgrade"));
}

TEST_F(LoggedHistory, ALogWithNoCheckpointYetSaysWhichEmulationRecordedIt) {
  new_tape().catch_up();
  recorder.flush();
  ASSERT_EQ(history->batches().front().batch.decode().entries(0).started(),
            outside::emulation_version);
  EXPECT_TRUE(check_formats(*recovered()));

  Batch newer;
  newer.add_entries()->set_started(outside::emulation_version + 1);
  const auto other = History::create(log, ProcessId::random(), {});
  other->append(newer);
  EXPECT_EQ(check_formats(*other).error().code, ENOTSUP);
}

TEST_F(LoggedHistory, ANewerImageOrBundleIsRefused) {
  Image image;
  image.set_emulation(outside::emulation_version);
  EXPECT_TRUE(parse_image(image.SerializeAsString()));
  image.set_emulation(outside::emulation_version + 1);
  EXPECT_EQ(parse_image(image.SerializeAsString()).error().code, ENOTSUP);
  EXPECT_EQ(parse_image("\xff").error().code, ENOTSUP);

  Base base;
  base.mutable_spec()->mutable_bundles()->set_version(outside::bundles_version + 1);
  EXPECT_EQ(check_formats(*History::create(log, ProcessId::random(), base)).error().code, ENOTSUP);
}

TEST_F(LoggedHistory, AnImageOfOverTwoGibibytesComesBackWhole) {
  constexpr int count = 2100;
  const std::string answer(1 << 20, 'x');
  Image image;
  image.set_emulation(outside::emulation_version);
  image.set_kernel("kernel");
  image.mutable_calls()->set_last_call(count);
  for (int id = 1; id <= count; ++id) {
    SavedCall& call = *image.mutable_calls()->add_calls();
    call.set_id(id);
    call.mutable_outcome()->add_strings(answer);
  }

  const Result<Image> parsed = parse_image(serialise_image(std::move(image)));

  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->kernel(), "kernel");
  EXPECT_EQ(parsed->calls().last_call(), count);
  ASSERT_EQ(parsed->calls().calls_size(), count);
  for (std::uint64_t id = 0; const SavedCall& call : parsed->calls().calls()) {
    EXPECT_EQ(call.id(), ++id);
    EXPECT_TRUE(call.outcome().strings(0) == answer);
  }
}

TEST_F(LoggedHistory, ACheckpointWithNoImageIsNotTakenForAProgramThatHasYetToRun) {
  EXPECT_TRUE(check_formats(*history));
  Checkpoint checkpoint;
  checkpoint.set_count(1);

  history->append(checkpoint, {});

  EXPECT_EQ(check_formats(*history).error().code, ENOTSUP);
}

TEST_F(LoggedHistory, ABatchNamesAFileOnceHoweverOftenItWasOpened) {
  Entry opened;
  opened.mutable_answered()->mutable_pinned()->set_id(FileId::random().bytes());
  opened.mutable_answered()->mutable_pinned()->set_size(std::uint64_t{1900} << 20);
  for (int times = 0; times < 700; ++times) recorder.record(opened);

  recorder.flush();

  EXPECT_EQ(store.last_blobs.size(), 1900 / 4);
}

TEST_F(LoggedHistory, AnEntryThatIsTooLargeForARecordAsksForACheckpoint) {
  Entry large;
  large.set_observed(std::string(store::record_bytes_max, 'x'));
  recorder.record(large);

  recorder.hurry();
  finish_turn();

  EXPECT_THAT(history->batches(), ::testing::IsEmpty());
  EXPECT_GT(checkpoints_needed, 0);
}

TEST_F(LoggedHistory, AfterAnUnrepeatableEventNothingIsCommittedBeforeACheckpoint) {
  recorder.record(appending("a"));
  recorder.break_replay();
  recorder.record(appending("b"));
  recorder.hurry();
  finish_turn();
  log.on_committed(log.appended());
  EXPECT_THAT(committed, ElementsAre(1));
  EXPECT_EQ(checkpoints_needed, 1);

  const Recorder::Cut cut = recorder.cut();
  log_bytes("c");
  EXPECT_EQ(journal_of(*recovered()), "a");
  finish_checkpoint(cut, "ab");
  log.on_committed(log.appended());

  EXPECT_THAT(committed, ElementsAre(1, 3, 4));
  EXPECT_EQ(journal_of(*recovered()), "abc");
}

TEST_F(LoggedHistory, AReplayGetsTheLoggedInputAndThenResumes) {
  Tape first = new_tape();
  first.begin_step(1);
  first.observe(Entry::kRandom, 4, [](Entry& entry) { entry.set_random("then"); });
  recorder.flush();

  Tape second = new_tape();
  second.begin_step(1);
  const auto fresh = [](Entry& entry) { entry.set_random("anew"); };

  EXPECT_EQ(second.observe(Entry::kRandom, 4, fresh)->random(), "then");
  EXPECT_FALSE(second.is_live());
  EXPECT_EQ(second.observe(Entry::kRandom, 4, fresh)->random(), "anew");
  EXPECT_EQ(second.position().resumes(), 1);
  EXPECT_GE(second.position().running_ns(), first.position().running_ns());
}

TEST_F(LoggedHistory, AReplayThatMakesAnotherRequestGetsNothingAndRecordsNothing) {
  const auto send = [](Entry& entry) { entry.set_sending(""); };
  Tape first = new_tape();
  first.observe(Entry::kSending, 100, send);
  recorder.flush();
  const Mark before = recorder.mark();

  Tape second = new_tape();

  EXPECT_EQ(second.observe(Entry::kSending, 200, send), nullptr);
  EXPECT_EQ(second.observe(Entry::kSending, 300, send), nullptr);
  EXPECT_THAT(second.divergence().value(), HasSubstr("other arguments"));
  EXPECT_FALSE(second.is_live());
  EXPECT_EQ(recorder.mark(), before);
}

TEST_F(LoggedHistory, ASleeperFollowsItsOwnersClockUntilItIsListedAgainOrTheOwnerChanges) {
  const auto tick = [&](std::uint64_t owner, Duration clock, std::optional<Duration> running = {},
                        bool follows = true) {
    Record record;
    record.mutable_tick()->set_owner(owner);
    record.mutable_tick()->set_clock_ns(clock.count());
    if (running) {
      Tick::Sleeper& sleeper = *record.mutable_tick()->add_sleepers();
      sleeper.set_process(history->id().bytes());
      sleeper.set_running_ns(running->count());
      sleeper.set_follows_clock(follows);
    }
    log.append(record, {});
    return recovered()->ticked();
  };
  EXPECT_EQ(tick(0, 100s, 7s), 7s);
  EXPECT_EQ(tick(0, 103s), 10s);
  EXPECT_EQ(tick(9, 5000s), 10s);
  EXPECT_EQ(tick(9, 5001s, 11s), 11s);
  EXPECT_EQ(tick(9, 5002s, 11s, false), 11s);
  EXPECT_EQ(tick(9, 5009s), 11s);
}

Entry expiry_at(std::uint64_t offset) {
  Entry entry;
  entry.mutable_expired()->set_stream("j");
  entry.mutable_expired()->set_offset(offset);
  return entry;
}

TEST_F(LoggedHistory, ACutWithNoLifeLeavesTheLogAloneAndReachesTheProgramAtItsResume) {
  Tape first = new_tape();
  first.catch_up();
  Entry written = appending("abcd");
  first.record(written);
  recorder.flush();
  const std::size_t batches = history->batches().size();

  history->cut({expiry_at(1)});
  history->cut({expiry_at(3)});

  EXPECT_EQ(recovered()->batches().size(), batches);
  EXPECT_EQ(recovered()->streams().find("j")->start(), 3);
  // The second life finds it in the first one's resume.
  for (int life = 0; life < 2; ++life) {
    resumes.clear();
    Tape tape = new_tape();
    tape.catch_up();
    ASSERT_NE(tape.observe(Entry::kAppend, 0, [](Entry&) { ADD_FAILURE(); }), nullptr);
    tape.catch_up();
    recorder.flush();
    EXPECT_EQ(resumes.at(0).cuts_size(), 0);
    ASSERT_EQ(resumes.at(1).cuts_size(), 1);
    EXPECT_EQ(resumes.at(1).cuts(0).offset(), 3);
  }
  history->append(history->remains(), {});
  EXPECT_TRUE(recovered()->cuts().empty());
  EXPECT_EQ(recovered()->streams().find("j")->start(), 3);
}

TEST_F(LoggedHistory, ACutDoesNotTakeWhatIsWrittenAgainAfterAGap) {
  log_bytes("a");
  log_bytes("bcd");
  history->cut({expiry_at(3)});
  store.records.erase(store.records.end() - 2);
  store.own_status.emplace().set_era(store::unseen_rounds * store::node_id_limit);

  const std::unique_ptr<History> survivor = recovered();
  Batch later;
  *later.add_entries() = appending("xyz");
  survivor->append(later);

  EXPECT_EQ(recovered()->streams().find("j")->start(), 1);
}

TEST_F(LoggedHistory, AProcessIsAsleepUntilItLogsAnythingButAResumeOrAMark) {
  history->mark_asleep(5);
  Entry resume;
  resume.set_resumed_ns(0);
  recorder.record(resume);
  Entry mark;
  mark.mutable_mark();
  recorder.record(mark);
  recorder.flush();
  EXPECT_EQ(recovered()->bytes_to_resume(), 5);

  log_bytes("x");
  EXPECT_FALSE(recovered()->is_asleep());
}

}  // namespace
}  // namespace perdure::process
