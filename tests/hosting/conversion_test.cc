#include <gtest/gtest.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

using volumes::Request;

constexpr std::size_t converted = volume_count;

void begin_conversion(Site& site) {
  Request request;
  request.set_kind(Request::CREATE);
  request.mutable_settings()->set_is_stopped(true);
  request.set_source("console:1");
  request.mutable_source_stamp()->set_index(1);
  site.ask(request, converted);
}

TEST(Conversions, OneIsTakenBackEvenOnAMemberThatWasAway) {
  Site site(1);
  begin_conversion(site);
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

TEST(Conversions, TheLogIsTrimmedToASummaryFromBeforeOneWasTakenBack) {
  Site site(1);
  site.nodes[4].cut_power();
  begin_conversion(site);
  site.run_for(1s);
  site.set_writes(0);
  site.run_for(2s);
  const std::size_t log_bytes = site.log_bytes();
  site.ask(Request::REVERT, converted);

  site.mend();

  EXPECT_TRUE(site.await([&] { return site.log_bytes() < log_bytes; }));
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
