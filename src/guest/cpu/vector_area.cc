#include "guest/cpu/vector_area.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "guest/cpu/cpu_model.h"
#include "guest/host/host_process.h"

namespace perdure::guest {
namespace {

using Layout = XsaveLayout;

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

const XsaveLayout& hosts_layout() {
  static const XsaveLayout layout = CpuModel::of_this_machine().xsave_layout();
  return layout;
}

}  // namespace

VectorArea::VectorArea(HostProcess& host, const XsaveLayout& programs_layout)
    : host_(host), thread_(&host.first_thread()) {
  const char* area = locate();
  programs_shape_ = shape_ = load<Shape>(area, Layout::software_bytes_offset);
  mxcsr_mask_ = load<std::uint32_t>(area, Layout::mxcsr_mask_offset);
  INVARIANT(shape_.size_with_closing_magic == shape_.size + sizeof closing_magic);
  if (programs_layout == hosts_layout()) return;
  INVARIANT(hosts_layout().frame_bytes() <= shape_.size);
  host.instructions().patch_xsave();
  foreign_layout_ = std::make_shared<const XsaveLayout>(programs_layout);
  programs_shape_.features = programs_layout.frame_features();
  programs_shape_.size = static_cast<std::uint32_t>(programs_layout.frame_bytes());
  programs_shape_.size_with_closing_magic = programs_shape_.size + sizeof closing_magic;
}

VectorArea VectorArea::of(const HostThread& thread) const {
  VectorArea other = *this;
  other.thread_ = &thread;
  return other;
}

std::string VectorArea::get() const {
  std::string state(locate(), shape_.size_with_closing_magic);
  if (foreign_layout_) {
    const Result<std::string> converted = hosts_layout().convert(state, *foreign_layout_);
    if (!converted) {
      host_.lose(fail_on_this_cpu(fmt::format("adds the {} registers, which the program has used",
                                              converted.error().message))
                     .error());
    }
    state = converted.value_or("");
    state.resize(programs_shape_.size_with_closing_magic);
  }
  mark_as_frame(state.data(), programs_shape_);
  return state;
}

Result<> VectorArea::set(std::string_view state) {
  if (state.size() != programs_shape_.size_with_closing_magic) {
    return fail(EINVAL, "the vector registers take {} bytes on this CPU, not {}",
                programs_shape_.size_with_closing_magic, state.size());
  }
  const auto in_use = load<std::uint64_t>(state.data(), Layout::features_in_use_offset);
  if ((load<std::uint32_t>(state.data(), Layout::mxcsr_offset) & ~mxcsr_mask_) != 0 ||
      (in_use & ~programs_shape_.features) != 0 ||
      state.find_first_not_of('\0', Layout::reserved_header_offset) <
          Layout::bytes_through_header) {
    return fail(EINVAL, "the vector registers have bits set that this CPU reserves");
  }
  Result<std::string> converted;
  if (foreign_layout_) {
    converted = foreign_layout_->convert(state, hosts_layout());
    if (!converted) {
      return host_.lose(
          fail_on_this_cpu(fmt::format("lacks the {} registers, which the program uses",
                                       converted.error().message))
              .error());
    }
    state = *converted;
  }
  char* area = locate();
  std::ranges::copy(state, area);
  mark_as_frame(area, shape_);
  return {};
}

void VectorArea::reset() {
  char* area = locate();
  std::memset(area, 0, shape_.size);
  store(area, Layout::control_word_offset, Layout::initial_control_word);
  store(area, Layout::mxcsr_offset, initial_mxcsr);
  store(area, Layout::features_in_use_offset, x87_and_sse);
  mark_as_frame(area, shape_);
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

void VectorArea::mark_as_frame(char* area, const Shape& shape) const {
  store(area, Layout::mxcsr_mask_offset, mxcsr_mask_);
  store(area, Layout::software_bytes_offset, shape);
  store(area, shape.size, closing_magic);
}

}  // namespace perdure::guest
