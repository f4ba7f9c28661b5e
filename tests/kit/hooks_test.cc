#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

enum Code : std::uint32_t {
  plain = 0x900,
  barrier,
  follower,
  halting,
  chore,
  doubtful,
  restless,
  outdated,
  parked,
  bulky
};

/// Writes down what the kit asks of it.
struct Recorder final : kit::Service {
  Recorder(std::string& trace, const bool& apply_fails) : trace(trace), apply_fails(apply_fails) {}

  Result<> start(kit::Context&) override { return note("start"); }
  Result<kit::Object> attach(kit::Context&, std::string_view) override { return kit::Object{7}; }
  Result<Outcome> perform(const kit::Call& call) override {
    if (call.code() == outdated) return fail(ESTALE);
    if (call.code() == bulky && !trace.contains("freed")) {
      call.context.wait_for_room();
      return fail(ENOSPC);
    }
    if (call.code() == barrier) call.context.end_batch();
    if (call.code() == halting) call.context.halt({ENOSPC, "a sync failed"});
    if (call.code() == doubtful) {
      call.context.answer_later();
      unconfirmed = {call.holder, call.sequence};
    }
    chores |= call.code() == chore;
    TRY(note(call.string(0)));
    if (call.code() == restless && trace.size() < 1000) {
      call.context.wake_all(7);
      return fail(EAGAIN);
    }
    return kit::success();
  }
  void close(kit::Context&, const kit::Holder&, const kit::Object& object) override {
    std::ignore = note(fmt::format("close-{}", object.id));
  }
  void end_process(kit::Context&, ProcessId) override { std::ignore = note("end"); }
  bool must_follow_commit(const kit::Call& call) override { return call.code() == follower; }
  bool must_wait(const kit::Call& call) override {
    // A simulated loop would otherwise wait for it in real time.
    if (call.code() == parked) call.context.waker()();
    return call.code() == parked;
  }
  Result<> after_commit() override {
    if (apply_fails) return fail(EIO, "cannot apply");
    return trace.ends_with("| ") ? Result<>() : note("|");
  }
  /// The first try is withdrawn, and the second fails.
  void confirm(kit::Context& context) override {
    const auto call = std::exchange(unconfirmed, {});
    if (!call) return;
    context.overrule(call->first, call->second,
                     ++tries == 1 ? std::nullopt : std::optional(calls::refusal(EEXIST)));
  }
  bool has_chores() const override { return chores; }
  Result<> do_chores(kit::Context&) override {
    chores = false;
    return note("chores");
  }

  Result<> note(std::string_view event) {
    trace += fmt::format("{} ", event);
    return {};
  }

  std::string& trace;
  const bool& apply_fails;
  bool chores = false;
  std::optional<std::pair<kit::Holder, std::uint64_t>> unconfirmed;
  int tries = 0;
};

struct Hooks : WorldTest {
  CallId start(Code code, std::string_view label) {
    return life.start(root, make_operation(code, {}, {label}));
  }

  std::string trace;
  bool apply_fails = false;
  TestServer server{world, "custom-0", [this](const Path& folder) {
                      return kit::sqlite::open_program(folder, "custom", [this](auto&) {
                        return std::make_unique<Recorder>(trace, apply_fails);
                      });
                    }};
  Handle root = life.attach(server.name);
};

TEST_F(Hooks, BarrierEndsItsBatchAndAFollowerStartsOne) {
  start(plain, "a");
  start(barrier, "b");
  start(follower, "c");
  start(plain, "d");
  life.wait(start(follower, "e"));

  EXPECT_EQ(trace, "start | a b | c d | e | ");
}

TEST_F(Hooks, CallsBehindAParkedOneHoldUpNoOtherProcessOfTheirNode) {
  Life neighbour(node);
  Handle own = neighbour.attach(server.name);
  start(parked, "a");
  for (int count = 0; count < 300; ++count) start(plain, "b");

  for (int count = 0; count < 300; ++count) {
    ASSERT_THAT(neighbour.call(own, make_operation(plain, {}, {"c"})), Succeeds());
  }
  EXPECT_THAT(trace, Not(HasSubstr("b")));
}

