#include "instance.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "vrp_file.h"

namespace planner {
namespace {

constexpr int nodes_max = 50'000;
constexpr int explicit_nodes_max = 5'000;
/// Above this, a table of distances misses the cache and costs more than it saves.
constexpr int tabled_nodes_max = 1'200;
/// Between points that lie closer together, rounding changes a typical leg by a tenth or more.
constexpr double rounded_spread_min = 5;

double euclidean(double across, double up) { return std::sqrt(across * across + up * up); }
double rounded(double across, double up) { return std::floor(euclidean(across, up) + 0.5); }
double rounded_up(double across, double up) { return std::ceil(euclidean(across, up)); }

/// For each node, the `width` values in its row of a section.
std::vector<std::vector<Text>> rows_by_node(const Field& section, int size, std::size_t width) {
  std::vector<std::vector<Text>> rows(size);
  for (const Text& row : section.rows) {
    const std::vector<Text> words = row.words();
    if (words.size() != width + 1) {
      row.reject("a row of {} needs {} numbers with spaces between, not {}", section.key, width + 1,
                 row.quoted());
    }
    std::vector<Text>& values = rows[words[0].integer("a node", 1, size) - 1];
    if (!values.empty()) {
      row.reject("node {} was given already, on line {}", words[0].bytes, values[0].line);
    }
    values.assign(words.begin() + 1, words.end());
  }
  for (Node node = 0; node < size; ++node) {
    if (!rows[node].empty()) continue;
    section.value.reject("{} lacks node {}, and DIMENSION is {}", section.key, node + 1, size);
  }
  return rows;
}

/// Which cells an EDGE_WEIGHT_SECTION lists, row by row.
struct Layout {
  bool below;
  bool diagonal;
  bool above;

