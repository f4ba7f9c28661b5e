#include <algorithm>
#include <cmath>
#include <map>

#include "lab/check/figures/figures.h"

namespace perdure::lab::check {
namespace {

constexpr double width = 1000;
constexpr double height = 620;
constexpr double left = 70;
constexpr double right = width - 20;
constexpr double panel_height = 220;
constexpr double throughput_top = 80;
constexpr double latency_top = 345;
constexpr double bottom = latency_top + panel_height;
/// The latency axis runs from 0.1 ms to 10 s.
constexpr int decade_min = -1;
constexpr int decade_max = 4;
constexpr Time buckets_max = 600;
constexpr std::string_view blue = "#1f6fb2";
constexpr std::string_view orange = "#d9730d";
constexpr std::string_view green = "#1a7f37";
constexpr std::string_view red = "#c62828";

/// A value for each bucket of time, where there is one.
using Series = std::vector<std::optional<double>>;

/// 1, 2 or 5 times a power of ten, so that about `count` steps cover `range`.
double tick_step(double range, double count) {
  const double power = std::pow(10, std::floor(std::log10(range / count)));
  const double ratio = range / count / power;
  if (ratio > 5) return 10 * power;
  return (ratio > 2 ? 5 : std::ceil(ratio)) * power;
}

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char c : text) {
    safe += c == '<' || c == '&' ? fmt::format("&#{};", int{c}) : std::string(1, c);
  }
  return safe;
}

class Plot {
 public:
  Plot(const History& history, const Measurements& measurements)
      : run_(history.run), measurements_(measurements), span_(history.run.load) {
    const std::vector<Timing>& timings = measurements.timings;
    if (!timings.empty()) {
      span_ = {std::max(span_.from, timings.front().due),
               std::min(span_.until, timings.back().due)};
    }
    if (timings.empty() || span_.until < span_.from + second) span_.until = span_.from + second;
    bucket_ = std::max(250 * millisecond, (span_.until - span_.from) / buckets_max);
  }

