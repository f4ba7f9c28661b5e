#include "kernel/written_names.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/hash.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {
namespace {

using namespace std::string_view_literals;

/// Scripts are read before data, which may be full of such names.
constexpr std::size_t texts_max = 256;
constexpr std::size_t text_bytes_max = 64;
constexpr std::size_t searched_bytes_max = 256 << 10;
constexpr std::size_t words_max = 16 << 10;
constexpr std::uint64_t bytes_searched_for_words_max = 8 << 20;
/// A random name would too often consist of shorter ones.
constexpr std::size_t word_bytes_min = 3;
/// A user's ID or a port, and seldom a process's ID.
constexpr std::size_t digits_max = 4;

constexpr auto is_letter = [](char c) { return (c | ' ') >= 'a' && (c | ' ') <= 'z'; };
constexpr auto is_digit = [](char c) { return c >= '0' && c <= '9'; };
/// Python draws underscores too.
constexpr auto may_be_random = [](char c) { return is_letter(c) || is_digit(c) || c == '_'; };

/// Takes the first run of such characters off the text, with all before it.
std::string_view take_run(std::string_view& text, const auto& belongs) {
  const auto first = std::ranges::find_if(text, belongs);
  const auto last = std::find_if_not(first, text.end(), belongs);
  text = {last, text.end()};
  return {first, last};
}

/// As 20270109, with or without a time of day.
bool is_date(std::string_view text) {
  constexpr std::array sizes{8UZ, 12UZ, 14UZ};
  if (std::ranges::count(sizes, text.size()) == 0 || !std::ranges::all_of(text, is_digit))
    return false;
  return text.starts_with("20") && text.substr(4, 2) <= "12" && text.substr(6, 2) <= "31";
}

std::uint32_t hash_of(std::string_view word) { return static_cast<std::uint32_t>(hash64(word)); }

}  // namespace

void WrittenNames::on_read(std::string_view bytes) {
  constexpr std::string_view folder = "/tmp/";
  bytes = bytes.substr(0, searched_bytes_max);
  if (bytes_searched_for_words_ < bytes_searched_for_words_max) {
    bytes_searched_for_words_ += bytes.size();
    for (std::string_view rest = bytes; !rest.empty() && words_.size() < words_max;) {
      const std::string_view word = take_run(rest, is_letter);
      if (word.size() >= word_bytes_min) words_.insert(hash_of(word));
    }
  }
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

bool WrittenNames::has_words_of(std::string_view name, std::string_view given) const {
  const auto is_word = [&](std::string_view text) {
    if (text.size() < word_bytes_min || !std::ranges::all_of(text, is_letter)) return false;
    for (std::string_view rest = given; !rest.empty();) {
      if (take_run(rest, is_letter) == text) return true;
    }
    return words_.contains(hash_of(text));
  };
  bool has_word = false;
  while (!name.empty()) {
    const std::string_view piece = take_run(name, may_be_random);
    const auto is_known = [&](const auto& part) {
      const std::string_view text(part.begin(), part.end());
      return is_word(text) || is_date(text);
    };
    if (!piece.empty() && std::ranges::all_of(std::views::split(piece, '_'), is_known)) {
      has_word = true;
    } else if (piece.size() >
               (std::ranges::all_of(piece, is_digit) ? digits_max : word_bytes_min - 1)) {
      return false;
    }
  }
  return has_word;
}

void WrittenNames::save(SavedKernel& saved) const {
  saved.mutable_written_words()->Assign(words_.begin(), words_.end());
  saved.set_bytes_searched_for_words(bytes_searched_for_words_);
  saved.mutable_written_names()->Assign(texts_.begin(), texts_.end());
}

void WrittenNames::restore(const SavedKernel& saved) {
  words_.insert(saved.written_words().begin(), saved.written_words().end());
  bytes_searched_for_words_ = saved.bytes_searched_for_words();
  texts_.insert(saved.written_names().begin(), saved.written_names().end());
}

}  // namespace perdure::kernel
