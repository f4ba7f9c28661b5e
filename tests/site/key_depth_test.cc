#include "site/config/key_depth.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>

namespace perdure::site {
namespace {

std::string dotted(std::size_t parts, const std::string& part = "a") {
  std::string key = part;
  while (--parts > 0) key += "." + part;
  return key;
}

TEST(KeyDepth, ADeepKeyIsFoundWhereverItStands) {
  for (const char* part : {"a", R"("=,#")", "'\\'", R"("\"")", " '' "}) {
    const std::string key = dotted(key_parts_max + 1, part);
    EXPECT_EQ(line_of_deep_key("x = 1\n" + key + " = 1"), 2);
    EXPECT_EQ(line_of_deep_key("# it's\r\n[[" + key + "]]"), 2);
    EXPECT_EQ(line_of_deep_key("x = {y = '''\n'''', " + key + " = 1}"), 2);
    EXPECT_EQ(line_of_deep_key(dotted(key_parts_max, part) + " = 1.5"), std::nullopt);
  }
}

TEST(KeyDepth, DotsInValuesAndCommentsDoNotCount) {
  const std::string dots = dotted(100);
  for (const char* quote : {"'", "\"", "'''", R"(""")"})
    EXPECT_EQ(line_of_deep_key(fmt::format("x = {0}{1}{0} # {1}", quote, dots)), std::nullopt);
  EXPECT_EQ(line_of_deep_key("x = \"\"\"\n\"\n" + dots + "\n\"\"\""), std::nullopt);
  EXPECT_EQ(line_of_deep_key("x = [" + dotted(100, "1,1") + "]"), std::nullopt);
  EXPECT_EQ(line_of_deep_key("x = \"\\"), std::nullopt);
}

}  // namespace
}  // namespace perdure::site
