#include "node/allocator.h"

#include <fmt/format.h>
#include <sys/types.h>

#include <cstdint>
#include <memory>

extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, std::size_t* old_size,
                                     void* value, std::size_t size);

namespace perdure::node {
namespace {

template <typename Value>
void set(const std::string& name, Value value) {
  ::mallctl(name.c_str(), nullptr, nullptr, &value, sizeof value);
}

template <typename Value>
Value get(const char* name, void* subject = nullptr) {
  Value value{};
  std::size_t size = sizeof value;
  ::mallctl(name, &value, &size, subject != nullptr ? static_cast<void*>(&subject) : nullptr,
            subject != nullptr ? sizeof subject : 0);
  return value;
}

}  // namespace

void purge_in_background() {
  if (::mallctl == nullptr) return;
  set("max_background_threads", std::size_t{1});
  // Large blocks have an arena of their own, which the first of them makes. Any arena returns a
  // large free range at once, unless it is told otherwise.
  const auto block = std::make_unique_for_overwrite<char[]>(  // NOLINT(*-avoid-c-arrays)
      get<std::size_t>("opt.oversize_threshold") + 1);
  for (const unsigned arena : {0U, get<unsigned>("arenas.lookup", block.get())}) {
    set(fmt::format("arena.{}.oversize_threshold", arena), SIZE_MAX);
    set(fmt::format("arena.{}.dirty_decay_ms", arena), get<ssize_t>("opt.dirty_decay_ms"));
  }
  set("background_thread", true);
}

}  // namespace perdure::node
