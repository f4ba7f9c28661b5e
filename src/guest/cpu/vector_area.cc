#include "guest/cpu/vector_area.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "guest/host/host_process.h"

namespace perdure::guest {
namespace {

// The layout is that of Intel's manual, volume 1, chapter 13.4.
constexpr std::size_t control_word_offset = 0;
constexpr std::size_t mxcsr_offset = 24;
constexpr std::size_t mxcsr_mask_offset = 28;
constexpr std::size_t software_bytes_offset = 464;
constexpr std::size_t features_in_use_offset = 512;
constexpr std::size_t reserved_header_offset = 520;
constexpr std::size_t reserved_header_bytes = 56;

constexpr std::uint16_t initial_control_word = 0x37f;
constexpr std::uint32_t initial_mxcsr = 0x1f80;
constexpr std::uint64_t x87_and_sse = 3;
/// FP_XSTATE_MAGIC2.
constexpr std::uint32_t closing_magic = 0x46505845;

template <typename T>
T load(const char* area, std::size_t offset) {
  T value;
  std::memcpy(&value, area + offset, sizeof value);
  return value;
}

template <typename T>
void store(char* area, std::size_t offset, const T& value) {
  std::memcpy(area + offset, &value, sizeof value);
}

}  // namespace

VectorArea::VectorArea(HostProcess& host) : host_(host), thread_(&host.first_thread()) {
  const char* area = locate();
  shape_ = load<decltype(shape_)>(area, software_bytes_offset);
  mxcsr_mask_ = load<std::uint32_t>(area, mxcsr_mask_offset);
  INVARIANT(shape_.size_with_closing_magic == shape_.size + sizeof closing_magic);
}

VectorArea VectorArea::of(const HostThread& thread) const {
  VectorArea other = *this;
  other.thread_ = &thread;
  return other;
}

std::string VectorArea::get() const {
  std::string state(locate(), shape_.size_with_closing_magic);
  mark_as_frame(state.data());
  return state;
}

Result<> VectorArea::set(std::string_view state) {
  if (state.size() != shape_.size_with_closing_magic) {
    return fail(EINVAL, "the vector registers take {} bytes on this CPU, not {}",
                shape_.size_with_closing_magic, state.size());
  }
  const std::string_view reserved = state.substr(reserved_header_offset, reserved_header_bytes);
  if ((load<std::uint32_t>(state.data(), mxcsr_offset) & ~mxcsr_mask_) != 0 ||
      (load<std::uint64_t>(state.data(), features_in_use_offset) & ~shape_.features) != 0 ||
      reserved.find_first_not_of('\0') != std::string_view::npos) {
    return fail(EINVAL, "the vector registers have bits set that this CPU reserves");
  }
  char* area = locate();
  std::ranges::copy(state, area);
  mark_as_frame(area);
  return {};
}

void VectorArea::reset() {
  char* area = locate();
  std::memset(area, 0, shape_.size);
  store(area, control_word_offset, initial_control_word);
  store(area, mxcsr_offset, initial_mxcsr);
  store(area, features_in_use_offset, x87_and_sse);
  mark_as_frame(area);
}

std::uint64_t VectorArea::xsave_features() const {
  const bool fits = shape_.size_with_closing_magic <= stub::xsave_bytes_max;
  return fits && thread_ == &host_.first_thread() ? shape_.features : 0;
}

char* VectorArea::locate() const {
  stub::Shared& shared = thread_->shared();
  const std::uint64_t offset = __atomic_load_n(&shared.mailbox.xsave_offset, __ATOMIC_RELAXED);
  if (offset <= sizeof shared.stack - shape_.size_with_closing_magic) return shared.stack + offset;
  host_.lose_to_tampering();
  return shared.stack;
}

void VectorArea::mark_as_frame(char* area) const {
  store(area, mxcsr_mask_offset, mxcsr_mask_);
  store(area, software_bytes_offset, shape_);
  store(area, shape_.size, closing_magic);
}

}  // namespace perdure::guest
