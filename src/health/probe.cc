#include "health/probe.h"

#include "base/invariant.h"
#include "base/seconds.h"

namespace perdure::health {
namespace {

Error not_running() { return {ECONNREFUSED, "it is not running"}; }

}  // namespace

void Probe::refresh(Done done, const metrics::Query& query) {
  INVARIANT(!std::exchange(done_, std::move(done)));
  if (!link_) {
    link_ = network_.dial(address_, metrics::service);
    link_->start({.on_message = std::bind_front(&Probe::on_message, this),
                  .on_close = [this](const Error& error) {
                    hang_up(error.code == ECONNREFUSED ? not_running() : error);
                  }});
  }
  link_->send(query.SerializeAsString());
  deadline_ = loop_.after(patience, [this] { hang_up({ETIMEDOUT, "it does not answer"}); });
}

void Probe::on_message(std::string_view bytes) {
  metrics::Families families;
  // A server's port may have passed to another part.
  if (!done_ || !families.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      (families.has_part() && families.part() != part_)) {
    return hang_up(not_running());
  }
  deadline_ = {};
  earlier_ = std::exchange(latest_, Reading{metrics::Page(std::move(families)), loop_.now()});
  std::exchange(done_, nullptr)(latest_->page);
}

void Probe::hang_up(Error why) {
  deadline_ = {};
  earlier_ = latest_ = std::nullopt;
  link_.reset();
  if (done_) std::exchange(done_, nullptr)(std::unexpected(std::move(why)));
}

std::optional<double> Probe::rate(std::string_view counter) const {
  if (!earlier_) return std::nullopt;
  const double rise = latest_->page.value(counter) - earlier_->page.value(counter);
  return std::max(rise, 0.0) / in_seconds(latest_->at - earlier_->at);
}

metrics::Histogram Probe::gain(std::string_view histogram) const {
  if (!earlier_) return {};
  return latest_->page.histogram(histogram).since(earlier_->page.histogram(histogram));
}

}  // namespace perdure::health
