#include "calls/jobs.h"

#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <cstdint>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/id.h"
#include "calls/encoding.h"
#include "perdure/ops.h"

namespace perdure::calls {
namespace {

bool is_utf8(const std::string& text) {
  // The conversion skips what is malformed.
  return boost::locale::conv::utf_to_utf<char>(text).size() == text.size();
}

}  // namespace

std::string pack_batch(std::span<const std::string> bodies) {
  std::string packed;
  for (const std::string& body : bodies) {
    const auto size = static_cast<std::uint32_t>(body.size());
    packed.append(bytes_of(size)).append(body);
  }
  return packed;
}

Result<std::vector<std::string_view>> unpack_batch(std::string_view packed) {
  std::vector<std::string_view> bodies;
  for (std::uint32_t size = 0; !packed.empty(); packed.remove_prefix(sizeof size + size)) {
    if (bodies.size() == PERDURE_BATCH_MAX) {
      return fail(EMSGSIZE, "a batch holds at most {} jobs", +PERDURE_BATCH_MAX);
    }
    if (packed.size() >= sizeof size) std::memcpy(&size, packed.data(), sizeof size);
    if (packed.size() < sizeof size + size) return fail(EINVAL, "the batch is cut short");
    bodies.push_back(packed.substr(sizeof size, size));
  }
  if (bodies.empty()) return fail(EINVAL, "a batch holds at least one job");
  return bodies;
}

std::string_view name_of_job_state(std::int64_t state) {
  static constexpr std::array<std::string_view, 6> names{"waiting", "taken",     "set_aside",
                                                         "done",    "discarded", "dequeued"};
  return names.at(state);
}

void add_bytes(nlohmann::ordered_json& fields, const std::string& name, const std::string& bytes) {
  fields[name] = bytes;
  if (!is_utf8(bytes)) fields[name + "_hex"] = to_hex(bytes);
}

nlohmann::ordered_json describe_job(const Outcome& job) {
  nlohmann::ordered_json fields{{"id", job.numbers(0)},
                                {"state", name_of_job_state(job.numbers(1))},
                                {"count", job.numbers(2)},
                                {"unfinished", job.numbers(3)}};
  const std::string& text = job.strings(0);
  if (job.numbers(1) == PERDURE_JOB_SET_ASIDE) add_bytes(fields, "reason", text);
  if (job.numbers(1) != PERDURE_JOB_DONE) return fields;
  if (is_utf8(text)) {
    fields["result"] = text;
  } else {
    fields["result_hex"] = to_hex(text);
  }
  return fields;
}

}  // namespace perdure::calls
