#include "store/blobs/transfer.h"

#include <gtest/gtest.h>

#include "sim/machine.h"

namespace perdure::store {
namespace {

/// Its peer takes everything at once.
class QuickLink final : public io::Link {
 public:
  void start(Events) override {}
  void send(std::string_view message) override {
    sent_bytes += message.size();
    on_sent();
    if (const auto taken = receiver_.take(message); taken && *taken) arrived.push_back(**taken);
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return 0; }

  std::function<void()> on_sent = [] {};
  std::size_t sent_bytes = 0;
  std::vector<Transfer> arrived;

 private:
  BlobReceiver receiver_;
};

class BlobSenders : public ::testing::Test {
 protected:
  sim::World world{1};
  sim::Latency latency;
  sim::Loop loop{world.clock, world.chance, latency};
  SendQueue turns{loop};
  std::array<QuickLink, 3> links;
  std::array<BlobSender, 3> senders{{{turns, links[0]}, {turns, links[1]}, {turns, links[2]}}};
  Bytes bytes = std::make_shared<const std::string>(4 << 20, 'x');

  [[nodiscard]] std::size_t sent_bytes() const {
    return links[0].sent_bytes + links[1].sent_bytes + links[2].sent_bytes;
  }
};

TEST_F(BlobSenders, TogetherHoldUpOtherWorkForOneChunk) {
  std::size_t most_between = 0;
  for (QuickLink& link : links) {
    link.on_sent = [&] {
      loop.post([&, before = sent_bytes()] {
        most_between = std::max(most_between, sent_bytes() - before);
      });
    };
  }
  for (BlobSender& sender : senders) sender.add({{BlobId{1, 1}, bytes}, Urgency::background});
  world.clock.run_for(1s);

  EXPECT_LE(most_between, 128 << 10);
  for (const QuickLink& link : links) {
    ASSERT_EQ(link.arrived.size(), 1);
    EXPECT_TRUE(*link.arrived[0].blob.bytes == *bytes);
  }
}

TEST_F(BlobSenders, LetAnUrgentBlobGoFirst) {
  std::size_t sent_before = 0;
  links[2].on_sent = [&] { sent_before = links[0].sent_bytes; };
  senders[0].add({{BlobId{1, 1}, bytes}, Urgency::bulk});
  senders[2].add({{BlobId{1, 2}, std::make_shared<const std::string>("now")}});
  world.clock.run_for(1s);

  EXPECT_EQ(links[2].arrived.size(), 1);
  EXPECT_EQ(sent_before, 0);
}

TEST_F(BlobSenders, LetUrgentBlobsPassTheOthersOnTheirLinkThatHaveNotBegun) {
  for (const std::uint64_t number : {1, 2})
    senders[0].add({{{1, number}, bytes}, Urgency::background});
  links[0].on_sent = [&, is_first = true]() mutable {
    if (!std::exchange(is_first, false)) return;
    loop.post([&] {
      for (const std::uint64_t number : {3, 4}) senders[0].add({{{1, number}, bytes}});
    });
  };
  world.clock.run_for(1s);

  std::vector<std::uint64_t> order;
  for (const Transfer& transfer : links[0].arrived) order.push_back(transfer.blob.id.low);
  EXPECT_EQ(order, (std::vector<std::uint64_t>{1, 3, 4, 2}));
}

}  // namespace
}  // namespace perdure::store
