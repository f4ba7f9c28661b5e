#include "base/long_work.h"

namespace perdure {
namespace {

thread_local std::function<void()> listener;

}  // namespace

void note_progress() {
  if (listener) listener();
}

Hold on_progress(std::function<void()> task) {
  listener = std::move(task);
  return Hold([] { listener = nullptr; });
}

}  // namespace perdure
