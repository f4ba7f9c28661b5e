#include <algorithm>
#include <unordered_map>

#include "lab/check/history/history.h"

namespace perdure::lab::check {
namespace {

using trace::Step;

std::uint32_t number_of(const Call& call) { return call.issue->call; }

Call* find_surviving(Process& process, std::uint32_t number) {
  std::vector<Call>& calls = process.calls;
  if (number < calls.size() && number_of(calls[number]) == number) return &calls[number];
  const auto found = std::ranges::lower_bound(calls, number, {}, number_of);
  return found != calls.end() && number_of(*found) == number ? &*found : nullptr;
}

/// Builds a process's tree of steps from its lives.
class TreeBuilder {
 public:
  explicit TreeBuilder(Process& process) : process_(process) {}

  void add_life(const TracedLife& traced) {
    Life& life = process_.lives.emplace_back(Life{&traced});
    life.nodes.reserve(traced.messages.size());
    std::uint32_t expected = life.first_step();
    for (const Message& message : traced.messages) {
      if (message.step->number != expected++) note_gap(expected - 1);
      const bool is_late = life.nodes.size() < traced.late_stamps;
      life.nodes.push_back(add_step(message, is_late ? traced.connected_after : message.time));
    }
  }

  /// Whether earlier lives took each of its steps.
  [[nodiscard]] bool only_repeats(const TracedLife& traced) const {
    return std::ranges::all_of(traced.messages, [&](const Message& message) {
      const Step& step = *message.step;
      const auto known =
          by_state_.find(trace::next_state(step.before, step.inputs, step.outcomes()));
      return known != by_state_.end() && step.heap_error == 0 &&
             step.bytes() == process_.nodes[known->second].step->bytes();
    });
  }

  [[nodiscard]] const std::optional<std::string>& gap() const { return gap_; }

 private:
  std::uint32_t add_step(const Message& message, Time not_before) {
    const Step& step = *message.step;
    const std::uint64_t state = trace::next_state(step.before, step.inputs, step.outcomes());
    const auto [entry, is_new] = by_state_.try_emplace(state, process_.nodes.size());
    const std::uint32_t index = entry->second;
    if (is_new) {
      const auto life = static_cast<std::uint32_t>(process_.lives.size() - 1);
      process_.nodes.push_back(
          {&step, state, not_before, message.time, life, parent_of(step, index)});
      if (step.number <= by_number_.size()) {
        by_number_.resize(std::max<std::size_t>(by_number_.size(), step.number + 1));
        by_number_[step.number] = index;
      }
    }
    process_.nodes[index].seen = std::min(process_.nodes[index].seen, message.time);
    process_.nodes[index].not_before = std::min(process_.nodes[index].not_before, not_before);
    return index;
  }

  /// A step that follows from no known state breaks P2. It is hung on the latest step of the number
  /// before, so that the rest can still be checked.
  std::uint32_t parent_of(const Step& step, std::uint32_t index) {
    if (step.number == 0) return Node::none;
    const auto found = by_state_.find(step.before);
    if (found != by_state_.end() && found->second < index) return found->second;
    if (step.number <= by_number_.size()) return by_number_[step.number - 1];
    note_gap(by_number_.size());
    return Node::none;
  }

  void note_gap(std::size_t number) {
    if (!gap_) gap_ = fmt::format("the trace of plan-{} lacks step {}", process_.index, number);
  }

