#include "names/signal_link.h"

namespace perdure::names {
namespace {

constexpr Duration answer_wait = 400ms;
constexpr Duration silence_max = 3s;

}  // namespace

void SignalLink::send(std::string_view message) {
  if (is_lost()) {
    has_answered_ = false;
    asked_at_.reset();
    link_ = network_.dial(node_, beacon_service);
    link_->start({.on_message =
                      [this](std::string_view) {
                        has_answered_ = true;
                        asked_at_.reset();
                      },
                  .on_close = [this](const Error&) { link_.reset(); }});
  }
  if (!asked_at_) asked_at_ = loop_.now();
  link_->send(message);
}

bool SignalLink::is_heard() const { return link_ && has_answered_ && silence() < answer_wait; }

bool SignalLink::is_lost() const { return !link_ || silence() >= silence_max; }

Duration SignalLink::silence() const { return asked_at_ ? loop_.now() - *asked_at_ : Duration{}; }

}  // namespace perdure::names
