#include "calls/rpc.h"

#include "base/invariant.h"
#include "calls/encoding.h"

namespace perdure::calls {

void Rpc::index_request() {
  handle = {};
  is_guarded = false;
  sequence = code = volume_at = volume_size = 0;
  for (protozero::pbf_reader reader(request); reader.next();) {
    switch (reader.tag_and_type()) {
      case number_field(Request::kHandleFieldNumber):
        handle = HandleId{reader.get_uint64()};
        break;
      case number_field(Request::kSequenceFieldNumber):
        sequence = reader.get_uint64();
        break;
      case bytes_field(Request::kCapabilityFieldNumber):
        if (auto inner = reader.get_message(); inner.next(Capability::kVolumeFieldNumber)) {
          const std::string_view found = read_bytes(inner);
          volume_at = found.data() - request.data();
          volume_size = found.size();
        }
        break;
      case bytes_field(Request::kOperationFieldNumber):
        if (auto inner = reader.get_message(); inner.next(Operation::kCodeFieldNumber)) {
          code = inner.get_uint32();
          is_guarded = inner.next(Operation::kGuardsFieldNumber);
        }
        break;
      default:
        reader.skip();
    }
  }
}

Request Rpc::decode_request() const {
  Request decoded;
  INVARIANT(decoded.ParseFromString(request));
  return decoded;
}

}  // namespace perdure::calls
