#pragma once

#include <dirent.h>

#include "kit/service.h"

namespace perdure::servers::storage {

/// One outcome of PERDURE_OP_LIST.
class ListingPage {
 public:
  static constexpr std::size_t entries_max = 4096;
  static constexpr std::size_t bytes_max = 512 << 10;

  struct Details {
    /// Or an errno, negated.
    std::int64_t mode = 0;
    std::int64_t size = 0;
    std::int64_t modified_ns = 0;
  };

  explicit ListingPage(const kit::Call& call) : wants_details_(call.number(0) == 1) {}

  [[nodiscard]] bool wants_details() const { return wants_details_; }
  [[nodiscard]] bool is_full() const {
    return count_ >= entries_max || entries_.size() >= bytes_max;
  }

  /// `type` is a DT_ value.
  void add(std::string_view name, std::uint64_t number, unsigned char type, Details details) {
    ++count_;
    entries_ += static_cast<char>(type);
    entries_.append(reinterpret_cast<const char*>(&number), sizeof number).append(name) += '\0';
    if (wants_details_) details_.append(reinterpret_cast<const char*>(&details), sizeof details);
  }

  [[nodiscard]] kit::Outcome outcome(bool has_more) const {
    kit::Outcome page = kit::success({has_more ? 1 : 0}, {entries_});
    if (wants_details_) page.add_strings(details_);
    return page;
  }

 private:
  bool wants_details_;
  std::size_t count_ = 0;
  std::string entries_;
  std::string details_;
};

}  // namespace perdure::servers::storage
