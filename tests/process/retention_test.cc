#include "process/history/retention.h"

#include <gtest/gtest.h>

#include <random>

#include "process/history/output_frames.h"

namespace perdure::process {
namespace {

constexpr Duration first_write = 1'700'000'000s;

/// One journal, and when each of its appends ended where.
class Retention : public ::testing::Test {
 protected:
  void append(std::size_t bytes, Duration gap) {
    now_ += gap;
    Entry entry;
    entry.set_wall_ns(now_.count());
    entry.mutable_append()->set_stream("plans");
    entry.mutable_append()->set_bytes(std::string(bytes, 'x'));
    streams_.apply(entry);
    written_[end()] = now_;
  }

  /// With bursts and lulls.
  void append_at_random(int count) {
    for (int i = 0; i < count; ++i) {
      append(1 + (chance_() % 400), chance_() % 100 == 0 ? 1s * (chance_() % 60) : 10ms);
    }
  }

  [[nodiscard]] const Stream& stream() const { return *streams_.find("plans"); }
  [[nodiscard]] std::uint64_t end() const { return end_of(stream()); }
  [[nodiscard]] std::uint64_t cut_for(const outside::Retention& retention) const {
    const std::vector<Entry> due = expiries(streams_, retention, now_);
    return due.empty() ? stream().start() : due.front().expired().offset();
  }

  Streams streams_{StreamList()};
  std::map<std::uint64_t, Duration> written_;
  Duration now_ = first_write;
  std::mt19937 chance_{1};
};

TEST_F(Retention, NothingExpiresByDefaultOrByTheOutputsLimits) {
  append_at_random(1000);
  now_ += std::chrono::years(100);
  outside::Retention retention;
  EXPECT_EQ(cut_for(retention), 0);
  retention.set_output_bytes(0);
  retention.set_output_age_s(0);
  retention.set_journal_age_s(UINT64_MAX);
  EXPECT_EQ(cut_for(retention), 0);
}

TEST_F(Retention, ASizeKeepsThatMuchAndCutsBetweenAppends) {
  append_at_random(100'000);
  for (std::uint64_t bytes = 1; bytes < end() / 2; bytes = bytes * 5 / 4 + 1) {
    outside::Retention retention;
    retention.set_journal_bytes(bytes);
    const std::uint64_t cut = cut_for(retention);
    EXPECT_TRUE(written_.contains(cut));
    EXPECT_GE(end() - cut, bytes);
    EXPECT_LE(end() - cut, (bytes * 3 / 2) + 4096);
  }
  EXPECT_LT(stream().mark_offsets_size(), 64);
}

TEST_F(Retention, CutsBetweenWritesThatTheStubHasGathered) {
  const std::string frame = OutputFrame{.bytes = std::string(96, 'x')}.encode();
  Entry entry;
  for (int i = 0; i < 200; ++i) entry.mutable_readings()->mutable_output()->append(frame);
  streams_.apply(entry);
  outside::Retention retention;
  retention.set_output_bytes(8 << 10);

  const std::vector<Entry> due = expiries(streams_, retention, now_);

  ASSERT_EQ(due.size(), 1);
  const Stream& output = *streams_.find(output_stream);
  EXPECT_EQ(output.tail(), entry.readings().output());
  const std::uint64_t kept = end_of(output) - due[0].expired().offset();
  EXPECT_EQ(kept % frame.size(), 0);
  EXPECT_GE(kept, 8 << 10);
  EXPECT_LE(kept, 12 << 10);
}

TEST_F(Retention, AnAgeKeepsAllThatIsYounger) {
  append_at_random(100'000);
  for (Duration age = 1s; age < (now_ - first_write) / 2; age *= 2) {
    outside::Retention retention;
    retention.set_journal_age_s(age / 1s);
    const std::uint64_t cut = cut_for(retention);
    EXPECT_GE(now_ - written_.at(cut), age);
    EXPECT_LE(now_ - written_.upper_bound(cut)->second, (age * 3 / 2) + 3s);
  }
}

TEST_F(Retention, AClockThatStepsBackMakesNothingOlder) {
  append(5000, 0s);
  append(5000, -1h);
  now_ += 1h + 10s;
  outside::Retention retention;
  retention.set_journal_age_s(60);
  EXPECT_EQ(cut_for(retention), 0);
  now_ += 60s;
  EXPECT_EQ(cut_for(retention), end());
}

TEST_F(Retention, AWriteThatCameInPiecesIsNotCut) {
  constexpr std::size_t piece = 1 << 20;
  for (int pieces = 0; pieces < 12; ++pieces) {
    Entry entry;
    entry.mutable_append()->set_stream("plans");
    entry.mutable_append()->set_bytes(std::string(piece, 'x'));
    entry.mutable_append()->set_continues(pieces % 3 > 0);
    streams_.apply(entry);
  }
  for (std::size_t kept = 1; kept <= 4; ++kept) {
    outside::Retention retention;
    retention.set_journal_bytes(kept * piece);
    EXPECT_EQ(cut_for(retention), (kept <= 3 ? 9 : 6) * piece);
  }
}

}  // namespace
}  // namespace perdure::process
