#include "lab/workload/chance.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>

namespace perdure::lab {

std::uint64_t Chance::bits() {
  std::uint64_t value = state_ += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

void Chance::fill(std::span<char> bytes) {
  std::uint64_t word = 0;
  for (; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    word = bits();
    std::memcpy(bytes.data(), &word, sizeof word);
  }
  for (char& byte : bytes) byte = static_cast<char>(bits());
}

double Chance::fraction() { return static_cast<double>(bits() >> 11) * 0x1p-53; }

std::uint64_t Chance::below(std::uint64_t count) { return count == 0 ? 0 : bits() % count; }

double Chance::exponential(double mean) { return -mean * std::log(1 - fraction()); }

double Chance::draw(const Distribution& distribution) {
  const double radius = std::sqrt(2 * exponential(1));
  const double normal = radius * std::cos(2 * std::numbers::pi * fraction());
  return std::min(distribution.cap, distribution.median * std::exp(distribution.sigma * normal));
}

std::uint32_t Chance::zipf(std::uint32_t count, double skew) {
  // Rejection-inversion (Hormann and Derflinger, 1996), which needs no table.
  const double power = 1 - skew;
  const bool logarithmic = std::abs(power) < 1e-9;
  const auto area = [&](double x) {
    return logarithmic ? std::log(x) : std::pow(x, power) / power;
  };
  const double first = area(1.5) - 1;
  const double last = area(count + 0.5);
  for (;;) {
    const double at = first + fraction() * (last - first);
    const double x = logarithmic ? std::exp(at) : std::pow(at * power, 1 / power);
    const double rank = std::clamp(std::round(x), 1.0, static_cast<double>(count));
    if (at >= area(rank + 0.5) - std::pow(rank, -skew)) return static_cast<std::uint32_t>(rank) - 1;
  }
}

std::size_t Chance::pick(std::span<const double> weights) {
  double rest = fraction() * std::accumulate(weights.begin(), weights.end(), 0.0);
  std::size_t chosen = 0;
  for (std::size_t i = 0; i < weights.size() && rest >= 0; ++i) {
    if (weights[i] > 0) chosen = i;
    rest -= weights[i];
  }
  return chosen;
}

std::vector<double> clipped_zipf(std::size_t count, double skew, double share_max) {
  std::vector<double> shares(count);
  for (std::size_t rank = 0; rank < count; ++rank) shares[rank] = std::pow(rank + 1, -skew);
  share_max = std::max(share_max, 1.0 / static_cast<double>(count));
  double weight_left = std::accumulate(shares.begin(), shares.end(), 0.0);
  double share_left = 1;
  for (double& share : shares) {
    const double weight = share;
    share = std::min(share_max, share_left * weight / weight_left);
    share_left -= share;
    weight_left -= weight;
  }
  return shares;
}

}  // namespace perdure::lab
