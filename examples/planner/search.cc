// Ruin and recreate under simulated annealing, after "Slack Induction by String Removals for
// Vehicle Routing Problems" (Christiaens and Vanden Berghe, 2020). Each iteration takes short
// strings of stops out of neighbouring routes, and puts each stop back where it adds the least.

#include "search.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>
#include <utility>

#include "backtracker.h"
#include "savings.h"

namespace planner {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double usual_removals = 10;
constexpr double string_stops_max = 10;
constexpr int neighbours_max = 100;
/// The chance of overlooking the best place for a stop, which varies the search.
constexpr double blink_chance = 0.01;
/// Temperatures, as shares of the usual distance from one stop to the next.
constexpr double first_temperature = 1;
constexpr double last_temperature = 0.02;
/// A weight counts as a ban on its arc if it is this many times the usual shortest one from a stop.
constexpr double forbidding_ratio = 1000;
/// The temperature while a plan has such an arc, as a share of that arc.
constexpr double banned_temperature = 0.15;
/// Iterations times nodes between two looks at the clock, which Perdure has to log.
constexpr int work_per_round = 500'000;
/// Until a plan is found, the backtracker may look at this many arcs for each such unit of work.
constexpr int backtracking_share = 20;
constexpr Clock::duration report_interval = std::chrono::seconds(1);

/// Of those above 0.
double median_of(std::vector<double> lengths) {
  std::erase(lengths, 0);
  if (lengths.empty()) return 1;
  std::ranges::sort(lengths);
  return lengths[lengths.size() / 2];
}

double least_forbidding_weight(const Instance& instance) {
  if (!instance.points.empty()) return INFINITY;
  std::vector<double> shortest(instance.size(), INFINITY);
  for (Node from = 0; from < instance.size(); ++from) {
    for (Node to = 0; to < instance.size(); ++to) {
      const double length = instance.distance(from, to);
      if (length > 0) shortest[from] = std::min(shortest[from], length);
    }
  }
  return forbidding_ratio * median_of(std::move(shortest));
}

class Annealer {
 public:
  Annealer(const Instance& instance, std::uint64_t seed)
      : instance_(instance),
        random_(seed),
        neighbours_(instance.size()),
        forbidden_(least_forbidding_weight(instance)),
        route_of_(instance.size()) {
    for (Node node = 0; node < instance.size(); ++node) {
      if (node != instance.depot) customers_.push_back(node);
    }
    loose_ = customers_;
    recreate();
    // Stop by stop, it is hard to build a chain of the few arcs that are allowed.
    if (longest_leg(candidate_) >= forbidden_) {
      Plan joined = join_by_savings(instance, forbidden_);
      if (score(joined) < score(candidate_)) candidate_ = std::move(joined);
    }
    best_ = current_ = candidate_;
    best_score_ = current_score_ = score(current_);
    index_routes();
    usual_distance_ = measure_usual_distance();
  }

  /// `progress` runs from 0 to 1 over the whole search.
  void iterate(double progress) {
    candidate_ = current_;
    ruin();
    recreate();
    const double temperature = banned_leg_ > 0
                                   ? banned_leg_ * banned_temperature
                                   : usual_distance_ * first_temperature *
                                         std::pow(last_temperature / first_temperature, progress);
    const Score found = score(candidate_);
    const double allowance = -temperature * std::log(1 - fraction());
    Score worst = current_score_;
    (worst.overtime > 0 ? worst.overtime : worst.cost) += allowance;
    if (found >= worst) return;
    std::swap(current_, candidate_);
    current_score_ = found;
    index_routes();
    if (found >= best_score_) return;
    best_ = current_;
    best_score_ = found;
  }

  /// Goes on from a plan that keeps every rule, if it is the best so far.
  void offer(Plan plan) {
    if (score(plan) >= best_score_) return;
    best_ = current_ = std::move(plan);
    best_score_ = current_score_ = score(current_);
    index_routes();
  }

  [[nodiscard]] double forbidden() const { return forbidden_; }
  [[nodiscard]] bool lacks_usable_plan() const {
    return !best_score_.keeps_rules() || longest_leg(best_) >= forbidden_;
  }

  /// Null until some plan keeps every rule.
  [[nodiscard]] const Plan* best() const { return best_score_.keeps_rules() ? &best_ : nullptr; }

 private:
  struct Score {
    /// Routes beyond the fleet.
    std::ptrdiff_t extra_routes = 0;
    /// Explicit or rounded distances can make a detour shorter than the direct way. So a route may
    /// be too long until it has all of its stops, and the search has to pass through such plans.
    double overtime = 0;
    double cost = 0;
    auto operator<=>(const Score&) const = default;

