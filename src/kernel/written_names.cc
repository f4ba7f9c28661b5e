#include "kernel/written_names.h"

#include "kernel/saved.pb.h"

namespace perdure::kernel {
namespace {

using namespace std::string_view_literals;

/// Scripts are read before data, which may be full of such names.
constexpr std::size_t texts_max = 256;
constexpr std::size_t text_bytes_max = 64;
constexpr std::size_t searched_bytes_max = 256 << 10;

}  // namespace

void WrittenNames::on_read(std::string_view bytes) {
  constexpr std::string_view folder = "/tmp/";
  bytes = bytes.substr(0, searched_bytes_max);
  while (texts_.size() < texts_max) {
    const std::size_t at = bytes.find(folder);
    if (at == std::string_view::npos) return;
    bytes.remove_prefix(at + folder.size());
    const std::string_view text = bytes.substr(0, text_bytes_max);
    texts_.emplace(text.substr(0, text.find_first_of("/\"'\n\0"sv)));
  }
}

bool WrittenNames::contains(std::string_view name) const {
  const auto next = texts_.lower_bound(name);
  return next != texts_.end() && next->starts_with(name);
}

void WrittenNames::save(SavedKernel& saved) const {
  saved.mutable_written_names()->Assign(texts_.begin(), texts_.end());
}

void WrittenNames::restore(const SavedKernel& saved) {
  texts_.insert(saved.written_names().begin(), saved.written_names().end());
}

}  // namespace perdure::kernel
