#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "calls/call.pb.h"

/// The values of the operations on jobs that have keys.
namespace perdure::calls {

/// For PERDURE_OP_ENQUEUE_BATCH_ONCE.
[[nodiscard]] std::string pack_batch(std::span<const std::string> bodies);
/// The bodies point into `packed`. It refuses a batch with none, or with too many.
Result<std::vector<std::string_view>> unpack_batch(std::string_view packed);

[[nodiscard]] std::string_view name_of_job_state(std::int64_t state);
/// JSON holds only text, so bytes that are not UTF-8 are also given in the field NAME_hex.
void add_bytes(nlohmann::ordered_json& fields, const std::string& name, const std::string& bytes);
/// For the outcome of a PERDURE_OP_JOB. A result that is not UTF-8 is given only in hex.
[[nodiscard]] nlohmann::ordered_json describe_job(const Outcome& job);

}  // namespace perdure::calls
