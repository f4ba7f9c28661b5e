#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

constexpr std::uint32_t take_time = 0x900 | PERDURE_OP_READ_BIT;

/// Takes as many seconds as it is told, and answers 1 if it held up the loop for them.
struct Dawdler final : kit::Service {
  explicit Dawdler(World& world) : world(world) {}

  Result<> start(kit::Context&) override { return {}; }
  Result<kit::Object> attach(kit::Context&, std::string_view) override { return kit::Object{7}; }
  Result<Outcome> perform(const kit::Call& call) override {
    // A simulated worker begins a moment after its batch.
    const bool is_on_loop = call.context.wall_time() == world.loop().wall_time();
    if (call.number(0) > 0) world.run_for(std::chrono::seconds(call.number(0)));
    return kit::success({is_on_loop ? 1 : 0});
  }

  World& world;
};

using SlowCalls = WorldTest;

TEST_F(SlowCalls, OneThatStalledTheLoopDoesNotAgainAfterAQuickOne) {
  const TestServer server{world, "custom-0", [this](const Path& folder) {
                            return kit::sqlite::open_program(folder, "custom", [this](auto&) {
                              return std::make_unique<Dawdler>(world);
                            });
                          }};
  Handle root = life.attach(server.name);
  const auto call = [&](int seconds) {
    return life.call(root, make_operation(take_time, {seconds}));
  };
  ASSERT_THAT(call(2), HasNumbers(1));

  call(0);
  EXPECT_THAT(call(2), HasNumbers(0));

  world.run_for(2min);
  call(0);
  EXPECT_THAT(call(0), HasNumbers(1));
}

}  // namespace
}  // namespace perdure::testing
