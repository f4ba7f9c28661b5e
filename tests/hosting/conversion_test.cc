#include <gtest/gtest.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

using volumes::Request;

TEST(Conversions, OneIsTakenBackEvenOnAMemberThatWasAway) {
  Site site(1);
  constexpr std::size_t converted = volume_count;
  Request request;
  request.set_kind(Request::CREATE);
  request.mutable_settings()->set_is_stopped(true);
  request.set_source("console:1");
  request.mutable_source_stamp()->set_index(1);
  site.ask(request, converted);
  const auto count_copies = [&] {
    return std::ranges::count_if(std::array{1, 2, 3, 4}, [&](std::size_t node) {
      return exists(site.folder_of(node, converted));
    });
  };
  ASSERT_TRUE(site.await([&] { return count_copies() == 4; }));
  site.nodes[site.owner().value()].cut_power();

  EXPECT_EQ(site.ask(Request::REVERT, converted).listing().volumes_size(), 0);

  site.mend();
  EXPECT_TRUE(site.await([&] { return count_copies() == 0; }));
  EXPECT_TRUE(site.await_replies());
}

TEST(Conversions, AVolumeThatHasServedIsNeverTakenBack) {
  Site site(1);
  site.ask(Request::CONFIGURE, 0, true);

  EXPECT_EQ(site.ask(Request::REVERT, 0).listing().volumes_size(), 1);

  site.ask(Request::CONFIGURE, 0, false);
  EXPECT_TRUE(site.await_replies());
}

}  // namespace
}  // namespace perdure::hosting::testing
