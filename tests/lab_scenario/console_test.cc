#include "lab/scenario/console.h"

#include <gmock/gmock.h>

#include "tests/base/scratch_folder.h"

namespace perdure::lab {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(SiteFile, KeepsItsIdWhenItIsWrittenAgain) {
  const testing::ScratchFolder folder;
  const Console console(folder.path(), folder.path());
  const auto write = [&](const char* socket) {
    const Console::Place place{"10.0.0.1", folder.path(), socket};
    EXPECT_TRUE(console.write_site_file({{"machine-0", "rack-0", {"node-0"}}}, {place}, {}));
    return read_file(console.site_file()).value();
  };
  ASSERT_TRUE(replace_file(console.site_file(), "id = \"00000000000000ab\"\n" + write("earlier")));

  const std::string text = write("later");

  EXPECT_THAT(text, HasSubstr("00000000000000ab"));
  EXPECT_THAT(text, Not(HasSubstr("earlier")));
}

}  // namespace
}  // namespace perdure::lab
