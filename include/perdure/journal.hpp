// Journals.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "perdure/call.hpp"

namespace perdure {
inline namespace v1 {

/// One of this process's journals, which `perdure journal` reads even if it can never run again.
class Journal {
 public:
  explicit Journal(std::string stream) : stream_(std::move(stream)) {}

  /// Appends whole or not at all, and gives the journal's new end once the bytes are durable.
  Expected<std::int64_t> append(std::string_view bytes) const { return start_append(bytes).wait(); }
  Call<std::int64_t> start_append(std::string_view bytes) const {
    return {perdure_journal_start(stream_.c_str(), bytes.data(), bytes.size()),
            detail::first_number};
  }

  /// Gives up the bytes before `offset`. Offsets do not shift.
  Expected<> trim(std::uint64_t offset) const {
    const int error = perdure_journal_trim(stream_.c_str(), offset);
    if (error < 0) return detail::failure(-error);
    return {};
  }

 private:
  std::string stream_;
};

inline Journal journal(std::string stream) { return Journal(std::move(stream)); }

}  // namespace v1
}  // namespace perdure
