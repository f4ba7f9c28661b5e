#include "files/mounts/write_behind.h"

#include <gmock/gmock.h>

#include "files/tree/services.h"
#include "perdure/ops.h"
#include "tests/files/fake_outside.h"

namespace perdure::testing {
namespace {

/// Answers nothing, and keeps the bytes of the writes in the order in which they leave.
class HoldingOutside final : public FakeOutside {
 public:
  HoldingOutside() : FakeOutside("/", 1) {}

  Result<CallId> call(HandleId handle, const calls::Operation& write) override {
    const CallId id = TRY(call_soon(handle, write));
    hasten(id);
    return id;
  }
  Result<CallId> call_soon(HandleId, const calls::Operation& write) override {
    last_ = last_.next();
    held_[last_] = write.strings(0);
    return last_;
  }
  bool extend(CallId id, std::string_view bytes) override {
    if (!held_.contains(id)) return false;
    held_[id] += bytes;
    return true;
  }
  void hasten(CallId id) override {
    if (const auto held = held_.extract(id)) left += held.mapped();
  }

  std::string left;

 private:
  CallId last_;
  std::map<CallId, std::string> held_;
};

TEST(WriteBehind, NoWriteOvertakesABurstToAnotherFileOfItsServer) {
  HoldingOutside outside;
  files::WriteBehind writes(outside);
  writes.set_author({1, 1});
  const std::string order = "aaaaaaaaaaaabaaabbbbbbbbbbbba";

  for (const char name : order) {
    const std::uint64_t file = static_cast<unsigned char>(name);
    const auto append = files::make_operation(PERDURE_OP_APPEND, {}, {std::string(1, name)});
    ASSERT_TRUE(writes.start({HandleId{file}, {1, file}}, append, false));
  }

  EXPECT_EQ(outside.left + 'a', order);
}

}  // namespace
}  // namespace perdure::testing
