// Each lookup, open, read and listing fails in turn: once, and then from there on for a while. The
// disk loses nothing, so once it reads again, every confirmed write must be there.

#include "kit/copies/losses.h"
#include "kit/copies/transfer.h"
#include "kit/sqlite/open.h"
#include "tests/copies/failing_reads.h"
#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using namespace kit::copies;
using enum Copy::Phase;

struct ReadErrors : ::testing::TestWithParam<int> {
  ReadErrors() { fake_disk() = {}; }

  /// Gives each trial the folders as they are now, as after a crash.
  void sweep(const std::function<void()>& under_errors, const std::function<void()>& check) const {
    const Path saved = scratch.path() / "saved";
    fs::copy(disk, saved, fs::copy_options::recursive);
    const Path trial = scratch.path() / "trial";
    int first = 1;
    for (; !HasFailure(); ++first) {
      fs::remove_all(trial);
      fs::copy(saved, trial, fs::copy_options::recursive);
      std::optional<FailingReads> errors(std::in_place, trial, first, GetParam());
      under_errors();
      const std::string struck = errors->struck();
      errors.reset();
      SCOPED_TRACE(fmt::format("call {}: {}", first, struck));
      check();
      if (struck.empty()) break;
    }
    EXPECT_GT(first, 20);
  }

  [[nodiscard]] Path in_trial(const char* name) const { return scratch.path() / "trial" / name; }

  void start_primary() {
    ASSERT_THAT(Copy::open(disk / "primary", volume), IsOk());
    writer.emplace(disk / "primary", 1);
  }

  void write(int batches) {
    while (batches-- > 0) writer->run_random_batch();
    writer->send(log);
    writer->replication().set_committed(log.size());
  }

  /// As a node does for its copy while there is no other to fetch.
  Result<> follow_log(Copy& copy) const {
    TRY(copy.require(trimmed));
    for (auto next = copy.state().applied.index;
         next < log.size() && next == copy.state().applied.index; ++next) {
      TRY(copy.apply(log[next].bytes));
    }
    return copy.flush();
  }

  Result<> settle(Copy& copy) const {
    copy.set_mark(log.size());
    TRY(copy.flush());
    if (const Copy::Job job = copy.take_job()) job();
    return copy.flush();
  }

  Result<> start_alone(const Path& folder) const {
    const auto copy = TRY(Copy::open(folder, volume));
    TRY(follow_log(*copy));
    TRY(follow_log(*copy));
    if (copy->state().phase == needs_fetch) TRY(copy->appeal());
    return settle(*copy);
  }

  void expect_current(const Path& folder) const {
    ASSERT_THAT(Folder(folder).check_whole(), IsOk());
    EXPECT_EQ(Copy::inspect(folder)->flushed, log.back().stamp);
    EXPECT_TRUE(Data::in(folder) == writer->data);
    EXPECT_EQ(Losses::of(Folder(folder)).text(), "");
  }

  ScratchFolder scratch;
  const Path disk = scratch.path() / "disk";
  std::optional<Writer> writer;
  std::vector<kit::Replication::Record> log;
  Stamp trimmed;
};

TEST_P(ReadErrors, AtThePinnedServersStartCostNoCommit) {
  fs::create_directories(disk / "pinned");
  writer.emplace(disk / "pinned", 1);
  for (int batch = 0; batch < 12; ++batch) writer->run_random_batch();
  ASSERT_TRUE(exists(disk / "pinned/server.db-redo"));

  sweep(
      [&] {
        const auto program =
            kit::sqlite::open_program(in_trial("pinned"), "", [](Database&) { return nullptr; });
        if (!program) return;
        program->backend->begin();
        std::ignore = program->backend->commit();
      },
      [&] { EXPECT_TRUE(Writer(in_trial("pinned"), 2).data == writer->data); });
}

TEST_P(ReadErrors, AtTheLastCopysStartCostNoRecordOfItsSpoolOrTheLog) {
  start_primary();
  const auto copy = Copy::open(disk / "standby", volume).value();
  write(6);
  ASSERT_THAT(follow_log(*copy), IsOk());
  const std::size_t flushed = log.size();
  write(6);
  std::vector<std::string_view> records;
  for (const auto& record : std::span(log).subspan(flushed)) records.emplace_back(record.bytes);
  ASSERT_EQ(copy->put_off(records, 32 << 20), true);
  trimmed = log.back().stamp;
  write(6);

  sweep([&] { std::ignore = start_alone(in_trial("standby")); },
        [&] {
          ASSERT_THAT(start_alone(in_trial("standby")), IsOk());
          expect_current(in_trial("standby"));
          EXPECT_THAT(Folder(in_trial("standby")).kept_spools().value(), ::testing::IsEmpty());
        });
}

TEST_P(ReadErrors, AtEitherEndOfASeedingLeaveNoCopyWholeThatLacksAnything) {
  start_primary();
  write(12);
  ASSERT_THAT(writer->backend().flush(), IsOk());
  trimmed = log.back().stamp;
  const auto seed = [&]() -> Result<> {
    const auto copy = TRY(Copy::open(in_trial("newcomer"), volume));
    TRY(follow_log(*copy));
    if (copy->state().phase == needs_fetch) {
      const auto source = TRY(SeedSource::open(Folder(in_trial("primary")), volume, 0));
      const auto sink = TRY(SeedSink::open(Folder(in_trial("newcomer"))));
      for (std::optional request = SeedRequest(); request;) {
        const SeedReply reply = TRY(source->serve(*request));
        request = TRY(sink->take(reply));
      }
    }
    TRY(copy->on_fetched());
    return settle(*copy);
  };

  sweep([&] { std::ignore = seed(); },
        [&] {
          ASSERT_THAT(start_alone(in_trial("primary")), IsOk());
          expect_current(in_trial("primary"));
          // The first may only find what the errors have left out.
          for (int tries = 0; tries < 2; ++tries) ASSERT_THAT(seed(), IsOk());
          expect_current(in_trial("newcomer"));
        });
}

INSTANTIATE_TEST_SUITE_P(InARow, ReadErrors, ::testing::Values(1, 4, 1'000'000));

}  // namespace
}  // namespace perdure::testing
