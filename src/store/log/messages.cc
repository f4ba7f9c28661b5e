#include "store/log/messages.h"

#include <protozero/pbf_writer.hpp>

#include "base/fields.h"

namespace perdure::store {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

void write_position(pbf_writer& outer, int field, Position position) {
  pbf_writer writer(outer, field);
  writer.add_uint64(wire::Position::kBallotFieldNumber, position.ballot.value());
  writer.add_uint64(wire::Position::kIndexFieldNumber, position.index);
}

Position read_position(pbf_reader reader) {
  Position position;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(wire::Position::kBallotFieldNumber):
        position.ballot = Ballot{reader.get_uint64()};
        break;
      case number_field(wire::Position::kIndexFieldNumber):
        position.index = reader.get_uint64();
        break;
      default:
        reader.skip();
    }
  }
  return position;
}

}  // namespace

void Advance::append_to(std::string& message) const {
  pbf_writer writer(message);
  writer.add_uint64(wire::Advance::kShardFieldNumber, shard.value());
  writer.add_uint64(wire::Advance::kBallotFieldNumber, head.ballot.value());
  writer.add_uint64(wire::Advance::kIndexFieldNumber, head.index);
}

Result<Advance> Advance::parse(std::string_view message) {
  Advance advance;
  TRY(read_fields(message, [&](pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case number_field(wire::Advance::kShardFieldNumber):
        advance.shard = ShardId{reader.get_uint64()};
        break;
      case number_field(wire::Advance::kBallotFieldNumber):
        advance.head.ballot = Ballot{reader.get_uint64()};
        break;
      case number_field(wire::Advance::kIndexFieldNumber):
        advance.head.index = reader.get_uint64();
        break;
      default:
        reader.skip();
    }
    return {};
  }));
  return advance;
}

void SliceHeader::append_to(std::string& message) const {
  pbf_writer writer(message);
  writer.add_uint64(wire::Slice::kShardFieldNumber, shard.value());
  writer.add_uint64(wire::Slice::kTicketFieldNumber, ticket);
  writer.add_uint64(wire::Slice::kBallotFieldNumber, leading.value());
  write_position(writer, wire::Slice::kHeadFieldNumber, head);
  write_position(writer, wire::Slice::kPreviousFieldNumber, previous);
  writer.add_uint64(wire::Slice::kCommittedFieldNumber, committed);
  writer.add_uint64(wire::Slice::kAwaitedFieldNumber, awaited);
  if (is_last) writer.add_bool(wire::Slice::kLastFieldNumber, true);
  if (!base_config) return;
  writer.add_bytes(wire::Slice::kBaseConfigFieldNumber, base_config->data(), base_config->size());
  write_position(writer, wire::Slice::kBaseFieldNumber, base);
  writer.add_uint64(wire::Slice::kErasureFieldNumber, erasure);
  writer.add_uint64(wire::Slice::kReplacedByFieldNumber, replaced_by);
}

Result<> Slice::parse(std::string_view message) {
  TRY(read_fields(message, [&](pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case number_field(wire::Slice::kShardFieldNumber):
        shard = ShardId{reader.get_uint64()};
        break;
      case number_field(wire::Slice::kTicketFieldNumber):
        ticket = reader.get_uint64();
        break;
      case number_field(wire::Slice::kBallotFieldNumber):
        leading = Ballot{reader.get_uint64()};
        break;
      case bytes_field(wire::Slice::kHeadFieldNumber):
        head = read_position(reader.get_message());
        break;
      case bytes_field(wire::Slice::kPreviousFieldNumber):
        previous = read_position(reader.get_message());
        break;
      case number_field(wire::Slice::kCommittedFieldNumber):
        committed = reader.get_uint64();
        break;
      case number_field(wire::Slice::kAwaitedFieldNumber):
        awaited = reader.get_uint64();
        break;
      case number_field(wire::Slice::kLastFieldNumber):
        is_last = reader.get_uint64() != 0;
        break;
      case bytes_field(wire::Slice::kBaseConfigFieldNumber):
        base_config = read_bytes(reader);
        break;
      case bytes_field(wire::Slice::kBaseFieldNumber):
        base = read_position(reader.get_message());
        break;
      case number_field(wire::Slice::kErasureFieldNumber):
        erasure = reader.get_uint64();
        break;
      case number_field(wire::Slice::kReplacedByFieldNumber):
        replaced_by = reader.get_uint64();
        break;
      case bytes_field(wire::Slice::kEntriesFieldNumber):
        entries.push_back(TRY(Entry::read(reader.get_message())));
        break;
      default:
        reader.skip();
    }
    return {};
  }));
  const bool is_in_order = entries.empty() || (previous.ballot <= entries.front().ballot() &&
                                               entries.back().ballot() <= head.ballot &&
                                               std::ranges::is_sorted(entries, {}, &Entry::ballot));
  if (!is_in_order) return fail(EPROTO, "the ballots of some log entries are out of order");
  return {};
}

}  // namespace perdure::store
