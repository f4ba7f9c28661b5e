#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_map>

#include "lab/check/figures/figures.h"
#include "lab/check/parallel.h"
#include "lab/workload/request.h"

namespace perdure::lab::check {
namespace {

constexpr Time quarter = 250 * millisecond;
constexpr std::size_t names_shown = 3;

using Tally = std::map<std::string, std::size_t>;

/// The calls that were due in one quarter of a second. All but `timed` count the slow ones.
struct Spell {
  std::size_t timed = 0;
  std::size_t calls = 0;
  /// Those whose process's or server's host stalled while they were out.
  std::size_t stalled = 0;
  Tally stalls;
  Tally from_machines;
  Tally to_machines;
  Tally to_servers;
};

std::string largest_of(const Tally& tally) {
  std::vector<std::pair<std::string, std::size_t>> ranked(tally.begin(), tally.end());
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& one) { return one.second; });
  ranked.resize(std::min(ranked.size(), names_shown));
  std::string text;
  for (const auto& [name, count] : ranked) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, count);
  }
  return text;
}

/// One machine's, in the record's order.
class Stalls {
 public:
  void add(const StallRecord& stall) {
    const Time over = std::max(stall.span.until, entries_.empty() ? 0 : entries_.back().all_over);
    for (Entry& entry : std::views::reverse(entries_)) {
      if (entry.none_begun <= stall.span.from) break;
      entry.none_begun = stall.span.from;
    }
    entries_.push_back({&stall, over, stall.span.from});
  }

  /// The first during the call, or null.
  [[nodiscard]] const StallRecord* during(const Timing& timing) const {
    auto entry = std::ranges::upper_bound(entries_, timing.due, {}, &Entry::all_over);
    for (; entry != entries_.end() && entry->none_begun < timing.answered; ++entry) {
      if (overlap(entry->stall->span, timing.due, timing.answered) > 0) return entry->stall;
    }
    return nullptr;
  }

 private:
  struct Entry {
    const StallRecord* stall;
    /// The latest end up to this one, and the earliest start from it on.
    Time all_over;
    Time none_begun;
  };

  std::vector<Entry> entries_;
};

/// A full site can have tens of millions of slow calls, so they are named only once counted.
class SpellFinder {
 public:
  explicit SpellFinder(const History& history)
      : history_(history), machines_(history.run.machines), stalls_(machines_.size() + 1) {
    std::map<std::string_view, std::uint32_t> numbers;
    for (std::uint32_t number = 0; number < machines_.size(); ++number) {
      numbers[machines_[number].name] = number;
      for (const std::string& name : machines_[number].servers) {
        if (const auto server = parse_server(name)) machine_of_[*server] = number;
      }
    }
    for (const StallRecord& stall : history.run.stalls) {
      for (const std::string& machine : stall.machines) {
        if (numbers.contains(machine)) stalls_[numbers[machine]].add(stall);
      }
    }
  }

  /// By the number of the quarter, from the load's start.
  [[nodiscard]] std::map<Time, Spell> find() const {
    const auto parts =
        in_parts<Quarters>(history_.processes, std::bind_front(&SpellFinder::add, this));
    std::map<Time, Spell> spells;
    for (const Quarters& part : parts) {
      for (const auto& [number, calls] : part) spells[number].timed += calls.timed;
    }
    std::vector<std::pair<const Time, Spell>*> listed;
    listed.reserve(spells.size());
    for (auto& entry : spells) listed.push_back(&entry);
    in_parallel(listed.size(),
                [&](std::size_t i) { count(parts, listed[i]->first, listed[i]->second); });
    return spells;
  }

 private:
  struct SlowCall {
    std::uint32_t from = 0;
    trace::ServerId to;
    /// Of its process's machine, or else of its server's.
    const StallRecord* stall = nullptr;
    bool is_own_stall = false;
  };

  struct Quarter {
    std::size_t timed = 0;
    std::vector<SlowCall> slow;
  };
  using Quarters = std::unordered_map<Time, Quarter>;

