#include "calls/reply.h"

#include <gtest/gtest.h>

#include <random>

namespace perdure::calls {
namespace {

std::string sample() {
  ToClient message;
  message.mutable_position()->set_incarnation(3);
  message.mutable_position()->set_nonce(UINT64_MAX);
  message.mutable_position()->set_commit(1'000'000);
  message.set_finished(2);
  message.set_credit(256);
  for (const int ticket : {7, 300}) {
    Answer& answer = *message.add_answers();
    answer.set_ticket(ticket);
    answer.set_kind(ticket == 7 ? Answer::OUTCOME : Answer::FENCED);
    *answer.mutable_outcome() = success({-1, ticket}, {"bytes"});
  }
  return encode(message);
}

TEST(Replies, AreReadAsProtobufReadsThemEvenWhenDamaged) {
  std::minstd_rand random(1);
  int compared = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string bytes = sample();
    if (round % 2 == 1) bytes.resize(1 + random() % bytes.size());
    if (round > 0) bytes[random() % bytes.size()] = static_cast<char>(random());
    Reply reply;
    ToClient message;
    if (!reply.parse(bytes) || !message.ParseFromString(bytes)) continue;
    ++compared;
    EXPECT_EQ(std::tuple(reply.incarnation, reply.nonce, reply.commit),
              std::tuple(message.position().incarnation(), message.position().nonce(),
                         message.position().commit()));
    EXPECT_EQ(std::tuple(reply.finished, reply.credit, reply.refusal),
              std::tuple(message.finished(), message.credit(), message.refusal()));
    ASSERT_EQ(reply.answers.size(), message.answers_size());
    for (int index = 0; const auto& answer : reply.answers) {
      EXPECT_EQ(answer.ticket.value(), message.answers(index).ticket());
      EXPECT_EQ(answer.kind, message.answers(index++).kind());
    }
  }
  EXPECT_GT(compared, 1000);
}

TEST(Replies, OneThatIsCutShortIsRefused) {
  const std::string bytes = sample();
  EXPECT_FALSE(Reply().parse(std::string_view(bytes).substr(0, bytes.size() - 1)));
}

TEST(Replies, AMalformedOutcomeLeavesTheEffectUnknown) {
  Outcome outcome = success({1});
  decode_outcome("\xff", outcome);
  EXPECT_EQ(outcome.error(), EPROTO);
  EXPECT_TRUE(outcome.effect_unknown());
}

}  // namespace
}  // namespace perdure::calls
