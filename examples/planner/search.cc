// Ruin and recreate under simulated annealing, after "Slack Induction by String Removals for
// Vehicle Routing Problems" (Christiaens and Vanden Berghe, 2020). Each iteration takes short
// strings of stops out of neighbouring routes, and puts each stop back where it adds the least.

#include "search.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>
#include <utility>

#include "vrp_file.h"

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
/// Iterations times nodes between two looks at the clock, which Perdure has to log.
constexpr int work_per_round = 500'000;
constexpr Clock::duration report_interval = std::chrono::seconds(1);

class Annealer {
 public:
  Annealer(const Instance& instance, std::uint64_t seed)
      : instance_(instance),
        random_(seed),
        neighbours_(instance.size()),
        route_of_(instance.size()) {
    for (Node node = 0; node < instance.size(); ++node) {
      if (node != instance.depot) customers_.push_back(node);
    }
    loose_ = customers_;
    recreate();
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
    const double temperature = usual_distance_ * first_temperature *
                               std::pow(last_temperature / first_temperature, progress);
    const Score found = score(candidate_);
    const double allowance = -temperature * std::log(1 - fraction());
    if (found >= Score{current_score_.faults, current_score_.cost + allowance}) return;
    std::swap(current_, candidate_);
    current_score_ = found;
    index_routes();
    if (found >= best_score_) return;
    best_ = current_;
    best_score_ = found;
  }

  /// Null until some plan keeps every rule.
  [[nodiscard]] const Plan* best() const { return best_score_.faults == 0 ? &best_ : nullptr; }

 private:
  struct Score {
    /// Routes beyond the fleet, and routes that a removal made too long: rounded or explicit
    /// distances can make a detour shorter than the direct way.
    std::ptrdiff_t faults = 0;
    double cost = 0;
    auto operator<=>(const Score&) const = default;
  };

  [[nodiscard]] Score score(const Plan& plan) const {
    const auto too_long = std::ranges::count_if(plan.routes, [&](const Route& route) {
      return !instance_.can_drive(route.length, route.stops.size());
    });
    return {too_long + std::max<std::ptrdiff_t>(std::ssize(plan.routes) - instance_.vehicles, 0),
            plan.cost()};
  }

  double fraction() { return std::uniform_real_distribution<>()(random_); }
  int between(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }

  void index_routes() {
    for (std::size_t index = 0; index < current_.routes.size(); ++index) {
      for (const Node stop : current_.routes[index].stops) route_of_[stop] = index;
    }
  }

  [[nodiscard]] double measure_usual_distance() const {
    std::vector<double> legs;
    for (const Route& route : current_.routes) {
      Node last = instance_.depot;
      for (const Node stop : route.stops) {
        legs.push_back(instance_.distance(std::exchange(last, stop), stop));
      }
    }
    std::erase(legs, 0);
    if (legs.empty()) return 1;
    std::ranges::sort(legs);
    return legs[legs.size() / 2];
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
    double least = has_spare_vehicle ? detour(depot, node, depot) : INFINITY;
    for (Route& route : candidate_.routes) {
      if (!instance_.can_carry(route.load + instance_.demands[node])) continue;
      const std::size_t size = route.stops.size();
      Node before = depot;
      for (std::size_t index = 0; index <= size; ++index) {
        const Node after = index < size ? route.stops[index] : depot;
        const double added = detour(std::exchange(before, after), node, after);
        if (added >= least || !instance_.can_drive(route.length + added, size + 1)) continue;
        if (fraction() < blink_chance) continue;
        chosen = &route;
        place = index;
        least = added;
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
  double usual_distance_ = 0;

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
  }

  if (annealer.best() == nullptr) {
    throw Rejection(fmt::format("found no plan for {} VEHICLES; allow more, or search for longer",
                                instance.vehicles));
  }
  report();
  return *annealer.best();
}

}  // namespace planner