TEST_F(Hooks, WritesThatWaitForRoomHoldUpNoOtherHandleOfTheirProcess) {
  Handle other = life.attach(server.name);
  std::vector<CallId> writes;
  while (writes.size() < 100) writes.push_back(start(bulky, "a"));
  world.run_for(10s);
  EXPECT_FALSE(life.answered(writes.front()));

  ASSERT_THAT(life.call(other, make_operation(plain, {}, {"freed"})), Succeeds());

  for (const CallId write : writes) EXPECT_THAT(life.wait(write), Succeeds());
}

TEST_F(Hooks, AServicesOwnStaleRefusalSparesTheHandle) {
  const Outcome outcome = life.wait(start(outdated, "a"));

  EXPECT_THAT(outcome, FailsWith(ESTALE));
  EXPECT_TRUE(outcome.spares_handle());
}

TEST_F(Hooks, CallsThatWaitDoNotWakeEachOther) {
  Handle second = life.attach(server.name);

  life.start(root, make_operation(+restless | PERDURE_OP_WAIT_BIT, {}, {"a"}));
  life.start(second, make_operation(+restless | PERDURE_OP_WAIT_BIT, {}, {"b"}));
  world.run_for(1s);

  EXPECT_EQ(trace, "start | a b | ");
}

TEST_F(Hooks, OtherHandlesPassACallThatIsPutOffButItsOwnAndItsEndingDoNot) {
  Life other(node);
  Handle theirs = other.attach(server.name);
  start(plain, "a");
  start(follower, "b");
  start(plain, "c");
  other.start(theirs, make_operation(plain, {}, {"x"}));
  world.loop().post([&] {
    // As a farewell does, it gives up the calls that have left, and sends the ending behind them.
    life.session.reset();
  });
  Life farewell(node, life.caller);
  farewell.wait(farewell.end(server.name));

  EXPECT_EQ(trace, "start | a x | b c end | ");
}

TEST_F(Hooks, RepliesWaitForTheWorkAfterACommitWhichARestartRedoes) {
  apply_fails = true;
  const CallId call = start(plain, "a");
  world.run_for(1s);
  EXPECT_TRUE(server.fatal);
  EXPECT_FALSE(life.answered(call));

  apply_fails = false;
  server.restart();

  EXPECT_THAT(life.wait(call), Succeeds());
  EXPECT_EQ(trace, "start | a start | ");
}

TEST_F(Hooks, HaltCommitsNothingOfItsBatch) {
  start(plain, "a");
  start(halting, "b");
  world.run_for(1s);

  EXPECT_EQ(server.fatal->message, "a sync failed");
  EXPECT_EQ(server.count("kit_completions"), 0);
}

TEST_F(Hooks, AHeldBackReplyAndItsRepeatsCarryTheOverrulingOutcome) {
  Handle checkpoint = root;
  const CallId call = start(doubtful, "a");
  EXPECT_THAT(life.wait(start(plain, "b")), Succeeds());
  EXPECT_THAT(life.wait(call), FailsWith(EEXIST));
  EXPECT_THAT(life.call(checkpoint, make_operation(doubtful, {}, {"a"})), FailsWith(EEXIST));

  EXPECT_EQ(trace, "start | a | a | b | ");
  EXPECT_EQ(server.count(fmt::format("audit WHERE kind = 'write' AND error = {}", EEXIST)), 1);
}

TEST_F(Hooks, ChoresRunWithNoFurtherCalls) {
  start(chore, "a");
  world.run_for(10s);

  EXPECT_EQ(trace, "start | a | chores | ");
}

TEST_F(Hooks, RepeatedCloseReachesTheServiceOnce) {
  Handle checkpoint = root;
  life.call(root, make_operation(PERDURE_OP_CLOSE));
  life.call(checkpoint, make_operation(PERDURE_OP_CLOSE));

  EXPECT_EQ(trace, "start | close-7 | ");
}

}  // namespace
}  // namespace perdure::testing
