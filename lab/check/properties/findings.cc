#include "lab/check/properties/findings.h"

#include <cstring>
#include <numeric>

namespace perdure::lab::check {

void Findings::add_for_call(Property property, const Call& call, const std::string& text) {
  const trace::Issue& issue = *call.issue;
  const std::string place =
      call.on_server() ? fmt::format(" on {}, handle {}", name_of(issue.server), issue.handle) : "";
  const Violation violation{call.process(), issue.call,
                            fmt::format("plan-{} call {} ({}{}) {}", call.process(), issue.call,
                                        trace::name_of(issue.op), place, text),
                            &call};
  add(property, violation);
  if (call.caught && property >= p4 && property <= p8) add(p11, violation);
}

void Findings::add(Property property, Violation violation) {
  const std::scoped_lock lock(mutex_);
  if (counts_[property]++ < kept_max) kept_[property].push_back(std::move(violation));
}

std::uint64_t Findings::total() const {
  // Each of P11's repeats another's.
  return std::accumulate(counts_.begin(), counts_.end(), std::uint64_t{0}) - counts_[p11];
}

std::string error_name(int error) {
  const char* name = error == 0 ? "success" : ::strerrorname_np(error);
  return name != nullptr ? name : fmt::format("error {}", error);
}

}  // namespace perdure::lab::check