    [[nodiscard]] bool keeps_rules() const { return extra_routes == 0 && overtime == 0; }
  };

  [[nodiscard]] Score score(const Plan& plan) const {
    Score score{std::max<std::ptrdiff_t>(std::ssize(plan.routes) - instance_.vehicles, 0), 0,
                plan.cost()};
    for (const Route& route : plan.routes) {
      score.overtime += instance_.overtime(route.length, route.stops.size());
    }
    return score;
  }

  double fraction() { return std::uniform_real_distribution<>()(random_); }
  int between(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }

  void index_routes() {
    for (std::size_t index = 0; index < current_.routes.size(); ++index) {
      for (const Node stop : current_.routes[index].stops) route_of_[stop] = index;
    }
    if (current_score_.cost < forbidden_) {
      banned_leg_ = 0;
    } else {
      const double longest = longest_leg(current_);
      banned_leg_ = longest >= forbidden_ ? longest : 0;
    }
  }

  [[nodiscard]] std::vector<double> legs_of(const Plan& plan) const {
    std::vector<double> legs;
    for (const Route& route : plan.routes) {
      Node last = instance_.depot;
      for (const Node stop : route.stops) {
        legs.push_back(instance_.distance(std::exchange(last, stop), stop));
      }
    }
    return legs;
  }

  [[nodiscard]] double longest_leg(const Plan& plan) const {
    double longest = 0;
    for (const double leg : legs_of(plan)) longest = std::max(longest, leg);
    for (const Route& route : plan.routes) {
      longest = std::max(longest, instance_.distance(route.stops.back(), instance_.depot));
    }
    return longest;
  }

  [[nodiscard]] double measure_usual_distance() const {
    std::vector<double> legs = legs_of(current_);
    std::erase_if(legs, [this](double leg) { return leg >= forbidden_; });
    return median_of(std::move(legs));
  }

  /// Nearest first.
  const std::vector<Node>& neighbours_of(Node node) {
    std::vector<Node>& nearest = neighbours_[node];
    if (!nearest.empty()) return nearest;
    nearest.resize(std::min<int>(customers_.size(), neighbours_max));
    const auto distance = [&](Node other) { return instance_.distance(node, other); };
    std::ranges::partial_sort_copy(customers_, nearest, {}, distance, distance);
    return nearest;
  }

  void ruin() {
    const double usual_stops = std::ssize(customers_) / double(candidate_.routes.size());
    const double stops_max = std::min(string_stops_max, usual_stops);
    const std::size_t routes = 1 + fraction() * (4 * usual_removals / (1 + stops_max) - 1);
    std::vector<std::size_t> ruined;
    for (const Node node : neighbours_of(customers_[between(0, customers_.size() - 1)])) {
      if (std::ranges::count(ruined, route_of_[node]) > 0) continue;
      ruined.push_back(route_of_[node]);
      remove_string(candidate_.routes[ruined.back()], node, stops_max);
      if (ruined.size() == routes) break;
    }
    std::erase_if(candidate_.routes, [](const Route& route) { return route.stops.empty(); });
  }

  /// Removes a string of stops around `node`. Half of the time, some in its middle stay.
  void remove_string(Route& route, Node node, double stops_max) {
    std::vector<Node>& stops = route.stops;
    const int size = std::ssize(stops);
    const int removed = 1 + fraction() * std::min<double>(size, stops_max);
    const bool split = removed > 1 && removed < size && fraction() < 0.5;
    const int kept = split ? between(1, size - removed) : 0;
    const int span = removed + kept;
    const int at = std::ranges::find(stops, node) - stops.begin();
    const auto first =
        stops.begin() + between(std::max(0, at - span + 1), std::min(at, size - span));
    if (split) {
      const auto middle = first + between(1, removed - 1);
      std::rotate(middle, middle + kept, first + span);
    }
    loose_.insert(loose_.end(), first, first + removed);
    stops.erase(first, first + removed);
    route.measure(instance_);
  }

  void recreate() {
    const auto from_depot = [&](Node node) { return instance_.distance(instance_.depot, node); };
    const auto demand = [&](Node node) { return instance_.demands[node]; };
    std::ranges::shuffle(loose_, random_);
    // Random, largest first, farthest first and nearest first, in the paper's ratio of 4:4:2:1.
    if (const int order = between(1, 11); order <= 4) {
      std::ranges::sort(loose_, std::greater{}, demand);
    } else if (order <= 6) {
      std::ranges::sort(loose_, std::greater{}, from_depot);
    } else if (order == 7) {
      std::ranges::sort(loose_, std::less{}, from_depot);
    }
    for (const Node node : loose_) insert(node);
    loose_.clear();
  }

