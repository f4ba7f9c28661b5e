#include "node/admission.h"

namespace perdure::node {
namespace {

constexpr std::size_t admitted_max = 12;
/// Long enough for most programs to load, and to fill their heap.
constexpr Duration settling_time = 100ms;

}  // namespace

Hold Admission::apply(Applicant applicant) {
  waiting_.emplace(++last_ticket_, std::move(applicant));
  review_after({});
  return Hold([this, ticket = last_ticket_] {
    waiting_.erase(ticket);
    if (admitted_.erase(ticket) > 0 && !waiting_.empty()) review_after({});
  });
}

void Admission::review_after(Duration delay) {
  timer_ = loop_.after(delay, [this] { review(); });
}

void Admission::review() {
  const Instant now = loop_.now();
  while (!waiting_.empty() && admitted_.size() < admitted_max) {
    auto next = waiting_.extract(waiting_.begin());
    (admitted_[next.key()] = {std::move(next.mapped()), now}).applicant.start();
  }
  if (waiting_.empty()) return;
  for (auto& [ticket, one] : admitted_) {
    if (!one.is_hurried && now - one.since >= settling_time) one.is_hurried = one.applicant.hurry();
  }
  review_after(settling_time / 4);
}

}  // namespace perdure::node
