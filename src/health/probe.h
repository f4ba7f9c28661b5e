#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "io/network.h"
#include "metrics/page.h"

namespace perdure::health {

/// Reads one part's metrics under the site's key, and keeps the last two readings.
class Probe {
 public:
  using Done = std::function<void(Result<metrics::Page>)>;
  static constexpr Duration patience = 2s;

  Probe(io::Loop& loop, io::Network& network, std::string part, io::Address address)
      : loop_(loop), network_(network), part_(std::move(part)), address_(std::move(address)) {}
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;

  /// Asks for a reading. Only one may be on its way.
  void refresh(Done done, const metrics::Query& query = {});

  [[nodiscard]] const io::Address& address() const { return address_; }
  /// Null unless it is answering.
  [[nodiscard]] const metrics::Page* page() const { return latest_ ? &latest_->page : nullptr; }
  /// A counter's rise each second, between the last two readings.
  [[nodiscard]] std::optional<double> rate(std::string_view counter) const;
  /// What a histogram gained between them.
  [[nodiscard]] metrics::Histogram gain(std::string_view histogram) const;

 private:
  struct Reading {
    metrics::Page page;
    Instant at;
  };

  void on_message(std::string_view bytes);
  void hang_up(Error why);

  io::Loop& loop_;
  io::Network& network_;
  std::string part_;
  io::Address address_;
  std::unique_ptr<io::Link> link_;
  /// Both are from the present link, so no counter has started afresh between them.
  std::optional<Reading> earlier_;
  std::optional<Reading> latest_;
  Done done_;
  Hold deadline_;
};

}  // namespace perdure::health
