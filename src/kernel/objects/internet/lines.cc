#include "kernel/objects/internet/lines.h"

#include <algorithm>

#include "files/tree/services.h"
#include "kernel/objects/internet/line.h"
#include "outside/network.h"

namespace perdure::kernel {

void Lines::tidy() {
  for (const auto& [opening, line] : open_) line->tidy();
  for (auto next = closing_.begin(); next != closing_.end();) {
    next = advance(*next) ? closing_.erase(next) : std::next(next);
  }
}

bool Lines::advance(Closing& closing) {
  if (closing.call == CallId{}) {
    const auto socket = static_cast<std::int64_t>(closing.opening.value());
    const auto call = outside_.calls.ask_network(
        files::make_operation(outside::network_close, {socket, closing.left_input ? 1 : 0}));
    if (!call) return false;
    closing.call = *call;
    outside_.calls.forget(closing.opening);
  }
  if (outside_.calls.answer(closing.call) == nullptr) return false;
  const char* loss = loss_of(closing);
  if (loss != nullptr && !std::exchange(has_dropped_bytes_, true)) outside_.control.report(loss);
  outside_.calls.forget(closing.call);
  return true;
}

const char* Lines::loss_of(const Closing& closing) const {
  const outside::Answer* answer = outside_.calls.answer(closing.call);
  if (answer == nullptr || answer->outcome.error() == 0) return nullptr;
  if (closing.sending_in && *closing.sending_in != outside_.time.resumes().count) {
    return "a resume reset a closed socket, which may have had bytes unsent";
  }
  if (answer->outcome.error() != ETIMEDOUT) return nullptr;
  return "a peer stopped reading from a closed socket, and was reset with bytes unsent";
}

bool Lines::has_dropped_bytes() const {
  return has_dropped_bytes_ ||
         std::ranges::any_of(closing_, [&](const Closing& one) { return loss_of(one) != nullptr; });
}

bool Lines::has_cut_stream() const {
  return std::ranges::any_of(open_,
                             [](const auto& one) { return one.second->was_cut_unnoticed(); });
}

Result<> Lines::check_drained() const {
  if (!closing_.empty()) return files::blocked();
  return has_dropped_bytes_ ? fail(ETIMEDOUT) : Result<>{};
}

SavedLines Lines::save() const {
  SavedLines saved;
  for (const Closing& closing : closing_) {
    SavedLines::Closing& entry = *saved.add_closing();
    entry.set_opening(closing.opening.value());
    entry.set_call(closing.call.value());
    if (closing.sending_in) entry.set_sending_in(*closing.sending_in);
    entry.set_left_input(closing.left_input);
  }
  saved.set_has_dropped_bytes(has_dropped_bytes_);
  return saved;
}

void Lines::restore(const SavedLines& saved) {
  for (const SavedLines::Closing& entry : saved.closing()) {
    closing_.push_back({CallId{entry.opening()}, CallId{entry.call()},
                        entry.has_sending_in() ? std::optional(entry.sending_in()) : std::nullopt,
                        entry.left_input()});
  }
  has_dropped_bytes_ = saved.has_dropped_bytes();
}

}  // namespace perdure::kernel