  Process& process_;
  std::unordered_map<std::uint64_t, std::uint32_t> by_state_;
  std::vector<std::uint32_t> by_number_;
  std::optional<std::string> gap_;
};

/// The earliest that a resumed life can have gone live. Its program may see that only much later.
/// Unless it `took_a_new_step`, its resume was still to come when it ended.
Time went_live(const TracedLife& traced, Time released, bool took_a_new_step) {
  const std::vector<Message>& messages = traced.messages;
  Time from = released;
  // The inputs of the step before a resume are from the log, and follow the trace before that. A
  // late stamp is no lower bound.
  for (std::size_t i = traced.late_stamps + 2; i <= messages.size(); ++i) {
    if (i < messages.size() ? messages[i].step->has(Step::resumed) : !took_a_new_step) {
      from = std::max(from, messages[i - 2].time);
    }
  }
  return from;
}

void time_life(Process& process, std::uint32_t number, const Faults& faults) {
  Life& life = process.lives[number];
  const TracedLife& traced = *life.traced;
  const std::vector<Message>& messages = traced.messages;
  const Time cut = faults.next_power_cut(traced.machine, traced.opened);
  life.running.until = std::max(messages.back().time, std::min(traced.closed, cut));
  life.running.from = messages.back().time;
  if (number == 0) life.caught_up = life.running.from = traced.opened;
  if (number == 0 && traced.late_stamps > 0) {
    life.running.from = std::min(traced.opened, traced.connected_after);
  }
  if (number == 0) return;
  const bool took_a_new_step = process.nodes[life.nodes.back()].life == number;
  if (traced.released) life.running.from = went_live(traced, *traced.released, took_a_new_step);
  // Earlier resumes are replayed like any other step, so only the last one can be this life's own.
  // A life that took no new step did not get that far.
  if (!took_a_new_step) return;
  for (std::size_t i = 0; i < messages.size(); ++i) {
    if (!messages[i].step->has(Step::resumed)) continue;
    life.caught_up = messages[i].time;
    life.resume = i;
    if (traced.released) continue;
    // A node of an older release sends no such mark.
    life.running.from = i == 0 ? traced.opened : messages[i - 1].time;
    // A late stamp is no lower bound.
    if (traced.late_stamps > 0 && i <= traced.late_stamps) {
      life.running.from = std::min(life.running.from, traced.connected_after);
    }
  }
}

void note_if_follower(Process& process, std::uint32_t number, const Faults& faults) {
  Life& life = process.lives[number];
  const TracedLife& traced = *life.traced;
  const auto ran_then = [&](const Life& owner) {
    return owner.caught_up <= traced.opened && traced.opened < owner.running.until &&
           !faults.was_harmed(owner.traced->machine, traced.opened, traced.opened);
  };
  life.is_follower = (traced.is_rehearsal || traced.adopted) &&
                     std::ranges::any_of(std::span(process.lives).first(number), ran_then);
  // One that went live is the process's life, whether or not its node said so.
  const Time took_over = traced.adopted.value_or(life.resume ? life.caught_up : traced.opened);
  life.began = life.is_follower ? took_over : traced.opened;
}

bool follows_from(const Process& process, std::uint32_t node, std::uint32_t ancestor) {
  while (node != Node::none && node > ancestor) node = process.nodes[node].parent;
  return node == ancestor;
}

/// The surviving history has the step that drained, or else the one traced last. If that step was
/// only a replay, its life undid nothing, and the history goes on as the latest life to pass it.
std::uint32_t last_surviving_step(const Process& process) {
  std::vector<const Life*> lives;
  lives.reserve(process.lives.size());
  for (const Life& life : process.lives) lives.push_back(&life);
  std::ranges::stable_sort(lives, std::greater(), [](const Life* life) {
    const Message& last = life->traced->messages.back();
    return std::pair(last.step->has(Step::drained), last.time);
  });
  std::uint32_t last = lives.front()->nodes.back();
  for (const Life* life : lives) {
    if (process.nodes[last].step->has(Step::drained)) break;
    if (follows_from(process, life->nodes.back(), last)) last = life->nodes.back();
  }
  return last;
}

void find_chain(Process& process) {
  std::uint32_t index = last_surviving_step(process);
  for (; index != Node::none; index = process.nodes[index].parent) {
    process.nodes[index].surviving = true;
    process.chain.push_back(&process.nodes[index]);
  }
  std::ranges::reverse(process.chain);
}

/// A step is traced just after its clock is read, so the smallest difference is the truest.
void find_clock_offsets(Process& process) {
  for (const Node* node : process.chain) {
    const trace::Inputs& inputs = node->step->inputs;
    std::vector<Time>& offsets = process.clock_offsets;
    if (inputs.resumes >= offsets.size()) offsets.resize(inputs.resumes + 1, never);
    offsets[inputs.resumes] = std::min(offsets[inputs.resumes], node->seen - inputs.running_ns);
  }
}

void collect_calls(Process& process) {
  for (const Node& node : process.nodes) {
    for (const trace::Issue& issue : node.step->issues()) {
      if (node.surviving) {
        process.calls.push_back(
            {.issue = &issue, .issued_in = &node, .due = process.real_time_of(node, issue.due_ns)});
      } else {
        process.lost_calls.push_back(
            {.issue = &issue, .issued_in = &node, .due = node.seen, .caught = true});
      }
    }
  }
  std::ranges::stable_sort(process.lost_calls, {}, number_of);
}

/// The call of this number that `node` knows of: its branch's own, or one from before it forked.
Call* call_known_to(Process& process, const Node* node, std::uint32_t number) {
  while (!node->surviving) {
    if (Call* call = process.find({process.index, number, node->state})) return call;
    if (node->parent == Node::none) return nullptr;
    node = &process.nodes[node->parent];
  }
  return find_surviving(process, number);
}

void collect_outcomes(Process& process) {
  for (const Node& node : process.nodes) {
    for (const trace::Outcome& outcome : node.step->outcomes()) {
      Call* call = call_known_to(process, &node, outcome.call);
      const Report report{call, &outcome, &node};
      const bool is_timeout = outcome.has(trace::Outcome::timed_out);
      if (node.surviving && (call == nullptr || call->outcome != nullptr)) {
        process.stray_outcomes.push_back(report);
      } else if (node.surviving && is_timeout) {
        process.timeouts.push_back(report);
      } else if (call != nullptr && !is_timeout) {
        if (!node.surviving) process.lost_outcomes.push_back(report);
        if (node.surviving != call->issued_in->surviving) continue;
        call->outcome = &outcome;
        call->answered_in = &node;
      }
    }
  }
}

bool was_caught(const Process& process, const Call& call, const Faults& faults) {
  const std::uint32_t issued = call.issued_in->step->number;
  const std::uint32_t answered =
      call.answered_in == nullptr ? UINT32_MAX : call.answered_in->step->number;
  for (const Life& life : std::span(process.lives).subspan(1)) {
    if (issued < life.first_step() && life.first_step() <= answered) return true;
    if (call.issued() < life.began && life.began <= call.answered()) return true;
  }
  return call.on_server() &&
         std::ranges::any_of(faults.outages(call.issue->server), [&](const Faults::Outage& outage) {
           return outage.crash && call.issued() < outage.span.from &&
                  outage.span.until <= call.answered();
         });
}

}  // namespace

std::optional<std::string> build_process(const std::vector<TracedLife>& lives, const Faults& faults,
                                         Process& process) {
  if (lives.empty()) return std::nullopt;
  TreeBuilder tree(process);
  std::vector<std::reference_wrapper<const TracedLife>> in_turn(lives.begin(), lives.end());
  std::ranges::stable_sort(
      in_turn, {}, [](const TracedLife& life) { return life.adopted.value_or(life.opened); });
  for (const TracedLife& life : in_turn) {
    if (!life.is_rehearsal || !tree.only_repeats(life)) tree.add_life(life);
  }
  for (std::uint32_t i = 0; i < process.lives.size(); ++i) {
    time_life(process, i, faults);
    note_if_follower(process, i, faults);
  }
  find_chain(process);
  find_clock_offsets(process);
  collect_calls(process);
  collect_outcomes(process);
  for (Call& call : process.calls) call.caught = was_caught(process, call, faults);
  return tree.gap();
}

const Life* Process::former_of(const Life& life) const {
  for (const Life* former = &life; former != lives.data();) {
    if ((--former)->caught_up != never) return former;
  }
  return nullptr;
}

bool Process::carries_on(const Life& life) const {
  const Life* former = former_of(life);
  return former != nullptr && life.resume &&
         follows_from(*this, life.nodes[*life.resume], former->nodes.back());
}

Call* Process::find(const CallLabel& tag) {
  Call* surviving = find_surviving(*this, tag.call);
  if (surviving != nullptr && surviving->issued_in->state == tag.state) return surviving;
  for (Call& lost : std::ranges::equal_range(lost_calls, tag.call, {}, number_of)) {
    if (lost.issued_in->state == tag.state) return &lost;
  }
  return nullptr;
}

Time Process::real_time_of(const Node& node, std::int64_t running_ns) const {
  return running_ns + clock_offsets[node.step->inputs.resumes];
}

Time Process::running_between(Time from, Time until) const {
  Time total = 0;
  for (const Life& life : lives) total += overlap(life.running, from, until);
  return total;
}

Time Process::longest_logging(Time from, Time until) const {
  constexpr Time wait_max = 1 * second;
  constexpr Time gap_max = 15 * second;
  Time longest = 0;
  std::optional<Span> stretch;
  for (const Call& call : calls) {
    if (call.on_server() || call.not_before() < from || call.issued() > until) continue;
    if (!call.succeeded() || call.answered() - call.issued() > wait_max) {
      stretch.reset();
      continue;
    }
    if (!stretch || call.issued() - stretch->until > gap_max) stretch = Span{call.answered()};
    stretch->until = call.issued();
    longest = std::max(longest, stretch->until - stretch->from);
  }
  return longest;
}

Time Process::drained() const {
  return !chain.empty() && chain.back()->step->has(Step::drained) ? chain.back()->seen : never;
}

}  // namespace perdure::lab::check
