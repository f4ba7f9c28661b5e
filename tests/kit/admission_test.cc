#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// Has work outside its folder at each start.
struct Redoer final : kit::Service {
  explicit Redoer(std::string& trace) : trace(trace) {}

  Result<> start(kit::Context&) override { return {}; }
  bool awaits_admission() const override { return !has_redone; }
  Result<> on_admitted(kit::Context&) override {
    has_redone = true;
    trace += "redo ";
    return {};
  }
  Result<kit::Object> attach(kit::Context&, std::string_view) override {
    trace += "attach ";
    return kit::Object{7};
  }
  Result<Outcome> perform(const kit::Call& call) override { return kit::unsupported(call); }

  std::string& trace;
  bool has_redone = false;
};

struct Admission : WorldTest {
  std::string trace;
  TestServer server{world, "custom-0", [this](const Path& folder) {
                      return kit::sqlite::open_program(folder, "custom", [this](auto&) {
                        return std::make_unique<Redoer>(trace);
                      });
                    }};
};

TEST_F(Admission, TheRestOfAStartComesBeforeTheFirstCall) {
  life.attach(server.name);
  EXPECT_EQ(trace, "redo attach ");
}

TEST_F(Admission, TheRestOfAStartWaitsForItAndThenNeedsNoCall) {
  world.names.frozen = true;
  server.restart();
  trace.clear();
  world.run_for(10s);
  EXPECT_EQ(trace, "");

  world.names.last_registration.on_accepted();
  world.run_for(1s);
  EXPECT_EQ(trace, "redo ");
}

}  // namespace
}  // namespace perdure::testing
