#include "metrics/page.h"

#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>

namespace perdure::metrics {
namespace {

Sample& add_sample(Family& family, std::string label, double value) {
  Sample& sample = *family.add_samples();
  sample.set_label(std::move(label));
  sample.set_value(value);
  return sample;
}

/// Users name queues with any bytes, and Prometheus drops a whole page that is not UTF-8. So a name
/// that is not has its high bytes written as `%XX`, as control characters always are.
std::string as_label(const std::string& name) {
  const bool is_text = boost::locale::conv::utf_to_utf<char>(name) == name;
  std::string label;
  for (const unsigned char byte : name) {
    if (byte < ' ' || byte == '%' || (byte >= 0x80 && !is_text)) {
      label += fmt::format("%{:02X}", byte);
      continue;
    }
    if (byte == '"' || byte == '\\') label += '\\';
    label += static_cast<char>(byte);
  }
  return label;
}

}  // namespace

Family& Page::add(Family::Type type, std::string name, std::string help) {
  Family& family = *families_.add_families();
  family.set_type(type);
  family.set_name(std::move(name));
  family.set_help(std::move(help));
  return family;
}

void Page::gauge(std::string name, std::string help, double value, std::string note) {
  Family& family = add(Family::gauge, std::move(name), std::move(help));
  family.set_note(std::move(note));
  add_sample(family, {}, value);
}

void Page::marks(std::string name, std::string help, std::string label,
                 std::span<const Mark> marks) {
  Family& family = add(Family::gauge, std::move(name), std::move(help));
  family.set_label(std::move(label));
  for (const Mark& mark : marks) add_sample(family, std::string(mark.label), 1).set_part(mark.part);
}

void Page::gauges(std::string name, std::string help, std::string label,
                  std::span<const std::pair<std::string, double>> values) {
  Family& family = add(Family::gauge, std::move(name), std::move(help));
  family.set_label(std::move(label));
  for (const auto& [text, value] : values) add_sample(family, text, value);
}

void Page::counter(std::string name, std::string help, double value) {
  add_sample(add(Family::counter, std::move(name), std::move(help)), {}, value);
}

void Page::counters(std::string name, std::string help, std::string label,
                    std::span<const std::pair<std::string, double>> values) {
  gauges(std::move(name), std::move(help), std::move(label), values);
  families_.mutable_families()->rbegin()->set_type(Family::counter);
}

void Page::histogram(std::string name, std::string help, const Histogram& histogram) {
  Family& family = add(Family::histogram, std::move(name), std::move(help));
  family.set_label("le");
  family.set_sum(histogram.sum_s);
  double total = 0;
  for (std::size_t i = 0; i < histogram.counts.size(); ++i) {
    total += static_cast<double>(histogram.counts[i]);
    const bool is_last = i == Histogram::bounds.size();
    add_sample(family, is_last ? "+Inf" : fmt::format("{}", in_seconds(Histogram::bounds[i])),
               total);
  }
}

const Family& Page::find(std::string_view name) const {
  const auto found = std::ranges::find(families_.families(), name, &Family::name);
  return found == families_.families().end() ? Family::default_instance() : *found;
}

double Page::value(std::string_view name, std::string_view label) const {
  const auto& samples = find(name).samples();
  const auto found = std::ranges::find(samples, label, &Sample::label);
  return found == samples.end() ? 0 : found->value();
}

Histogram Page::histogram(std::string_view name) const {
  const Family& family = find(name);
  Histogram histogram;
  if (std::cmp_not_equal(family.samples_size(), histogram.counts.size())) return histogram;
  histogram.sum_s = family.sum();
  double below = 0;
  for (int i = 0; i < family.samples_size(); ++i) {
    const double total = family.samples(i).value();
    histogram.counts[i] = static_cast<std::uint64_t>(total - std::exchange(below, total));
  }
  return histogram;
}

std::string Page::text() const {
  std::string text;
  for (const Family& family : families_.families()) {
    const std::string& name = family.name();
    const bool is_histogram = family.type() == Family::histogram;
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help(),
                        Family::Type_Name(family.type()));
    for (const Sample& sample : family.samples()) {
      const std::string part =
          sample.part().empty() ? "" : fmt::format(",part=\"{}\"", sample.part());
      const std::string label =
          family.label().empty()
              ? ""
              : fmt::format("{{{}=\"{}\"{}}}", family.label(), as_label(sample.label()), part);
      text +=
          fmt::format("{}{}{} {}\n", name, is_histogram ? "_bucket" : "", label, sample.value());
    }
    if (!is_histogram) continue;
    text += fmt::format("{0}_sum {1}\n{0}_count {2}\n", name, family.sum(),
                        family.samples().rbegin()->value());
  }
  return text;
}

}  // namespace perdure::metrics
