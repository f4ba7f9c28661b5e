#include "kit/core/arrival.h"

#include <utility>

#include "calls/encoding.h"

namespace perdure::kit {
namespace {

using protozero::pbf_reader;
using Header = Arrival::Header;

void read_process(pbf_reader& reader, Header& header) {
  const auto process = ProcessId::parse(read_bytes(reader));
  header.names_process = process.has_value();
  header.holder.process = process.value_or(ProcessId{});
}

void read_origin(pbf_reader reader, Header& header) {
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(calls::Origin::kShardFieldNumber):
        header.shard = ShardId{reader.get_uint64()};
        break;
      case number_field(calls::Origin::kBallotFieldNumber):
        header.ballot = Ballot{reader.get_uint64()};
        break;
      default:
        reader.skip();
    }
  }
}

void read_capability(pbf_reader reader, Seal& seal) {
  using calls::Capability;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case bytes_field(Capability::kVolumeFieldNumber):
        seal.volume = VolumeId::parse(read_bytes(reader));
        break;
      case number_field(Capability::kObjectFieldNumber):
        seal.object.id = reader.get_uint64();
        break;
      case number_field(Capability::kGenerationFieldNumber):
        seal.object.generation = reader.get_uint64();
        break;
      case number_field(Capability::kRightsFieldNumber):
        seal.object.rights = reader.get_uint32();
        break;
      case bytes_field(Capability::kMacFieldNumber):
        seal.mac = Mac::parse(read_bytes(reader));
        break;
      default:
        reader.skip();
    }
  }
}

bool read_into(pbf_reader& reader, google::protobuf::MessageLite& message) {
  const std::string_view bytes = read_bytes(reader);
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

/// See PERDURE_SEVERAL_LEASES. A wrong count is left as it is, and so names no lease.
void unpack_leases(calls::Operation& operation) {
  const std::uint64_t count = operation.lease_token() ^ PERDURE_SEVERAL_LEASES;
  auto& numbers = *operation.mutable_numbers();
  if (count == 0 || std::cmp_greater(count, numbers.size())) return;
  const int first = numbers.size() - static_cast<int>(count);
  operation.set_lease_token(numbers[first]);
  operation.mutable_more_lease_tokens()->Add(numbers.begin() + first + 1, numbers.end());
  numbers.Truncate(first);
}

bool read_request(pbf_reader reader, Arrival& arrival) {
  using calls::Request;
  Header& header = arrival.header;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case bytes_field(Request::kProcessFieldNumber):
        read_process(reader, header);
        break;
      case number_field(Request::kHandleFieldNumber):
        header.holder.handle = HandleId{reader.get_uint64()};
        break;
      case number_field(Request::kSequenceFieldNumber):
        header.sequence = reader.get_uint64();
        break;
      case bytes_field(Request::kCapabilityFieldNumber):
        read_capability(reader.get_message(), header.capability);
        break;
      case bytes_field(Request::kOperationFieldNumber):
        if (!read_into(reader, arrival.operation)) return false;
        unpack_leases(arrival.operation);
        break;
      case bytes_field(Request::kPartingFieldNumber):
        if (!read_into(reader, arrival.parting)) return false;
        break;
      default:
        reader.skip();
    }
  }
  return true;
}

bool read_call(pbf_reader reader, Arrival& arrival) {
  using calls::Call;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(Call::kTicketFieldNumber):
        arrival.header.ticket = reader.get_uint64();
        break;
      case bytes_field(Call::kOriginFieldNumber):
        read_origin(reader.get_message(), arrival.header);
        break;
      case bytes_field(Call::kProcessNameFieldNumber):
        arrival.process_name = read_bytes(reader);
        break;
      case bytes_field(Call::kRequestFieldNumber):
        if (!read_request(reader.get_message(), arrival)) return false;
        break;
      case number_field(Call::kPatienceUsFieldNumber):
        arrival.header.patience = reader.get_uint32() * 1us;
        break;
      case number_field(Call::kDeadlineNsFieldNumber):
        arrival.header.deadline = Instant(Duration(reader.get_int64()));
        break;
      case number_field(Call::kFollowsDeadlineFieldNumber):
        arrival.header.follows_deadline = reader.get_uint64() != 0;
        break;
      case number_field(Call::kCancelledFieldNumber):
        arrival.header.is_ending = reader.get_uint64() != 0;
        break;
      default:
        reader.skip();
    }
  }
  return true;
}

void read_cancel(pbf_reader reader, Header& header) {
  using calls::Cancel;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(Cancel::kTicketFieldNumber):
        header.ticket = reader.get_uint64();
        break;
      case bytes_field(Cancel::kProcessFieldNumber):
        read_process(reader, header);
        break;
      case number_field(Cancel::kHandleFieldNumber):
        header.holder.handle = HandleId{reader.get_uint64()};
        break;
      case number_field(Cancel::kAbandonFieldNumber):
        header.is_ending = reader.get_uint64() != 0;
        break;
      default:
        reader.skip();
    }
  }
}

void read_settle(pbf_reader reader, Header& header) {
  using calls::Settle;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case bytes_field(Settle::kOriginFieldNumber):
        read_origin(reader.get_message(), header);
        break;
      case bytes_field(Settle::kProcessFieldNumber):
        read_process(reader, header);
        break;
      case number_field(Settle::kHandleFieldNumber):
        header.holder.handle = HandleId{reader.get_uint64()};
        break;
      case number_field(Settle::kSequenceFieldNumber):
        header.sequence = reader.get_uint64();
        break;
      case number_field(Settle::kClosedFieldNumber):
        header.is_ending = reader.get_uint64() != 0;
        break;
      default:
        reader.skip();
    }
  }
}

}  // namespace

bool Arrival::parse(Kind kind, std::string_view bytes) {
  header = {.kind = kind};
  process_name.clear();
  operation.Clear();
  parting.Clear();
  const pbf_reader reader(bytes.data(), bytes.size());
  try {
    if (kind == Kind::call) return read_call(reader, *this);
    kind == Kind::cancel ? read_cancel(reader, header) : read_settle(reader, header);
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace perdure::kit
