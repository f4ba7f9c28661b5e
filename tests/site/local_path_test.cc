#include "site/config/local_path.h"

#include <gtest/gtest.h>

namespace perdure::site {
namespace {

TEST(LocalPath, WhatOtherToolsTakeForAnotherPlaceIsRefused) {
  for (const char* typed :
       {"s3://bucket/site", "S3://bucket", "gs:/bucket", "file:///backups", "nas:/backups",
        "nas:", "remote:bucket/site", "me@nas2:2027", "10.0.0.1:/backups", "[::1]:/backups", "-",
        "~/backups", "10.0.0.1:9000/bucket", "nas1:2027-backups", R"(\\nas\share)"}) {
    EXPECT_FALSE(check_is_local_path(typed)) << typed;
  }
}

TEST(LocalPath, ALocalNameMayHaveAColon) {
  for (const char* typed : {"backup", "backup-2027-01-10T02:00:00", "./s3://bucket", "/mnt/a:b",
                            "daily/nas:1", "./-", "~old", "."}) {
    EXPECT_TRUE(check_is_local_path(typed)) << typed;
  }
}

}  // namespace
}  // namespace perdure::site
