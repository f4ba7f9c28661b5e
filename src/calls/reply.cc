#include "calls/reply.h"

#include "calls/encoding.h"

namespace perdure::calls {
namespace {

void read_position(protozero::pbf_reader reader, Reply& reply) {
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(names::Position::kIncarnationFieldNumber):
        reply.incarnation = reader.get_uint64();
        break;
      case fixed64_field(names::Position::kNonceFieldNumber):
        reply.nonce = reader.get_fixed64();
        break;
      case number_field(names::Position::kCommitFieldNumber):
        reply.commit = reader.get_uint64();
        break;
      default:
        reader.skip();
    }
  }
}

Reply::AnswerView read_answer(protozero::pbf_reader reader) {
  Reply::AnswerView answer;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(Answer::kTicketFieldNumber):
        answer.ticket = Ticket{reader.get_uint64()};
        break;
      case number_field(Answer::kKindFieldNumber):
        answer.kind = static_cast<Answer::Kind>(reader.get_enum());
        break;
      case bytes_field(Answer::kOutcomeFieldNumber):
        answer.outcome = read_bytes(reader);
        break;
      default:
        reader.skip();
    }
  }
  return answer;
}

}  // namespace

bool Reply::parse(std::string_view bytes) try {
  for (protozero::pbf_reader reader(bytes.data(), bytes.size()); reader.next();) {
    switch (reader.tag_and_type()) {
      case bytes_field(ToClient::kRefusalFieldNumber):
        refusal = read_bytes(reader);
        break;
      case bytes_field(ToClient::kHeldBecauseFieldNumber):
        held_because = read_bytes(reader);
        break;
      case bytes_field(ToClient::kKeptWaitingFieldNumber):
        kept_waiting = read_bytes(reader);
        break;
      case bytes_field(ToClient::kPositionFieldNumber):
        read_position(reader.get_message(), *this);
        break;
      case bytes_field(ToClient::kAnswersFieldNumber):
        answers.push_back(read_answer(reader.get_message()));
        break;
      case number_field(ToClient::kFinishedFieldNumber):
        finished = reader.get_uint32();
        break;
      case number_field(ToClient::kWorkedFieldNumber):
        worked = reader.get_uint64();
        break;
      case number_field(ToClient::kClockNsFieldNumber):
        clock = Instant(Duration(reader.get_int64()));
        break;
      case number_field(ToClient::kCreditFieldNumber):
        credit = reader.get_uint32();
        break;
      default:
        reader.skip();
    }
  }
  return true;
} catch (const protozero::exception&) {
  return false;
}

}  // namespace perdure::calls
