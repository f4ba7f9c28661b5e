// The pieces of a program's file, when its shard moves in the middle of the upload.

#include <gtest/gtest.h>

#include "process/pins/pins.h"
#include "store/open.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {
namespace {

TEST(Uploading, ANewOwnerDoesNotRefuseTheRestOfALargeFile) {
  Site site{1,
            {.shards = 1,
             .servers = {"ledger-0"},
             .routines = {call_sim::Routine{"ledger-0", 27ms}},
             .log_file_bytes = store::Options().log_file_bytes}};
  ASSERT_TRUE(site.found());

  for (const bool is_last : {false, true}) {
    remote::Request request;
    request.mutable_upload()->set_offset(process::lazy_bytes_min);
    request.mutable_upload()->set_bytes("the rest");
    request.mutable_upload()->set_last(is_last);
    EXPECT_TRUE(site.ask(0, request).has_value());
  }
}

}  // namespace
}  // namespace perdure::joined_sim
