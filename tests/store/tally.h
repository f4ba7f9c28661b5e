#pragma once

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <ranges>

namespace perdure::store::testing {

/// While it exists, it counts what is logged, by kind: two messages are of one kind if they differ
/// only in words that hold a digit. The rare paths each log, so this shows which were reached.
class Tally {
 public:
  Tally() : earlier_(spdlog::default_logger()) {
    const auto logger = std::make_shared<spdlog::logger>("", sink_);
    if (std::getenv("PERDURE_SIM_LOG") != nullptr)
      logger->sinks().push_back(earlier_->sinks().at(0));
    spdlog::set_default_logger(logger);
  }
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;
  ~Tally() { spdlog::set_default_logger(earlier_); }

  [[nodiscard]] const std::map<std::string, std::uint64_t>& counts() const { return sink_->counts; }

 private:
  struct Sink final : spdlog::sinks::base_sink<std::mutex> {
    void sink_it_(const spdlog::details::log_msg& message) override {
      std::string kind;
      for (const auto word : std::views::split(message.payload, ' ')) {
        if (!kind.empty()) kind += ' ';
        const bool varies = std::ranges::any_of(word, [](char c) { return c >= '0' && c <= '9'; });
        kind += varies ? "#" : std::string(word.begin(), word.end());
      }
      ++counts[kind];
    }
    void flush_() override {}

    std::map<std::string, std::uint64_t> counts;
  };

  std::shared_ptr<spdlog::logger> earlier_;
  std::shared_ptr<Sink> sink_ = std::make_shared<Sink>();
};

}  // namespace perdure::store::testing
