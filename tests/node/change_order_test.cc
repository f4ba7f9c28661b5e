#include "node/change_order.h"

#include <gtest/gtest.h>

namespace perdure::node {
namespace {

remote::Request request_for(const std::string& name, const ChangeOrder& order) {
  remote::Request request;
  request.set_name(name);
  *request.mutable_view() = order.view();
  return request;
}

TEST(ChangeOrder, ACopyThatItsRepeatHasOvertakenIsVoid) {
  ChangeOrder order(Ballot{3});
  remote::Request late = request_for("job", order);
  remote::Request repeat = late;
  remote::Request unrelated = request_for("other", order);

  EXPECT_TRUE(order.admit(repeat));
  EXPECT_FALSE(order.admit(late));
  EXPECT_TRUE(order.admit(unrelated));
}

TEST(ChangeOrder, ARequestTakesFurtherStepsUntilAnotherComesBetween) {
  ChangeOrder order(Ballot{3});
  remote::Request pause = request_for("job", order);
  EXPECT_TRUE(order.admit(pause));
  EXPECT_TRUE(order.admit(pause));

  remote::Request resume = request_for("job", order);
  EXPECT_TRUE(order.admit(resume));
  EXPECT_FALSE(order.admit(pause));
}

TEST(ChangeOrder, ARequestToAnEarlierOwnerIsVoid) {
  remote::Request late = request_for("job", ChangeOrder(Ballot{3}));
  EXPECT_FALSE(ChangeOrder(Ballot{5}).admit(late));
}

TEST(ChangeOrder, ACopyStaysVoidAfterItsNameIsForgotten) {
  ChangeOrder order(Ballot{3});
  remote::Request late = request_for("job", order);
  remote::Request repeat = late;
  ASSERT_TRUE(order.admit(repeat));
  for (std::size_t i = 0; i <= ChangeOrder::names_max; ++i) {
    remote::Request other = request_for(std::to_string(i), order);
    ASSERT_TRUE(order.admit(other));
  }
  EXPECT_FALSE(order.admit(late));
}

}  // namespace
}  // namespace perdure::node