  void insert(Node node) {
    const Node depot = instance_.depot;
    const bool has_spare_vehicle = std::ssize(candidate_.routes) < instance_.vehicles;
    Route* chosen = nullptr;
    std::size_t place = 0;
    // What a place adds: first to the overtime, and then to the length.
    const double alone = detour(depot, node, depot);
    std::pair<double, double> least(instance_.overtime(alone, 1), alone);
    if (!has_spare_vehicle) least = {least.first == 0 ? 0 : INFINITY, INFINITY};
    for (Route& route : candidate_.routes) {
      if (!instance_.can_carry(route.load + instance_.demands[node])) continue;
      const std::size_t size = route.stops.size();
      const double overtime = instance_.overtime(route.length, size);
      Node before = depot;
      for (std::size_t index = 0; index <= size; ++index) {
        const Node after = index < size ? route.stops[index] : depot;
        const double added = detour(std::exchange(before, after), node, after);
        if (added >= least.second && least.first <= -overtime) continue;
        const std::pair price(instance_.overtime(route.length + added, size + 1) - overtime, added);
        if (price >= least || fraction() < blink_chance) continue;
        chosen = &route;
        place = index;
        least = price;
      }
    }
    if (chosen == nullptr) chosen = &candidate_.routes.emplace_back();
    chosen->stops.insert(chosen->stops.begin() + place, node);
    chosen->measure(instance_);
  }

  [[nodiscard]] double detour(Node from, Node via, Node to) const {
    return instance_.distance(from, via) + instance_.distance(via, to) -
           instance_.distance(from, to);
  }

  const Instance& instance_;
  std::mt19937_64 random_;
  std::vector<Node> customers_;
  /// Each list is filled when it is first needed.
  std::vector<std::vector<Node>> neighbours_;
  double forbidden_;
  double usual_distance_ = 0;
  /// The current plan's longest forbidden arc, or 0.
  double banned_leg_ = 0;

  Plan best_, current_, candidate_;
  Score best_score_, current_score_;
  /// Each customer's route in the current plan.
  std::vector<std::size_t> route_of_;
  /// The customers that the candidate lacks.
  std::vector<Node> loose_;
};

}  // namespace

Plan search(const Instance& instance, const Effort& effort,
            const std::function<void(const Plan&)>& on_better) {
  const Clock::time_point start = Clock::now();
  Annealer annealer(instance, effort.seed);
  Backtracker backtracker(instance, annealer.forbidden(), effort.seed);
  bool is_backtracking = true;
  double reported_cost = INFINITY;
  const auto report = [&] {
    if (annealer.best() == nullptr || annealer.best()->cost() >= reported_cost) return;
    reported_cost = annealer.best()->cost();
    on_better(*annealer.best());
  };

  Clock::time_point now = start;
  Clock::time_point next_report = start;
  for (std::int64_t iteration = 0; instance.size() > 1; ++iteration) {
    if (iteration % (work_per_round / instance.size()) == 0) now = Clock::now();
    if (now >= next_report) {
      report();
      next_report = now + report_interval;
    }
    const double progress =
        effort.iterations > 0 ? double(iteration) / effort.iterations
                              : std::chrono::duration<double>(now - start).count() / effort.seconds;
    if (progress >= 1) break;
    annealer.iterate(progress);
    if (!is_backtracking || backtracker.work() > iteration * instance.size() * backtracking_share) {
      continue;
    }
    is_backtracking = backtracker.has_hope() && annealer.lacks_usable_plan();
    if (!is_backtracking) continue;
    if (std::optional<Plan> found = backtracker.attempt()) annealer.offer(*std::move(found));
  }

  if (annealer.best() == nullptr) {
    std::vector<std::string> limits;
    if (instance.vehicles < instance.size())
      limits = {fmt::format("{} VEHICLES", instance.vehicles)};
    if (std::isfinite(instance.duration_max)) {
      limits.push_back(fmt::format("a DISTANCE of {}", instance.duration_max));
    }
    throw Unsolved(fmt::format(
        "the search ended with no plan for {}, though one may exist; search for longer, or allow "
        "more",
        fmt::join(limits, " and ")));
  }
  report();
  return *annealer.best();
}

}  // namespace planner
