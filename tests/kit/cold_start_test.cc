#include <gtest/gtest.h>

#include <fstream>

#include "kit/sqlite/database.h"
#include "tests/base/scratch_folder.h"

namespace perdure::testing {
namespace {

using kit::sqlite::Database;

std::uint64_t bytes_read_so_far() {
  std::string label;
  std::uint64_t bytes = 0;
  std::ifstream("/proc/thread-self/io") >> label >> bytes;
  return bytes;
}

TEST(ColdStart, AWritersFirstReadOfALargeDatabaseBringsInWhatIsAroundIt) {
  const ScratchFolder scratch;
  const Path file = scratch.path() / "server.db";
  {
    const auto database = Database::open(file, Database::Mode::read_write).value();
    database->script("CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT); BEGIN");
    for (int id = 0; id < 8000; ++id) {
      database->run("INSERT INTO notes VALUES (?, ?)", id, std::string(900, 'a'));
    }
    database->count_commit();
    database->script("COMMIT");
    ASSERT_TRUE(database->checkpoint());
  }
  const auto database = Database::open(file, Database::Mode::read_write).value();
  const auto bytes_read_for = [&](int id) {
    const std::uint64_t before = bytes_read_so_far();
    EXPECT_EQ(database->value<int>("SELECT length(text) FROM notes WHERE id = ?", id), 900);
    return bytes_read_so_far() - before;
  };

  EXPECT_GE(bytes_read_for(4300), 512 << 10);
  EXPECT_LT(bytes_read_for(4301), 16 << 10);
}

}  // namespace
}  // namespace perdure::testing
