#include "guest/cpu/cpu_model.h"

#include <cpuid.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/cpu.h"
#include "guest/host/host_features.h"
#include "guest/saved.pb.h"

namespace perdure::guest {
namespace {

enum Register : std::uint8_t { eax, ebx, ecx, edx };

constexpr std::uint32_t vendor_leaf = 0;
constexpr std::uint32_t feature_leaf = 1;
constexpr std::uint32_t cache_descriptor_leaf = 2;
constexpr std::uint32_t cache_leaf = 4;
constexpr std::uint32_t more_features_leaf = 7;
constexpr std::uint32_t xsave_leaf = 0xd;
constexpr std::uint32_t extended_leaf = 0x8000'0000;
constexpr std::uint32_t extended_feature_leaf = 0x8000'0001;
/// The brand string, then AMD's cache sizes.
constexpr std::uint32_t first_description_leaf = 0x8000'0002;
constexpr std::uint32_t last_description_leaf = 0x8000'0006;
constexpr std::uint32_t address_size_leaf = 0x8000'0008;

constexpr int numbers_per_entry = 6;

struct Feature {
  std::string_view name;
  std::uint32_t leaf;
  Register place;
  int bit;
};

/// x86-64-v3, as the x86-64 psABI lists it, and what every 64-bit CPU has.
constexpr auto features = std::to_array<Feature>({
    {"fpu", feature_leaf, edx, 0},
    {"tsc", feature_leaf, edx, 4},
    {"cx8", feature_leaf, edx, 8},
    {"cmov", feature_leaf, edx, 15},
    {"clflush", feature_leaf, edx, 19},
    {"mmx", feature_leaf, edx, 23},
    {"fxsr", feature_leaf, edx, 24},
    {"sse", feature_leaf, edx, 25},
    {"sse2", feature_leaf, edx, 26},
    {"sse3", feature_leaf, ecx, 0},
    {"ssse3", feature_leaf, ecx, 9},
    {"fma", feature_leaf, ecx, 12},
    {"cx16", feature_leaf, ecx, 13},
    {"sse4_1", feature_leaf, ecx, 19},
    {"sse4_2", feature_leaf, ecx, 20},
    {"movbe", feature_leaf, ecx, 22},
    {"popcnt", feature_leaf, ecx, 23},
    {"xsave", feature_leaf, ecx, 26},
    {"osxsave", feature_leaf, ecx, 27},
    {"avx", feature_leaf, ecx, 28},
    {"f16c", feature_leaf, ecx, 29},
    {"bmi1", more_features_leaf, ebx, 3},
    {"avx2", more_features_leaf, ebx, 5},
    {"bmi2", more_features_leaf, ebx, 8},
    {"lahf_lm", extended_feature_leaf, ecx, 0},
    {"lzcnt", extended_feature_leaf, ecx, 5},
    {"syscall", extended_feature_leaf, edx, 11},
    {"lm", extended_feature_leaf, edx, 29},
});

/// These say only that `rep movsb` is fast, so a machine without them will still do.
constexpr auto hints = std::to_array<Feature>({
    {"erms", more_features_leaf, ebx, 9},
    {"fsrm", more_features_leaf, edx, 4},
});

/// Hidden, but on a host that cannot trap cpuid, generated code sees them.
constexpr auto extras = std::to_array<Feature>({
    {"pclmulqdq", feature_leaf, ecx, 1},
    {"aes", feature_leaf, ecx, 25},
    {"avx512f", more_features_leaf, ebx, 16},
    {"avx512dq", more_features_leaf, ebx, 17},
    {"adx", more_features_leaf, ebx, 19},
    {"avx512ifma", more_features_leaf, ebx, 21},
    {"avx512cd", more_features_leaf, ebx, 28},
    {"sha_ni", more_features_leaf, ebx, 29},
    {"avx512bw", more_features_leaf, ebx, 30},
    {"avx512vl", more_features_leaf, ebx, 31},
    {"avx512vbmi", more_features_leaf, ecx, 1},
    {"avx512_vbmi2", more_features_leaf, ecx, 6},
    {"gfni", more_features_leaf, ecx, 8},
    {"vaes", more_features_leaf, ecx, 9},
    {"vpclmulqdq", more_features_leaf, ecx, 10},
    {"avx512_vnni", more_features_leaf, ecx, 11},
    {"avx512_bitalg", more_features_leaf, ecx, 12},
    {"avx512_vpopcntdq", more_features_leaf, ecx, 14},
});
/// Where a model keeps those. Their leaves have no such subleaf, so no program is told.
constexpr std::uint32_t extras_subleaf = ~0U;

/// The host's answer, with only the listed features and the bits of `mask`.
CpuModel::Answer ask_host_features(std::uint32_t leaf, CpuModel::Answer mask) {
  const auto admit = [&](const Feature& feature) {
    if (feature.leaf == leaf) mask[feature.place] |= 1U << feature.bit;
  };
  std::ranges::for_each(features, admit);
  std::ranges::for_each(hints, admit);
  CpuModel::Answer answer = host_cpuid(leaf);
  std::ranges::transform(answer, mask, answer.begin(), std::bit_and());
  return answer;
}

bool has(const CpuModel& cpu, const Feature& feature) {
  return (cpu.cpuid(feature.leaf, 0)[feature.place] >> feature.bit & 1) != 0;
}

/// The names of the features that `cpu` lacks, of those that are `wanted`.
template <typename Wanted>
std::string lacking(const CpuModel& cpu, Wanted wanted) {
  std::string names;
  for (const Feature& feature : features) {
    if (!wanted(feature) || has(cpu, feature)) continue;
    names += names.empty() ? "" : ", ";
    names += feature.name;
  }
  return names;
}

}  // namespace

const CpuModel& CpuModel::of_this_machine() {
  static const CpuModel model = [] {
    CpuModel cpu;
    cpu.add_identity();
    cpu.add_caches();
    cpu.add_xsave_layout();
    if (!HostFeatures::get().traps_cpuid) cpu.add_unhidden_features();
    return cpu;
  }();
  return model;
}

void CpuModel::add_identity() {
  // glibc trusts the features only of a vendor that it knows.
  Answer vendor = host_cpuid(vendor_leaf);
  vendor[eax] = xsave_leaf;
  entries_.push_back({vendor_leaf, 0, vendor});

  constexpr std::uint32_t signature = ~0U;
  constexpr std::uint32_t cache_line_size = 0xff00;
  constexpr std::uint32_t one_core = 1 << 16;
  Answer basic = ask_host_features(feature_leaf, {signature, cache_line_size, 0, 0});
  basic[ebx] |= one_core;
  entries_.push_back({feature_leaf, 0, basic});
  entries_.push_back({more_features_leaf, 0, ask_host_features(more_features_leaf, {})});

  Answer extended = host_cpuid(extended_leaf);
  extended[eax] = address_size_leaf;
  entries_.push_back({extended_leaf, 0, extended});
  entries_.push_back(
      {extended_feature_leaf, 0, ask_host_features(extended_feature_leaf, {signature, 0, 0, 0})});
  for (std::uint32_t leaf = first_description_leaf; leaf <= last_description_leaf; ++leaf) {
    entries_.push_back({leaf, 0, host_cpuid(leaf)});
  }
  entries_.push_back({address_size_leaf, 0, {host_cpuid(address_size_leaf)[eax], 0, 0, 0}});
}

/// Intel's description of its caches. AMD's answers here are zeros.
void CpuModel::add_caches() {
  constexpr std::uint32_t cache_type = 0x1f;
  constexpr std::uint32_t all_but_core_counts = 0x3fff;
  constexpr std::uint32_t caches_max = 8;
  for (std::uint32_t subleaf = 0; subleaf < caches_max; ++subleaf) {
    Answer cache = host_cpuid(cache_leaf, subleaf);
    if ((cache[eax] & cache_type) == 0) break;
    cache[eax] &= all_but_core_counts;
    entries_.push_back({cache_leaf, subleaf, cache});
  }
  // The one descriptor that means "see the cache leaf". glibc runs cpuid anew for each.
  if (cpuid(cache_leaf, 0)[eax] != 0) entries_.push_back({cache_descriptor_leaf, 0, {0xff01}});
}

/// The true layout, hidden register sets included: XSAVE writes them whatever cpuid has said.
void CpuModel::add_xsave_layout() {
  xsave_features_ = host_xsave_features();
  const std::uint32_t size = host_cpuid(xsave_leaf)[ebx];
  entries_.push_back({xsave_leaf,
                      0,
                      {static_cast<std::uint32_t>(xsave_features_), size, size,
                       static_cast<std::uint32_t>(xsave_features_ >> 32)}});
  for (std::uint32_t bit = 2; bit < 63; ++bit) {
    if ((xsave_features_ >> bit & 1) == 0) continue;
    entries_.push_back({xsave_leaf, bit, host_cpuid(xsave_leaf, bit)});
  }
}

void CpuModel::add_unhidden_features() {
  for (const std::uint32_t leaf : {feature_leaf, more_features_leaf})
    entries_.push_back({leaf, extras_subleaf, host_cpuid(leaf)});
}

Result<CpuModel> CpuModel::restore(const SavedCpu& saved) {
  const auto& numbers = saved.answers();
  if (numbers.empty() || numbers.size() % numbers_per_entry != 0) {
    return fail(EBADMSG, "the image's description of its CPU is damaged");
  }
  CpuModel cpu;
  cpu.xsave_features_ = saved.xsave_features();
  for (int i = 0; i < numbers.size(); i += numbers_per_entry) {
    cpu.entries_.push_back({numbers[i],
                            numbers[i + 1],
                            {numbers[i + 2], numbers[i + 3], numbers[i + 4], numbers[i + 5]}});
  }
  return cpu;
}

void CpuModel::save(SavedCpu& saved) const {
  saved.set_xsave_features(xsave_features_);
  for (const Entry& entry : entries_) {
    saved.add_answers(entry.leaf);
    saved.add_answers(entry.subleaf);
    for (const std::uint32_t number : entry.answer) saved.add_answers(number);
  }
}

CpuModel::Answer CpuModel::cpuid(std::uint32_t leaf, std::uint32_t subleaf) const {
  if (leaf != cache_leaf && leaf != more_features_leaf && leaf != xsave_leaf) subleaf = 0;
  for (const Entry& entry : entries_) {
    if (entry.leaf == leaf && entry.subleaf == subleaf) return entry.answer;
  }
  return {};
}

XsaveLayout CpuModel::xsave_layout() const {
  XsaveLayout layout{.features = xsave_features_};
  for (const Entry& entry : entries_) {
    if (entry.leaf == xsave_leaf && entry.subleaf >= XsaveLayout::avx &&
        entry.subleaf < layout.places.size()) {
      layout.places.at(entry.subleaf) = {entry.answer[eax], entry.answer[ebx]};
    }
  }
  return layout;
}

std::unexpected<Error> fail_on_this_cpu(std::string_view difference) {
  return fail(ENOTSUP, "this CPU {}. Resume it on a machine like the one that it started on",
              difference);
}

Result<> CpuModel::check_runs_on(const CpuModel& host) const {
  std::string names = lacking(host, [&](const Feature& each) { return has(*this, each); });
  for (const Entry& entry : entries_) {
    if (entry.subleaf != extras_subleaf) continue;
    const Answer here = host_cpuid(entry.leaf);
    for (const Feature& each : extras) {
      const std::uint32_t lost = entry.answer[each.place] & ~here[each.place];
      if (each.leaf == entry.leaf && (lost >> each.bit & 1) != 0)
        names += fmt::format("{}{}", names.empty() ? "" : ", ", each.name);
    }
  }
  if (!names.empty())
    return fail_on_this_cpu(fmt::format("lacks {}, which the program has seen", names));
  // It has been told of AVX, so even code that cannot be patched may rely on their place.
  if (cpuid(xsave_leaf, XsaveLayout::avx) != host.cpuid(xsave_leaf, XsaveLayout::avx))
    return fail_on_this_cpu("has another layout for the AVX registers");
  return {};
}

Result<> CpuModel::check_baseline() const {
  const std::string names = lacking(*this, [](const Feature&) { return true; });
  if (names.empty()) return {};
  return fail(ENOTSUP,
              "this CPU lacks {}. Use one with x86-64-v3: Intel since Haswell, or AMD since Zen",
              names);
}

}  // namespace perdure::guest
