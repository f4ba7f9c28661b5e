#include "kernel/objects/internet/lines.h"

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
    const auto call = outside_.ask_network(
        files::make_operation(outside::network_close, {socket, closing.left_input ? 1 : 0}));
    if (!call) return false;
    closing.call = *call;
    outside_.forget(closing.opening);
  }
  const outside::Answer* answer = outside_.answer(closing.call);
  if (answer == nullptr) return false;
  const int error = answer->outcome.error();
  const bool was_cut =
      error != 0 && closing.sending_in && *closing.sending_in != outside_.resumes().count;
  if ((error == ETIMEDOUT || was_cut) && !std::exchange(has_dropped_bytes_, true)) {
    outside_.report(
        was_cut ? "a resume reset a closed socket, which may have had bytes unsent"
                : "a peer stopped reading from a closed socket, and was reset with bytes unsent");
  }
  outside_.forget(closing.call);
  return true;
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
