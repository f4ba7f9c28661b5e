#include "lab/workload/trace.h"

#include <array>
#include <type_traits>
#include <utility>

#include "base/hash.h"

namespace perdure::lab::trace {
namespace {

// Messages are hashed and compared as bytes, so no struct may have padding.
static_assert(std::has_unique_object_representations_v<Step>);
static_assert(std::has_unique_object_representations_v<Outcome>);
static_assert(std::has_unique_object_representations_v<Issue>);

template <typename T>
std::string_view bytes_of(std::span<const T> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

}  // namespace

const Step* parse_step(std::string_view message) {
  if (message.size() < sizeof(Step)) return nullptr;
  const auto* step = reinterpret_cast<const Step*>(message.data());
  if (step->version != version || step->bytes().size() != message.size()) return nullptr;
  for (const Issue& issue : step->issues()) {
    if (issue.op > Op::journal || issue.server.kind > ServerKind::ledger) return nullptr;
  }
  return step;
}

std::uint64_t first_state(std::uint32_t process) { return hash64(process, version); }

std::uint64_t next_state(std::uint64_t before, const Inputs& inputs,
                         std::span<const Outcome> outcomes) {
  return hash64(bytes_of(outcomes), hash64(bytes_of(std::span(&inputs, 1)), before));
}

std::uint64_t result_digest(std::span<const std::int64_t> numbers, std::uint64_t string_hash) {
  return hash64(bytes_of(numbers), string_hash);
}

std::string_view name_of(Op op) {
  static constexpr std::array<std::string_view, std::to_underlying(Op::journal) + 1> names = {
      "read",     "append",        "overwrite",        "create",
      "remove",   "open",          "rotate",           "open queue",
      "enqueue",  "dequeue",       "blocking dequeue", "open account",
      "transfer", "lease acquire", "lease renewal",    "lease release",
      "probe",    "journal write"};
  return names.at(std::to_underlying(op));
}

}  // namespace perdure::lab::trace
