#pragma once

#include "volumes/record_log.h"
#include "volumes/volumes.pb.h"

namespace perdure::volumes {

[[nodiscard]] inline Stamp from_message(const RecordStamp& stamp) {
  return {stamp.index(), stamp.hash()};
}

[[nodiscard]] inline RecordStamp to_message(Stamp stamp) {
  RecordStamp message;
  message.set_index(stamp.index);
  message.set_hash(stamp.hash);
  return message;
}

}  // namespace perdure::volumes
