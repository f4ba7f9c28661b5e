#pragma once

#include <span>
#include <string>
#include <string_view>

#include "metrics/histogram.h"
#include "metrics/metrics.pb.h"

namespace perdure::metrics {

inline constexpr std::string_view service = "metrics/2";

/// What a part says of itself at one moment. It is filled in when somebody asks, so a part keeps
/// only plain counters meanwhile. Names and help are our own words, and are not escaped.
class Page {
 public:
  Page() = default;
  explicit Page(Families families) : families_(std::move(families)) {}

  enum class Reader : std::uint8_t { command, prometheus };
  /// An empty page, to be filled in for whoever has asked.
  Page(Reader reader, Query query) : reader_(reader), query_(std::move(query)) {}
  [[nodiscard]] Reader reader() const { return reader_; }
  [[nodiscard]] const Query& query() const { return query_; }

  struct Mark {
    std::string_view label;
    /// May be empty.
    std::string part;
  };

  /// `note` says why, for `perdure status`. It is not in the text.
  void gauge(std::string name, std::string help, double value, std::string note = {});
  /// A gauge that is 1 for each of these, and otherwise absent.
  void marks(std::string name, std::string help, std::string label, std::span<const Mark> marks);
  /// A gauge with one label.
  void gauges(std::string name, std::string help, std::string label,
              std::span<const std::pair<std::string, double>> values);
  void counter(std::string name, std::string help, double value);
  void counters(std::string name, std::string help, std::string label,
                std::span<const std::pair<std::string, double>> values);
  void histogram(std::string name, std::string help, const Histogram& histogram);

  [[nodiscard]] bool has(std::string_view name) const { return !find(name).name().empty(); }
  [[nodiscard]] const std::string& note(std::string_view name) const { return find(name).note(); }
  /// 0 if the page lacks it.
  [[nodiscard]] double value(std::string_view name, std::string_view label = {}) const;
  /// Empty if the page lacks it.
  [[nodiscard]] Histogram histogram(std::string_view name) const;

  [[nodiscard]] Details& add_details() { return *families_.mutable_details(); }
  [[nodiscard]] const Details& details() const { return families_.details(); }

  [[nodiscard]] const Families& families() const { return families_; }
  /// In version 0.0.4 of Prometheus's text format.
  [[nodiscard]] std::string text() const;

 private:
  Family& add(Family::Type type, std::string name, std::string help);
  [[nodiscard]] const Family& find(std::string_view name) const;

  Reader reader_ = Reader::command;
  Query query_;
  Families families_;
};

}  // namespace perdure::metrics
