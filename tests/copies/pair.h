#pragma once

#include "kit/copies/transfer.h"
#include "tests/copies/writer.h"

namespace perdure::testing {

/// A primary and one standby.
struct CopyPair : ::testing::Test {
  CopyPair() {
    fake_disk() = {};
    EXPECT_THAT(Copy::open(primary, volume), IsOk());
    writer.emplace(primary, 1);
  }

  /// One batch, which both then flush.
  Result<> run(const std::function<Result<>(Database&)>& operation) {
    Result<> done = writer->run(operation);
    std::vector<kit::Replication::Record> records;
    writer->send(records);
    for (const auto& record : records) {
      writer->replication().set_committed(record.stamp.index);
      EXPECT_THAT(copy->apply(record.bytes), IsOk());
    }
    EXPECT_THAT(writer->backend().flush(), IsOk());
    EXPECT_THAT(copy->flush(), IsOk());
    return done;
  }

  Result<> write(std::uint64_t object, std::uint64_t offset, std::string_view bytes) {
    return run([&](Database& database) { return database.objects().write(object, offset, bytes); });
  }

  Result<> truncate(std::uint64_t object, std::uint64_t size) {
    return run([&](Database& database) { return database.objects().truncate(object, size); });
  }

  static Result<std::string> read(const Path& folder, std::uint64_t object, std::uint64_t offset,
                                  std::size_t size) {
    const auto database = TRY(kit::copies::Folder(folder).open_database(Database::Mode::read_only));
    return database->objects().read(object, offset, size);
  }

  Result<> reseed_standby(const std::function<void()>& after_step = [] {}) const {
    using namespace kit::copies;
    TRY(copy->condemn("a test says so"));
    {
      const auto source = TRY(SeedSource::open(Folder(primary), volume, 0));
      const auto sink = TRY(SeedSink::open(Folder(standby)));
      for (std::optional request = SeedRequest(); request;) {
        request = TRY(sink->take(TRY(source->serve(*request))));
        after_step();
      }
    }
    TRY(copy->on_fetched());
    copy->set_mark(0);
    if (const Copy::Job job = copy->take_job()) job();
    TRY(copy->flush());
    return Folder(standby).check_whole();
  }

  ScratchFolder scratch;
  const Path primary = scratch.path() / "primary";
  const Path standby = scratch.path() / "standby";
  std::optional<Writer> writer;
  std::unique_ptr<Copy> copy = Copy::open(standby, volume).value();
};

}  // namespace perdure::testing
