#include "outside/grants.h"

#include <gtest/gtest.h>

#include "calls/protocol.h"
#include "perdure/ops.h"

namespace perdure::outside {
namespace {

Grants grants_of(std::initializer_list<const char*> texts) {
  Spec spec;
  for (const char* text : texts) spec.add_grants(text);
  return Grants(spec);
}

Result<> call(const Grants& grants, std::uint32_t code,
              std::initializer_list<std::string_view> names) {
  return grants.check_call("ledger-0", calls::make_operation(code, {}, names));
}

TEST(Grants, APatternWithAClassStillGrantsWholeServers) {
  const Grants grants = grants_of({"ledger-[[:digit:]]"});
  EXPECT_TRUE(grants.has_all_of("ledger-0"));
  EXPECT_FALSE(grants.check_attach("ledger-10"));
}

TEST(Grants, APartialOneTakesNothingFromAWholeOne) {
  EXPECT_TRUE(call(grants_of({"ledger-0:account=a", "ledger-*"}), PERDURE_OP_OPEN_ACCOUNT, {"b"}));
}

TEST(Grants, OneServersRightsAreNotAnothers) {
  const Grants grants = grants_of({"ledger-0:account=a", "ledger-1:account=b"});
  EXPECT_FALSE(call(grants, PERDURE_OP_BALANCE, {"b"}));
  EXPECT_FALSE(grants.has_all_of("ledger-0"));
}

TEST(Grants, ARefusalNamesTheGrantThatIsLacking) {
  const Result<> paid = call(grants_of({"*:account=a:b=c"}), PERDURE_OP_TRANSFER, {"a:b=c", "d"});
  ASSERT_FALSE(paid);
  EXPECT_TRUE(paid.error().message.ends_with("--grant ledger-0:payee=d"));
}

TEST(Grants, NoOtherFormOfACallReachesAnotherAccount) {
  const Grants grants = grants_of({"ledger-0:account=a"});
  EXPECT_TRUE(call(grants, PERDURE_OP_ENTRIES, {"a"}));
  EXPECT_TRUE(call(grants, PERDURE_OP_OPENINGS, {"", "a"}));

  EXPECT_FALSE(call(grants, PERDURE_OP_ENTRIES, {}));
  EXPECT_FALSE(call(grants, PERDURE_OP_OPENINGS, {"a", ""}));
  EXPECT_FALSE(call(grants, PERDURE_OP_BALANCE, {std::string_view("a\0b", 3)}));
  EXPECT_FALSE(call(grants, +PERDURE_OP_TRANSFER | PERDURE_OP_WAIT_BIT, {"b", "a"}));
  EXPECT_FALSE(call(grants, PERDURE_OP_OPEN_ACCOUNT, {"a"}));
  EXPECT_FALSE(call(grants, PERDURE_OP_LEASE_ACQUIRE, {"a"}));
  EXPECT_FALSE(call(grants, PERDURE_OP_NEXT_MESSAGE, {}));
}

}  // namespace
}  // namespace perdure::outside
