#include "store/blobs/transfer.h"

#include <gtest/gtest.h>

namespace perdure::store {
namespace {

/// Its peer takes everything at once.
class QuickLink final : public io::Link {
 public:
  void start(Events) override {}
  void send(std::string_view message) override {
    sent_bytes += message.size();
    if (const auto taken = receiver_.take(message); taken && *taken) arrived.push_back(**taken);
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return 0; }

  std::size_t sent_bytes = 0;
  std::vector<Transfer> arrived;

 private:
  BlobReceiver receiver_;
};

TEST(BlobSender, GivesAQuickLinkOnlyALittleInEachTurnOfTheLoop) {
  const auto bytes = std::make_shared<const std::string>(4 << 20, 'x');
  QuickLink link;
  BlobSender sender;
  for (std::uint64_t number = 0; number < 4; ++number) {
    sender.add({{BlobId{1, number}, bytes}});
    sender.send_some(link);
  }
  while (link.arrived.size() < 4) {
    const std::size_t sent = std::exchange(link.sent_bytes, 0);
    ASSERT_GT(sent, 0);
    ASSERT_LT(sent, 1 << 20);
    sender.on_drained(link);
  }

  EXPECT_EQ(*link.arrived.back().blob.bytes, *bytes);
}

}  // namespace
}  // namespace perdure::store
