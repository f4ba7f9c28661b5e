// Once it is warm, a call allocates nothing between its table and the link, in either direction.

#include <gtest/gtest.h>

#include <cstdlib>

#include "calls/channel.h"
#include "calls/gate.h"
#include "net/loop.h"
#include "process/calls/call_table.h"
#include "tests/calls/unconnected_client.h"

namespace {
thread_local std::size_t allocations = 0;
}

[[gnu::noinline]] void* operator new(std::size_t size) {
  ++allocations;
  return std::malloc(size);
}
void* operator new(std::size_t size, const std::nothrow_t&) noexcept { return operator new(size); }
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t) noexcept { std::free(block); }

namespace perdure::process {
namespace {

/// A network of one link, which keeps the last message.
struct Wire final : io::Network {
  struct End final : io::Link {
    explicit End(Wire& wire) : wire(wire) {}
    void start(Events events) override { wire.events = std::move(events); }
    void send(std::string_view message) override { wire.sent = message; }
    std::size_t backlog_bytes() const override { return 0; }
    std::string& begin_message() override { return wire.sent.erase(); }
    void end_message(Duration) override {}
    Wire& wire;
  };

  std::unique_ptr<io::Link> dial(const io::Address&, std::string_view) override {
    return std::make_unique<End>(*this);
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address&) override { return fail(ENOTSUP); }

  io::Link::Events events;
  std::string sent;
};

TEST(Allocations, AWarmCallMakesNone) {
  net::Loop loop;
  io::Deferred stop(loop, [&] { loop.stop(); });
  Wire wire;
  // On a busy machine two rounds can share a message, and this buffer is not the product's.
  wire.sent.reserve(4096);
  calls::Channel channel(loop, wire, "ledger-0");
  names::Entry entry;
  entry.set_volume(VolumeId::random().bytes());
  entry.set_address("host:1");
  channel.announce(entry);

  KnownServers servers;
  SavedCalls saved;
  calls::Capability capability;
  capability.set_volume(entry.volume());
  (*saved.mutable_handles())[1].set_capability(calls::encode(capability));
  CallTable table(ProcessId::random(), servers, saved);
  testing::UnconnectedClient client(loop);
  testing::NotingSender sender;
  const calls::Caller caller{.name = "a-name-that-is-too-long-to-be-inline"};
  calls::Route route{channel, caller, sender};
  calls::Gate gate(loop, client, caller, sender, true);

  const std::string text(100, 'x');
  const calls::Operation transfer = calls::make_operation(PERDURE_OP_TRANSFER, {5}, {text, text});
  calls::ToClient reply;
  reply.set_finished(1);
  *reply.add_answers()->mutable_outcome() = calls::success({1, 2, 3}, {text});
  Entry::Answered answered;
  Mark mark;
  constexpr std::size_t rounds = 100;
  constexpr std::size_t warming_rounds = 10;
  sender.answered.reserve(rounds);

  for (std::size_t round = 1; round <= rounds; ++round) {
    reply.mutable_answers(0)->set_ticket(round);
    const std::string bytes = calls::encode(reply);
    const std::size_t before = allocations;

    Call& call = table.add(table.prepare(HandleId{1}, transfer));
    gate.admit(call, route, mark = mark.next());
    gate.on_committed(mark);
    stop.schedule();
    loop.run();
    wire.events.on_message(bytes);
    answered.set_outcome(call.reply);
    gate.retire(call, mark = mark.next());
    table.answer(call, answered);
    const std::size_t answer_bytes = calls::string_bytes(call.answer.outcome);
    table.erase(call.id);

    const std::size_t made = allocations - before;
    ASSERT_EQ(answer_bytes, text.size());
    ASSERT_TRUE(round <= warming_rounds || made == 0) << made << " in round " << round;
  }
  calls::ToServer last;
  ASSERT_TRUE(last.ParseFromString(wire.sent));
  EXPECT_EQ(last.calls_size(), 1);
  EXPECT_EQ(last.settles_size(), 1);
}

}  // namespace
}  // namespace perdure::process
