#pragma once

#include <map>

#include "dashboard/json.h"
#include "dashboard/overview.h"
#include "names/subscriber.h"
#include "site/context.h"
#include "web/target.h"

namespace perdure::dashboard {

/// The site's servers, from the name service, with the overview's judgement and figures.
class Servers {
 public:
  Servers(const site::Context& context, const site::Site& site, const Overview& overview);

  /// How many there are, how many are down, and the first few by `calls`.
  [[nodiscard]] Json summary();
  /// A page of those whose name or kind fits `match`. The ones that are down come first, and then
  /// those that are short of a copy. `sort` is "calls" or "batch", for the largest first.
  [[nodiscard]] Json list(const web::Target& target);

 private:
  struct Server {
    std::string kind;
    /// Null if site.toml does not list it.
    const site::Machine* machine = nullptr;
    std::uint64_t incarnation = 0;
    /// When this dashboard saw the incarnation change.
    std::optional<Instant> restarted_at;
    std::string address;
  };
  struct InNaturalOrder {
    bool operator()(const std::string& one, const std::string& other) const;
  };
  using Row = std::pair<const std::string, Server>;

  void on_change(const std::vector<std::string>& names);
  /// "running", "waiting", "down" or "unknown".
  [[nodiscard]] std::string_view state_of(const std::string& name) const;
  [[nodiscard]] std::vector<const Row*> select(const std::string& match,
                                               std::string_view sort) const;
  [[nodiscard]] std::optional<double> calls_per_s(const std::string& name) const;
  [[nodiscard]] std::optional<double> batch_p99_s(const std::string& name) const;
  [[nodiscard]] Json view(const Row& row) const;

  io::Loop& loop_;
  const Overview& overview_;
  std::map<std::string, Server, InNaturalOrder> servers_;
  std::unique_ptr<names::Subscriber> table_;
};

}  // namespace perdure::dashboard
