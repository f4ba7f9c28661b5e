#include "files/tree/listing.h"

#include <dirent.h>
#include <gtest/gtest.h>

#include <cstring>

namespace perdure::testing {
namespace {

/// An open folder whose names are the numbers from `first_` to `end_`.
class PlaceInAFolder : public ::testing::Test {
 protected:
  [[nodiscard]] static std::string name_of(int number) { return fmt::format("{:0200}", number); }

  /// The name, that of the error, or nothing at the end.
  std::string read() {
    const auto fetch = [&](const std::string& after) {
      files::Page page{.more = true};
      for (int next = after.empty() ? first_ : std::max(first_, std::stoi(after) + 1);
           next < end_ && page.entries.size() < 1000; ++next) {
        page.entries.push_back({name_of(next), DT_REG, 1});
      }
      return page;
    };
    const auto entry = listing_.peek(fetch, 1, [] { return std::vector<host::Entry>{}; }, true);
    if (!entry) return ::strerrorname_np(entry.error().code);
    if (*entry == nullptr) return "";
    std::string name = (*entry)->name;
    place_ = listing_.advance(place_, &recent_);
    return name;
  }
  void seek(std::uint64_t place) {
    listing_.seek(place_ = place, &recent_);
    const files::SavedListing saved = std::exchange(listing_, {}).save();
    ASSERT_TRUE(listing_.restore(saved));
  }
  /// Notes the place behind the first file, removes that, reads to the end, and goes back.
  void return_to_the_second_of(int count) {
    end_ = count;
    while (read() != name_of(0)) continue;
    const std::uint64_t noted = place_;
    first_ = 1;
    while (!read().empty()) continue;
    seek(noted);
  }

  files::RecentNames recent_;
  files::Listing listing_;
  std::uint64_t place_ = 0;
  int first_ = 0;
  int end_ = 0;
};

TEST_F(PlaceInAFolder, OutlastsARemovalHoweverFarTheReaderHasGoneOn) {
  return_to_the_second_of(100'000);

  EXPECT_EQ(read(), name_of(1));
}

TEST_F(PlaceInAFolder, MeansTheSameToAnotherOpening) {
  end_ = 3000;
  while (read() != name_of(2500)) continue;
  const std::uint64_t noted = place_;
  const auto read_in_another = [&](int first) {
    first_ = first;
    listing_ = {};
    seek(noted);
    return read();
  };

  EXPECT_EQ(read_in_another(2501), name_of(2501));
  EXPECT_EQ(read(), name_of(2502));
  // As in another process.
  recent_ = {};
  EXPECT_EQ(read_in_another(100), name_of(2501));
  EXPECT_EQ(read_in_another(2501), "EOVERFLOW");
}

TEST_F(PlaceInAFolder, ThatHadToBeForgottenGivesAnErrorAndSkipsNothing) {
  return_to_the_second_of(150'000);

  EXPECT_EQ(read(), "EOVERFLOW");
  EXPECT_EQ(read(), "EOVERFLOW");
  seek(140'002);
  EXPECT_EQ(read(), name_of(140'000));
  seek(0);
  EXPECT_EQ(read(), ".");
}

}  // namespace
}  // namespace perdure::testing