  std::string draw() {
    svg_ = fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" )"
                       R"(viewBox="0 0 {0} {1}" font-family="sans-serif" font-size="12">)"
                       "\n"
                       R"(<rect width="{0}" height="{1}" fill="white"/>)"
                       "\n",
                       width, height);
    text(left, 22, "start", "black",
         fmt::format("{}, {} scale: {} processes, seed {}", run_.scenario, run_.scale,
                     run_.processes, run_.seed));
    draw_faults();
    draw_time_axis();
    draw_throughput();
    draw_latency();
    draw_recovery("resumed", measurements_.same_step.resume);
    draw_recovery("rack back", measurements_.same_step.rack_return);
    return svg_ + "</svg>\n";
  }

 private:
  [[nodiscard]] std::size_t buckets() const { return (span_.until - span_.from) / bucket_; }
  [[nodiscard]] double x_of(Time time) const {
    const Time since = std::clamp(time, span_.from, span_.until) - span_.from;
    return left + (right - left) * to_seconds(since) / to_seconds(span_.until - span_.from);
  }

  void text(double x, double y, std::string_view anchor, std::string_view colour,
            std::string_view words) {
    svg_ += fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}" fill="{}">{}</text>)"
                        "\n",
                        x, y, anchor, colour, escaped(words));
  }

  void line(double x1, double y1, double x2, double y2, std::string_view colour) {
    svg_ += fmt::format(R"(<line x1="{:.1f}" y1="{:.1f}" x2="{:.1f}" y2="{:.1f}" stroke="{}"/>)"
                        "\n",
                        x1, y1, x2, y2, colour);
  }

  void grid_line(double y, double value) {
    line(left, y, right, y, "#dddddd");
    text(left - 6, y + 4, "end", "#444444", fmt::format("{:g}", value));
  }

  void curve(const Series& series, std::string_view colour, const auto& y_of) {
    std::string path;
    for (std::size_t i = 0; i < series.size(); ++i) {
      if (!series[i]) continue;
      const Time middle = span_.from + static_cast<Time>(i) * bucket_ + bucket_ / 2;
      path += fmt::format("{}{:.1f} {:.1f} ", i > 0 && series[i - 1] ? 'L' : 'M', x_of(middle),
                          y_of(*series[i]));
    }
    svg_ += fmt::format(R"(<path d="{}" fill="none" stroke="{}" stroke-width="1.3"/>)"
                        "\n",
                        path, colour);
  }

  void draw_faults() {
    // One step can leave several records, which share a mark.
    std::map<std::pair<Time, std::string>, Time> marks;
    for (const MaintenanceRecord& step : run_.maintenance) {
      marks[{step.span.from / (100 * millisecond), step.kind}] = step.span.until;
    }
    for (const FaultRecord& fault : run_.faults) {
      Time& end = marks[{fault.start / (100 * millisecond), fault.kind}];
      end = std::max(end, fault.end);
    }
    int row = 0;
    for (const auto& [mark, end] : marks) {
      const double x = x_of(mark.first * 100 * millisecond);
      const double y = 40 + 13 * (row++ % 2);
      svg_ += fmt::format(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="{}" )"
                          R"(fill-opacity="0.08"/>)"
                          "\n",
                          x, throughput_top, x_of(end) - x, bottom - throughput_top, red);
      line(x, y - 10, x, bottom, red);
      text(x + 4, y, "start", red, mark.second);
    }
  }

  void draw_recovery(std::string_view label, const std::optional<Recovery>& recovery) {
    if (!recovery || recovery->settled == never) return;
    const double x = x_of(recovery->settled);
    line(x, throughput_top - 23, x, bottom, green);
    text(x + 4, throughput_top - 13, "start", green,
         fmt::format("{} in {:.2f} s", label, to_seconds(recovery->settled - recovery->from)));
  }

  void draw_time_axis() {
    const double seconds = to_seconds(span_.until - span_.from);
    const double step = tick_step(seconds, 12);
    for (int i = 0; i * step <= seconds; ++i) {
      const double x = x_of(span_.from + from_seconds(i * step));
      line(x, bottom, x, bottom + 5, "#444444");
      text(x, bottom + 19, "middle", "#444444", fmt::format("{:g}", i * step));
    }
    text((left + right) / 2, bottom + 40, "middle", "black", "seconds under load");
  }

  void draw_throughput() {
    Series rates(buckets(), 0.0);
    double peak = 1;
    for (const Timing& timing : measurements_.timings) {
      if (!timing.succeeded || timing.put_off || timing.answered < span_.from) continue;
      const std::size_t bucket = (timing.answered - span_.from) / bucket_;
      if (bucket < rates.size()) peak = std::max(peak, *rates[bucket] += 1 / to_seconds(bucket_));
    }
    const double step = tick_step(peak, 5);
    const double steps = std::ceil(peak / step);
    const auto y_of = [&](double rate) {
      return throughput_top + panel_height * (1 - rate / (steps * step));
    };
    for (int i = 0; i <= steps; ++i) grid_line(y_of(i * step), i * step);
    text(left, throughput_top - 8, "start", blue, "calls completed a second");
    curve(rates, blue, y_of);
  }

  void draw_latency() {
    Series medians(buckets());
    Series tails(buckets());
    for (std::size_t i = 0; i < buckets(); ++i) {
      const Time from = span_.from + static_cast<Time>(i) * bucket_;
      auto latencies = latencies_ms(due_in(measurements_.timings, {from, from + bucket_}));
      medians[i] = quantile(latencies, 0.5);
      tails[i] = quantile(latencies, 0.99);
    }
    const auto y_of = [](double ms) {
      const double decade =
          std::clamp<double>(std::log10(std::max(ms, 1e-6)), decade_min, decade_max);
      return bottom - panel_height * (decade - decade_min) / (decade_max - decade_min);
    };
    for (int decade = decade_min; decade <= decade_max; ++decade) {
      grid_line(y_of(std::pow(10, decade)), std::pow(10, decade));
    }
    text(left, latency_top - 8, "start", "black", "ms from when due, to running servers");
    text(right - 36, latency_top - 8, "end", blue, "p50");
    text(right, latency_top - 8, "end", orange, "p99");
    curve(medians, blue, y_of);
    curve(tails, orange, y_of);
  }

  const Run& run_;
  const Measurements& measurements_;
  Span span_;
  Time bucket_ = 0;
  std::string svg_;
};

}  // namespace

std::string plot_of(const History& history, const Measurements& measurements) {
  return Plot(history, measurements).draw();
}

}  // namespace perdure::lab::check
