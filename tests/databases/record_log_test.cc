#include "kit/external/record_log.h"

#include <gmock/gmock.h>

#include <random>
#include <ranges>

namespace perdure::kit::external {
namespace {

struct Pages final : Database {
  Result<> check_version(const std::string& /*owner*/, std::int64_t /*version*/) override {
    return {};
  }
  Result<Owner> owner() override { return {}; }
  Result<bool> has_other_session() override { return false; }
  Result<> take_over(const Owner&, const Owner&) override { return {}; }
  Result<> confirm(const Owner&) override { return {}; }
  Result<> commit(const Owner&, const Changes& changes) override {
    for (const auto& [key, value] : changes.pages) {
      EXPECT_TRUE(value ? stored.emplace(key, *value).second : stored.erase(key) == 1);
    }
    return {};
  }
  Result<> read_pages(const Visit& visit) override {
    for (const auto& [key, value] : stored) visit(key, value);
    return {};
  }
  Result<> read_audit(const Visit&) override { return {}; }

  RecordLog::Records stored;
};

std::size_t bytes_in(const RecordLog::Records& records) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : records) bytes += value.size();
  return bytes;
}

TEST(RecordLog, GivesBackTheRecordsAtAnyPointOfASweepAndStaysSmall) {
  std::minstd_rand random(1);
  Pages database;
  RecordLog log;
  RecordLog::Records records;
  for (int commit = 0; commit < 3000; ++commit) {
    Edits edits;
    for (auto left = random() % 20; left > 0; --left) {
      const std::string key = std::to_string(random() % 1000);
      records.erase(key);
      edits[key].reset();
      if (random() % 3 == 0) continue;
      edits[key] = records[key] = std::string(random() % 4000, static_cast<char>(commit));
    }
    ASSERT_TRUE(database.commit({}, {log.pages_for(edits, records)}));

    if (random() % 10 != 0) continue;
    RecordLog restarted;
    ASSERT_TRUE(restarted.read(database).value() == records) << "after commit " << commit;
    ASSERT_LT(bytes_in(database.stored), 6 * bytes_in(records) + (1 << 20));
    if (random() % 10 == 0) log = restarted;
  }
}

TEST(RecordLog, AnyFlippedBitIsDamage) {
  Pages database;
  ASSERT_TRUE(database.commit({}, {RecordLog().pages_for({{"key", "value"}}, {})}));
  for (char& byte : database.stored.begin()->second) {
    for (const char sound = byte; const int bit : std::views::iota(0, 8)) {
      byte = static_cast<char>(sound ^ 1 << bit);
      EXPECT_FALSE(RecordLog().read(database));
      byte = sound;
    }
  }
}

TEST(RecordLog, MissingPageIsDamage) {
  Pages database;
  RecordLog log;
  for (int commit = 0; commit < 3; ++commit)
    ASSERT_TRUE(database.commit({}, {log.pages_for({}, {})}));

  database.stored.erase(std::next(database.stored.begin()));

  EXPECT_THAT(RecordLog().read(database).error().message, ::testing::HasSubstr("damaged"));
}

}  // namespace
}  // namespace perdure::kit::external
