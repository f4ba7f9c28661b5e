#include "kernel/objects/event_counter.h"

#include <poll.h>

#include <cstring>
#include <limits>

namespace perdure::kernel {
namespace {

constexpr std::uint64_t count_max = std::numeric_limits<std::uint64_t>::max() - 1;

}  // namespace

void EventCounter::add_kind(files::Restorer& restorer) {
  restorer.add_kind("eventfd", [](const files::SavedFile& file) -> Result<files::FileRef> {
    auto state = TRY(files::parse_saved<SavedEventCounter>(file.state()));
    return std::make_shared<EventCounter>(std::move(state), file.flags());
  });
}

EventCounter::EventCounter(SavedEventCounter state, int flags)
    : File(O_RDWR | (flags & O_NONBLOCK)), state_(std::move(state)) {}

Result<std::string> EventCounter::read(files::Memo&, std::size_t size, files::Offset) {
  const std::uint64_t taken = state_.semaphore() ? 1 : state_.count();
  if (size < sizeof taken) return fail(EINVAL);
  if (state_.count() == 0) return not_ready();
  set_count(state_.count() - taken);
  state_.mutable_edges()->set_output(state_.edges().output() + 1);
  return std::string(reinterpret_cast<const char*>(&taken), sizeof taken);
}

Result<std::size_t> EventCounter::write(files::Memo&, std::string_view bytes, files::Offset) {
  std::uint64_t added = 0;
  if (bytes.size() != sizeof added) return fail(EINVAL);
  std::memcpy(&added, bytes.data(), sizeof added);
  if (added > count_max) return fail(EINVAL);
  if (added > count_max - state_.count()) return not_ready();
  set_count(state_.count() + added);
  state_.mutable_edges()->set_input(state_.edges().input() + 1);
  return sizeof added;
}

int EventCounter::poll() {
  return (state_.count() > 0 ? POLLIN | POLLRDNORM : 0) |
         (state_.count() < count_max ? POLLOUT | POLLWRNORM : 0);
}

std::string EventCounter::save(files::Saver&) const { return state_.SerializeAsString(); }

void EventCounter::set_count(std::uint64_t count) {
  state_.set_count(count);
  state_.set_changes(state_.changes() + 1);
}

}  // namespace perdure::kernel