  [[nodiscard]] bool lists(Node row, Node column) const {
    return column < row ? below : column == row ? diagonal : above;
  }
};

Layout layout_of(const Text& format) {
  // In a symmetric matrix, one triangle by columns is the other by rows.
  static const std::map<std::string, Layout> layouts{
      {"FULL_MATRIX", {true, true, true}},     {"LOWER_ROW", {true, false, false}},
      {"UPPER_COL", {true, false, false}},     {"UPPER_ROW", {false, false, true}},
      {"LOWER_COL", {false, false, true}},     {"LOWER_DIAG_ROW", {true, true, false}},
      {"UPPER_DIAG_COL", {true, true, false}}, {"UPPER_DIAG_ROW", {false, true, true}},
      {"LOWER_DIAG_COL", {false, true, true}}};
  const auto found = layouts.find(format.upper());
  if (found == layouts.end()) {
    format.reject("{} is not a layout of explicit weights, such as LOWER_ROW", format.quoted());
  }
  return found->second;
}

std::vector<double> read_weights(const VrpFile& file, int size) {
  const Text& format = file.require("EDGE_WEIGHT_FORMAT").value;
  const Layout layout = layout_of(format);
  const Field& section = file.require("EDGE_WEIGHT_SECTION");
  std::vector<double> listed;
  for (const Text& row : section.rows) {
    for (const Text& word : row.words()) listed.push_back(word.non_negative());
  }
  const int needed = (layout.below + layout.above) * size * (size - 1) / 2 + layout.diagonal * size;
  if (std::ssize(listed) != needed) {
    section.value.reject("there are {} weights, but {} with DIMENSION {} needs {}", listed.size(),
                         format.upper(), size, needed);
  }

  std::vector<double> weights(size * size);
  auto next = listed.begin();
  for (Node row = 0; row < size; ++row) {
    for (Node column = 0; column < size; ++column) {
      if (!layout.lists(row, column)) continue;
      const double weight = *next++;
      if (row == column) continue;  // Many files put a huge number here.
      weights[row * size + column] = weight;
      if (!layout.lists(column, row)) weights[column * size + row] = weight;
    }
  }
  return weights;
}

void read_points(const VrpFile& file, Instance& instance) {
  for (const auto& row : rows_by_node(file.require("NODE_COORD_SECTION"), instance.size(), 2)) {
    instance.points.push_back({row[0].number(), row[1].number()});
  }
  if (instance.size() > tabled_nodes_max) return;
  std::vector<double> weights;
  weights.reserve(instance.size() * instance.size());
  for (Node from = 0; from < instance.size(); ++from) {
    for (Node to = 0; to < instance.size(); ++to) weights.push_back(instance.distance(from, to));
  }
  instance.weights = std::move(weights);
}

double median(std::vector<double> values) {
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

/// Stops in cities that are far apart have a wide spread, though most legs are tiny.
void check_clusters(const Text& type, const std::vector<Instance::Point>& points) {
  std::set<std::pair<double, double>> distinct;
  std::set<std::pair<double, double>> squares;
  for (const auto& [x, y] : points) {
    distinct.emplace(x, y);
    squares.emplace(std::floor(x), std::floor(y));
  }
  if (2 * squares.size() >= distinct.size()) return;
  type.reject(
      "{} rounds each distance to a whole number, and most points lie within about 1 of another. "
      "If they are degrees, project them to metres or give EXPLICIT weights. Otherwise scale them "
      "up, or use --unrounded",
      type.upper());
}

/// Refuses fractional points, such as degrees of latitude and longitude, whose distances would be
/// lost in the rounding. Medians keep a far depot or a stray stop from hiding that.
void check_rounding(const Text& type, const std::vector<Instance::Point>& points) {
  std::vector<double> xs;
  std::vector<double> ys;
  bool is_whole = true;
  for (const auto& [x, y] : points) {
    xs.push_back(x);
    ys.push_back(y);
    is_whole = is_whole && x == std::floor(x) && y == std::floor(y);
  }
  if (is_whole) return;
  check_clusters(type, points);
  const Instance::Point centre{median(xs), median(ys)};
  std::vector<double> offsets;
  for (const auto& [x, y] : points) {
    const double offset = euclidean(x - centre.x, y - centre.y);
    if (offset > 0) offsets.push_back(offset);
  }
  if (offsets.empty() || median(offsets) >= rounded_spread_min) return;
  type.reject(
      "{} rounds each distance to a whole number, and most points lie within {:.2g} of their "
      "centre. If they are degrees, project them to metres or give EXPLICIT weights. Otherwise "
      "scale them up, or use --unrounded",
      type.upper(), median(offsets));
}

void read_distances(const VrpFile& file, bool unrounded, Instance& instance) {
  const Text& type = file.require("EDGE_WEIGHT_TYPE").value;
  if (type.upper() == "EXPLICIT") {
    const Text& dimension = file.require("DIMENSION").value;
    instance.weights = read_weights(
        file, dimension.integer("with explicit weights, DIMENSION", 1, explicit_nodes_max));
    return;
  }
  if (type.upper() != "EUC_2D" && type.upper() != "CEIL_2D") {
    type.reject("EDGE_WEIGHT_TYPE {} is not EUC_2D, CEIL_2D or EXPLICIT", type.quoted());
  }
  if (const Field* weights = file.find("EDGE_WEIGHT_SECTION")) {
    weights->value.reject("weights count only if EDGE_WEIGHT_TYPE is EXPLICIT; change one of them");
  }
  instance.metric = unrounded ? euclidean : type.upper() == "EUC_2D" ? rounded : rounded_up;
  read_points(file, instance);
  if (!unrounded) check_rounding(type, instance.points);
}

Node read_depot(const VrpFile& file, int size) {
  // Without either of them, the file may have been cut short in its last number.
  if (file.find("DEPOT_SECTION") == nullptr && file.find("EOF") != nullptr) return 0;
  const Field& section = file.require("DEPOT_SECTION");
  std::vector<Text> depots;
  for (const Text& row : section.rows) std::ranges::copy(row.words(), std::back_inserter(depots));
  if (!depots.empty() && depots.back().number() == -1) depots.pop_back();
  if (depots.size() != 1) {
    section.value.reject("DEPOT_SECTION must name one depot, not {}", depots.size());
  }
  return depots[0].integer("the depot", 1, size) - 1;
}

void read_limits(const VrpFile& file, Instance& instance) {
  instance.capacity = file.require("CAPACITY").value.non_negative();
  // By custom, a DISTANCE of 0 stands for no limit.
  if (const Field* limit = file.find("DISTANCE"); limit && limit->value.non_negative() > 0) {
    instance.duration_max = limit->value.number();
  }
  if (const Field* time = file.find("SERVICE_TIME")) {
    instance.service_time = time->value.non_negative();
  }
  if (const Field* fleet = file.find("VEHICLES")) {
    instance.vehicles = fleet->value.integer("VEHICLES", 1, std::numeric_limits<int>::max());
  }
}

/// For each node, the least time from the depot to it, or from it to the depot, with the service
/// of those between. A way through other customers may be quicker than the direct one.
std::vector<double> quickest_ways(const Instance& instance, bool outward) {
  std::vector<double> times(instance.size(), INFINITY);
  std::vector<Node> open(instance.size());
  std::iota(open.begin(), open.end(), 0);
  times[instance.depot] = 0;
  while (!open.empty()) {
    std::swap(*std::ranges::min_element(open, {}, [&](Node node) { return times[node]; }),
              open.back());
    const Node via = open.back();
    open.pop_back();
    const double leaves = via == instance.depot ? 0 : times[via] + instance.service_time;
    for (const Node node : open) {
      const double leg = outward ? instance.distance(via, node) : instance.distance(node, via);
      times[node] = std::min(times[node], leaves + leg);
    }
  }
  return times;
}

/// Refuses a customer that no route can reach. Whether all fit together is for the search to find.
void check_reach(const Instance& instance, const std::vector<std::vector<Text>>& rows) {
  std::vector<double> out;
  std::vector<double> back;
  for (Node node = 0; node < instance.size(); ++node) {
    const double direct =
        instance.distance(instance.depot, node) + instance.distance(node, instance.depot);
    if (node == instance.depot || instance.can_drive(direct, 1)) continue;
    if (out.empty() && !instance.weights.empty()) {
      out = quickest_ways(instance, true);
      back = quickest_ways(instance, false);
    }
    // Between points only rounding makes a detour shorter, by at most a half for each leg.
    const double least = out.empty() ? direct - instance.size() : out[node] + back[node];
    if (instance.can_drive(least, 1)) continue;
    rows[node][0].reject("any round trip through node {} is over the DISTANCE of {}", node + 1,
                         instance.duration_max);
  }
}

void check_demand(const Instance& instance, Node node, const Text& demand) {
  const Node depot = instance.depot;
  if (node == depot) {
    if (instance.demands[node] == 0) return;
    demand.reject("node {} is the depot, so its demand must be 0", node + 1);
  }
  if (!instance.can_carry(instance.demands[node])) {
    demand.reject("node {} needs {}, more than the CAPACITY of {}", node + 1, demand.bytes,
                  instance.capacity);
  }
}

}  // namespace

Instance read_instance(const std::filesystem::path& path, bool unrounded) {
  const VrpFile file(path);
  const Field* type = file.find("TYPE");
  if (type && !std::set<std::string>{"CVRP", "ACVRP", "DCVRP"}.contains(type->value.upper())) {
    type->value.reject("TYPE {} is not CVRP, ACVRP or DCVRP", type->value.quoted());
  }
  const int size = file.require("DIMENSION").value.integer("DIMENSION", 1, nodes_max);
  const auto demands = rows_by_node(file.require("DEMAND_SECTION"), size, 1);

  Instance instance;
  for (const auto& row : demands) instance.demands.push_back(row[0].non_negative());
  instance.depot = read_depot(file, size);
  read_limits(file, instance);
  read_distances(file, unrounded, instance);
  for (Node node = 0; node < size; ++node) check_demand(instance, node, demands[node][0]);
  check_reach(instance, demands);
  return instance;
}

}  // namespace planner
