#include "vrp_file.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <fstream>
#include <set>

namespace planner {
namespace {

constexpr std::size_t file_bytes_max = 256 << 20;
constexpr double number_max = 1e12;
constexpr std::size_t quoted_bytes_max = 40;
constexpr std::string_view blanks = " \t\r\n\f\v";
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
constexpr std::string_view no_break_space = "\xC2\xA0";

/// Any other key may state a rule, such as time windows, that a plan would silently break.
bool is_known(std::string_view key) {
  static const std::set<std::string_view> keys{"BEST_KNOWN",
                                               "CAPACITY",
                                               "COMMENT",
                                               "DEMAND_SECTION",
                                               "DEPOT_SECTION",
                                               "DIMENSION",
                                               "DISPLAY_DATA_SECTION",
                                               "DISPLAY_DATA_TYPE",
                                               "DISTANCE",
                                               "EDGE_WEIGHT_FORMAT",
                                               "EDGE_WEIGHT_SECTION",
                                               "EDGE_WEIGHT_TYPE",
                                               "EOF",
                                               "NAME",
                                               "NODE_COORD_SECTION",
                                               "NODE_COORD_TYPE",
                                               "SERVICE_TIME",
                                               "TYPE",
                                               "VEHICLES"};
  return keys.contains(key);
}

std::string read_bytes(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  std::array<char, 1 << 16> piece{};
  while (file.read(piece.data(), piece.size()).gcount() > 0) {
    bytes.append(piece.data(), file.gcount());
    if (bytes.size() > file_bytes_max) {
      throw Rejection(fmt::format("the file is over the limit of {} MiB", file_bytes_max >> 20));
    }
  }
  if (file.eof()) return bytes;
  const std::error_code error(errno, std::generic_category());
  // Trouble with the storage is not the job's fault.
  if (std::set{ENOENT, ENOTDIR, EISDIR, EACCES, ENAMETOOLONG, ELOOP}.contains(error.value())) {
    throw Rejection("cannot read it: " + error.message());
  }
  throw std::system_error(error, "cannot read " + path.string());
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
  return line;
}

}  // namespace

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

std::vector<Text> Text::words() const {
  std::vector<Text> found;
  for (std::string_view rest = trim(bytes); !rest.empty();) {
    found.push_back({rest.substr(0, rest.find_first_of(blanks)), line});
    rest = trim(rest.substr(found.back().bytes.size()));
  }
  return found;
}

std::string Text::upper() const {
  std::string text(bytes);
  for (char& letter : text) letter = std::toupper(static_cast<unsigned char>(letter));
  return text;
}

std::string Text::quoted() const {
  std::string text = "'";
  for (const unsigned char byte : bytes.substr(0, quoted_bytes_max)) {
    text += std::isprint(byte) ? std::string(1, byte) : fmt::format("\\x{:02x}", byte);
  }
  return text + (bytes.size() > quoted_bytes_max ? "...'" : "'");
}

double Text::number() const {
  const std::string_view digits = bytes.substr(bytes.starts_with('+') ? 1 : 0);
  double value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc{} || end != digits.end() || !std::isfinite(value)) {
    reject("{} is not a number; write one as 1234.5", quoted());
  }
  if (std::abs(value) > number_max) reject("{} is beyond the limit of {:g}", quoted(), number_max);
  return value;
}

double Text::non_negative() const {
  const double value = number();
  if (value < 0) reject("{} must not be negative", quoted());
  return value;
}

int Text::integer(std::string_view what, int least, int most) const {
  const double value = number();
  if (value != std::floor(value) || value < least || value > most) {
    reject("{} must be a whole number from {} to {}, not {}", what, least, most, quoted());
  }
  return static_cast<int>(value);
}

VrpFile::VrpFile(const std::filesystem::path& path) : bytes_(read_bytes(path)) {
  for (std::size_t at = 0; (at = bytes_.find(no_break_space, at)) != std::string::npos;) {
    bytes_.replace(at, no_break_space.size(), no_break_space.size(), ' ');
  }
  std::string_view rest = bytes_;
  if (rest.starts_with(byte_order_mark)) rest.remove_prefix(byte_order_mark.size());
  Field* field = nullptr;
  while (!rest.empty() && !fields_.contains("EOF")) {
    const Text line{trim(take_line(rest)), ++lines_};
    if (line.bytes.contains('\0')) line.reject("this is UTF-16 or not text; save it as UTF-8");
    if (line.bytes.empty() || line.bytes.starts_with('#')) continue;
    if (std::isalpha(static_cast<unsigned char>(line.bytes.front()))) {
      field = &add_field(line);
    } else if (field != nullptr && field->key.ends_with("_SECTION")) {
      field->rows.push_back(line);
    } else {
      line.reject("{} is in no section, and is not KEY : VALUE", line.quoted());
    }
  }
}

Field& VrpFile::add_field(Text line) {
  const Text key{line.bytes.substr(0, line.bytes.find_first_of(":= \t")), line.line};
  Text value{trim(line.bytes.substr(key.bytes.size())), line.line};
  if (value.bytes.find_first_of(":=") == 0) value.bytes = trim(value.bytes.substr(1));

  Field field{.key = key.upper(), .value = value, .rows = {}};
  if (!is_known(field.key)) key.reject("{} is not a key that this planner honours", key.quoted());
  if (field.key.ends_with("_SECTION") && !value.bytes.empty()) field.rows.push_back(value);
  const auto [place, is_new] = fields_.emplace(field.key, field);
  if (!is_new && field.key != "COMMENT") {
    key.reject("{} was given already, on line {}", field.key, place->second.value.line);
  }
  return place->second;
}

const Field* VrpFile::find(const std::string& key) const {
  const auto found = fields_.find(key);
  return found == fields_.end() ? nullptr : &found->second;
}

const Field& VrpFile::require(const std::string& key) const {
  if (const Field* field = find(key)) return *field;
  Text{.bytes = {}, .line = std::max(lines_, 1)}.reject("the file ends without {}", key);
}

}  // namespace planner
