#include "guest/memory/open_pages.h"

#include <gtest/gtest.h>

namespace perdure::guest {
namespace {

constexpr image::Address mib = 1 << 20;

TEST(OpenPages, OnlyMemoryThatIsDenselyWrittenTwiceInARowIsLeftOpen) {
  OpenPages open;
  open.on_checkpoint(image::Ranges{{mib, 3 * mib}, {8 * mib, 8 * mib + 4096}});
  EXPECT_TRUE(open.ranges().empty());

  open.on_checkpoint(image::Ranges{{2 * mib, 4 * mib}, {8 * mib, 8 * mib + 4096}});

  EXPECT_EQ(open.ranges(), (image::Ranges{{2 * mib, 3 * mib}}));
}

TEST(OpenPages, WhatIsNoLongerWrittenIsSoonProtectedAgain) {
  const image::Ranges heap{{mib, 2 * mib}};
  OpenPages open;
  open.on_checkpoint(heap);
  open.on_checkpoint(heap);

  int copies = 0;
  for (; !open.ranges().empty() && copies < 100; ++copies) open.on_checkpoint(open.for_last_scan());

  EXPECT_LE(copies, 12);
}

}  // namespace
}  // namespace perdure::guest