  /// One past the last, if no machine lists it.
  [[nodiscard]] std::size_t machine_of(trace::ServerId server) const {
    const auto found = machine_of_.find(server);
    return found == machine_of_.end() ? machines_.size() : found->second;
  }

  [[nodiscard]] std::string name_of_machine(std::size_t number) const {
    return number < machines_.size() ? machines_[number].name : "";
  }

  void add(const Process& process, Quarters& quarters) const {
    const Time start = history_.run.load.from;
    for (const Call& call : process.calls) {
      if (!call.issue->has(trace::Issue::offered) || call.due < start) continue;
      const Timing timing = timing_of(history_, call);
      if (!timing.has_latency()) continue;
      Quarter& calls = quarters[(call.due - start) / quarter];
      ++calls.timed;
      if (!timing.is_slow()) continue;
      SlowCall slow{process.lives[call.issued_in->life].traced->machine, call.issue->server};
      slow.stall = stalls_.at(slow.from).during(timing);
      slow.is_own_stall = slow.stall != nullptr;
      if (!slow.is_own_stall) slow.stall = stalls_[machine_of(slow.to)].during(timing);
      calls.slow.push_back(slow);
    }
  }

  void count(std::span<const Quarters> parts, Time number, Spell& spell) const {
    std::map<std::uint32_t, std::size_t> sources;
    std::map<trace::ServerId, std::size_t> servers;
    std::map<std::pair<std::size_t, const StallRecord*>, std::size_t> stalls;
    for (const Quarters& part : parts) {
      if (!part.contains(number)) continue;
      for (const SlowCall& call : part.at(number).slow) {
        ++sources[call.from];
        ++servers[call.to];
        if (call.stall == nullptr) continue;
        ++stalls[{call.is_own_stall ? call.from : machine_of(call.to), call.stall}];
      }
    }
    for (const auto& [machine, calls] : sources) {
      spell.calls += calls;
      spell.from_machines[name_of_machine(machine)] += calls;
    }
    for (const auto& [server, calls] : servers) {
      spell.to_machines[name_of_machine(machine_of(server))] += calls;
      spell.to_servers[name_of(server)] += calls;
    }
    for (const auto& [where, calls] : stalls) {
      spell.stalled += calls;
      spell.stalls[name_of_machine(where.first) + ":" + where.second->kind] += calls;
    }
  }

  const History& history_;
  const std::vector<MachineRecord>& machines_;
  std::map<trace::ServerId, std::uint32_t> machine_of_;
  std::vector<Stalls> stalls_;
};

}  // namespace

std::string slow_calls_of(const History& history) {
  std::string table = "due_s\tslow_calls\tfrom_machines\tto_machines\tto_servers\tduring_stalls\n";
  for (const auto& [number, spell] : SpellFinder(history).find()) {
    if (spell.calls == 0) continue;
    table += fmt::format("{:.2f}\t{}\t{}\t{}\t{}\t{}\n", to_seconds(number * quarter), spell.calls,
                         largest_of(spell.from_machines), largest_of(spell.to_machines),
                         largest_of(spell.to_servers), largest_of(spell.stalls));
  }
  return table;
}

nlohmann::ordered_json slow_windows_of(const History& history, Time from) {
  std::size_t slow = 0;
  std::size_t by_stalls = 0;
  Tally machines;
  for (const auto& [number, spell] : SpellFinder(history).find()) {
    const bool is_slow = 100 * spell.calls > spell.timed;
    if (!is_slow || history.run.load.from + (number * quarter) < from) continue;
    ++slow;
    if (100 * (spell.calls - spell.stalled) <= spell.timed) ++by_stalls;
    Tally both = spell.from_machines;
    for (const auto& [machine, calls] : spell.to_machines) both[machine] += calls;
    ++machines[std::ranges::max_element(both, {}, &Tally::value_type::second)->first];
  }
  return {{"count", slow}, {"by_stalls", by_stalls}, {"machines", largest_of(machines)}};
}

}  // namespace perdure::lab::check
