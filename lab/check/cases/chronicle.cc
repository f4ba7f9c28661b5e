#include "lab/check/cases/chronicle.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "lab/check/figures/host_time.h"
#include "lab/check/properties/findings.h"

namespace perdure::lab::check {
namespace {

using Lines = std::vector<std::string>;

constexpr std::size_t lines_max = 60;
constexpr std::size_t line_length_max = 240;
constexpr int pulses_max = 40;

class Chronicle {
 public:
  Chronicle(const History& history, std::span<const NodeEvent> events, const Case& subject)
      : history_(history),
        run_(history.run),
        events_(events),
        subject_(subject),
        process_(subject.process ? &history.processes[*subject.process] : nullptr),
        span_{subject.span.from, subject.span.until == never
                                     ? std::max(run_.load.until, subject.span.from + second)
                                     : subject.span.until} {}

  std::string text() && {
    text_ = fmt::format("\n== {}\n", subject_.title);
    add("Faults", faults());
    if (subject_.call != nullptr) add("The call", the_call());
    if (process_ != nullptr) {
      add("Lives", lives());
      add("Ages of its checkpoint, as reported", checkpoint_ages());
      add(subject_.server ? "Its other calls to that server, and its journal writes" : "Its calls",
          calls());
    }
    if (subject_.server) add(name_of(*subject_.server), server());
    add("Progress, with each host's % stolen and idle", pulses());
    add("Stalls of those hosts", stalls());
    for (const int machine : machines_)
      add(fmt::format("The log of node-{}", machine), log(machine));
    return std::move(text_);
  }

 private:
  /// A long section keeps its start and its end.
  void add(const std::string& heading, const Lines& lines) {
    if (lines.empty()) return;
    text_ += heading + ":\n";
    for (std::size_t i = 0; i < lines.size(); ++i) {
      if (i == lines_max / 2 && lines.size() > lines_max) {
        text_ += fmt::format("  ({} lines are left out)\n", lines.size() - lines_max);
        i = lines.size() - lines_max / 2;
      }
      text_ += fmt::format("  {:.{}}\n", lines[i], line_length_max);
    }
  }

  [[nodiscard]] std::string at(std::optional<Time> time) const {
    if (time.value_or(never) == never) return "never";
    return fmt::format("{:.3f}", to_seconds(*time - run_.load.from));
  }

  [[nodiscard]] bool touches(Time from, Time until) const {
    return from <= span_.until && span_.from <= until;
  }

  /// Those of separate hosts are joined.
  [[nodiscard]] Lines faults() const {
    std::map<std::pair<Time, std::string>, FaultRecord> joined;
    for (const FaultRecord& fault : run_.faults) {
      if (fault.start > span_.until) continue;
      const auto [entry, is_new] = joined.try_emplace({fault.start / second, fault.kind}, fault);
      if (is_new) continue;
      std::ranges::copy(fault.machines, std::back_inserter(entry->second.machines));
      std::ranges::copy(fault.parts, std::back_inserter(entry->second.parts));
    }
    Lines lines;
    for (const auto& [key, fault] : joined) {
      lines.push_back(fmt::format("{} to {} {} of {}: {} {}", at(fault.start), at(fault.end),
                                  fault.kind, fault.machines.size() + fault.parts.size(),
                                  fmt::join(fault.machines, " "), fmt::join(fault.parts, " ")));
    }
    return lines;
  }

  [[nodiscard]] std::string describe(const Node& node) const {
    return fmt::format("{} (life {} step {})", at(node.seen), node.life, node.step->number);
  }

  [[nodiscard]] std::string describe(const Effect& effect) const {
    return fmt::format("row {} of incarnation {}, {} {}, between {} and {}", effect.row->position,
                       effect.row->incarnation, error_name(effect.row->error), effect.row->first,
                       at(effect.earliest), at(effect.latest));
  }

  [[nodiscard]] std::string describe(const Call& call) const {
    const trace::Issue& issue = *call.issue;
    std::string text = fmt::format("{} call {} {}", describe(*call.issued_in), issue.call,
                                   trace::name_of(issue.op));
    if (call.on_server()) text += fmt::format(" {} handle {}", name_of(issue.server), issue.handle);
    if (issue.token != 0) text += fmt::format(" token {}", issue.token);
    if (issue.has(trace::Issue::lapsed)) text += " LAPSED";
    if (!call.issued_in->surviving) text += " UNDONE";
    text += fmt::format(", due {}: ", at(call.due));
    text += call.outcome == nullptr ? "no outcome"
                                    : fmt::format("{} {} at {}", error_name(call.outcome->error),
                                                  call.outcome->first, describe(*call.answered_in));
    return call.effect == nullptr ? text : text + "; " + describe(*call.effect);
  }

  /// With every outcome that any life saw, and every row under its name.
  [[nodiscard]] Lines the_call() const {
    const Call& call = *subject_.call;
    Lines lines{describe(call)};
    for (const Node& node : process_->nodes) {
      for (const trace::Outcome& outcome : node.step->outcomes()) {
        if (outcome.call != call.issue->call || &outcome == call.outcome) continue;
        lines.push_back(fmt::format(
            "{}{} saw {} {}", describe(node), node.surviving ? "" : " UNDONE",
            outcome.has(trace::Outcome::timed_out) ? "a timeout" : error_name(outcome.error),
            outcome.first));
      }
    }
    for (const Volume& volume : history_.volumes) {
      if (volume.disk->server != subject_.server) continue;
      for (const Effect& effect : volume.effects) {
        const std::optional<CallLabel>& tag = effect.row->tag;
        if (&effect != call.effect && tag && tag->process == call.process() &&
            tag->call == call.issue->call) {
          lines.push_back(fmt::format("also {}, as {}", describe(effect), tag->text()));
        }
      }
    }
    return lines;
  }

  /// The rehearsals that the history leaves out are among them.
  [[nodiscard]] Lines lives() {
    Lines lines;
    for (const TracedLife& traced : history_.evidence.lives[process_->index]) {
      const auto life = std::ranges::find(process_->lives, &traced, &Life::traced);
      const bool counts = life != process_->lives.end();
      if (counts && touches(traced.opened, life->running.until))
        machines_.insert(static_cast<int>(traced.machine));
      std::string text =
          fmt::format("{} on node-{}: steps {} to {}, opened {}",
                      counts ? fmt::format("life {}", life - process_->lives.begin()) : "rehearsal",
                      traced.machine, traced.messages.front().step->number,
                      traced.messages.back().step->number, at(traced.opened));
      if (traced.adopted) text += ", adopted " + at(traced.adopted);
      if (traced.released) text += ", released " + at(traced.released);
      if (counts && life->resume) {
        text += fmt::format(", resumed {} at step {}", at(life->caught_up),
                            traced.messages[*life->resume].step->number);
      }
      text += fmt::format(", last step {}, closed {}", at(traced.messages.back().time),
                          at(traced.closed));
      if (counts && life->is_follower) text += ", a follower";
      if (counts && !process_->nodes[life->nodes.back()].surviving) text += ", its end UNDONE";
      lines.push_back(std::move(text));
    }
    return lines;
  }

  [[nodiscard]] Lines checkpoint_ages() const {
    constexpr std::size_t line_length = 120;
    Lines lines;
    for (const CheckpointSample& sample : run_.checkpoints) {
      if (!touches(sample.asked, sample.answered) || process_->index >= sample.ages_s.size())
        continue;
      if (lines.empty() || lines.back().size() > line_length) lines.emplace_back();
      lines.back() +=
          fmt::format("{:.1f} at {}; ", sample.ages_s[process_->index], at(sample.asked));
    }
    return lines;
  }

  [[nodiscard]] Lines calls() const {
    std::vector<const Call*> chosen;
    for (const std::vector<Call>* calls : {&process_->calls, &process_->lost_calls}) {
      for (const Call& call : *calls) {
        const bool is_related =
            !subject_.server || !call.on_server() || call.issue->server == subject_.server;
        const Time end = call.issued_in->surviving ? call.answered() : call.issued();
        if (is_related && &call != subject_.call && touches(call.issued(), end))
          chosen.push_back(&call);
      }
    }
    std::ranges::stable_sort(chosen, {}, &Call::issued);
    Lines lines;
    for (const Call* call : chosen) lines.push_back(describe(*call));
    return lines;
  }

  [[nodiscard]] Lines server() {
    Lines lines;
    for (const NodeEvent& event : events_) {
      if (event.kind != NodeEvent::Kind::serves || event.subject != name_of(*subject_.server))
        continue;
      lines.push_back(fmt::format("{} runs on node-{}", at(event.time), event.machine));
      if (touches(event.time, event.time)) machines_.insert(event.machine);
    }
    if (const auto machine = server_machine_at(span_.from)) machines_.insert(*machine);
    for (const Volume& volume : history_.volumes) {
      if (volume.disk->server != subject_.server) continue;
      lines.push_back(fmt::format("a disk of {} rows{}", volume.effects.size(),
                                  volume.disk->destroyed ? ", which was destroyed" : ""));
      std::uint64_t incarnation = 0;
      for (const Effect& effect : volume.effects) {
        if (std::exchange(incarnation, effect.row->incarnation) != effect.row->incarnation)
          lines.push_back("first " + describe(effect));
      }
    }
    return lines;
  }

  [[nodiscard]] std::optional<int> server_machine_at(Time time) const {
    const std::string name = name_of(*subject_.server);
    std::optional<int> machine;
    for (int number = 0; number < std::ssize(run_.machines); ++number) {
      if (std::ranges::count(run_.machines[number].servers, name) > 0) machine = number;
    }
    for (const NodeEvent& event : events_) {
      if (event.kind == NodeEvent::Kind::serves && event.time <= time && event.subject == name)
        machine = event.machine;
    }
    return machine;
  }

  [[nodiscard]] std::string host_in(std::optional<int> machine, Span span) const {
    if (!machine) return "";
    const HostTime time(run_, {*machine}, span);
    return fmt::format(" on node-{} ({}, {})", *machine, time.percent(HostSample::stolen).dump(),
                       time.idle_percent().dump());
  }

  [[nodiscard]] std::string steps_in(Span span) const {
    std::optional<int> machine;
    for (const Life& life : process_->lives) {
      if (life.began < span.until) machine = static_cast<int>(life.traced->machine);
    }
    const auto steps = std::ranges::count_if(process_->nodes, [&](const Node& node) {
      return span.from <= node.seen && node.seen < span.until;
    });
    return fmt::format(" {:3} new steps{}", steps, host_in(machine, span));
  }

  /// Those of all processes, by when they took the answers in.
  [[nodiscard]] std::string answers_in(Span span) const {
    std::vector<Time> waits;
    const auto volume = history_.final_volumes.find(*subject_.server);
    if (volume == history_.final_volumes.end()) return "";
    for (const Effect& effect : volume->second->effects) {
      const Call* call = effect.call;
      if (call != nullptr && call->issue->op != trace::Op::dequeue_wait &&
          span.from <= call->answered() && call->answered() < span.until) {
        waits.push_back(call->answered() - call->issued());
      }
    }
    std::ranges::sort(waits);
    return fmt::format(" | {:4} writes answered, p50 {:.3f} s,{}", waits.size(),
                       waits.empty() ? 0 : to_seconds(waits[waits.size() / 2]),
                       host_in(server_machine_at(span.until), span));
  }

  [[nodiscard]] Lines pulses() const {
    const Time width = std::max(second / 2, (span_.until - span_.from) / pulses_max);
    Lines lines;
    for (Time from = span_.from; span_.until - from > 0; from += width) {
      const Span span{from, from + width};
      lines.push_back(at(from) + (process_ != nullptr ? steps_in(span) : "") +
                      (subject_.server ? answers_in(span) : ""));
    }
    return lines;
  }

  [[nodiscard]] Lines stalls() const {
    constexpr Time length_min = 100 * millisecond;
    Lines lines;
    for (const StallRecord& stall : run_.stalls) {
      const auto [from, until] = stall.span;
      const auto struck = [&](int machine) {
        return std::ranges::count(stall.machines, run_.machines[machine].name) > 0;
      };
      if (until - from < length_min || !touches(from, until) ||
          std::ranges::none_of(machines_, struck)) {
        continue;
      }
      lines.push_back(fmt::format("{} to {} {} of {}", at(from), at(until), stall.kind,
                                  fmt::join(stall.machines, " ")));
    }
    return lines;
  }

  [[nodiscard]] Lines log(int machine) const {
    Lines lines;
    if (machine >= std::ssize(history_.evidence.logs)) return lines;
    for (const LogLine& line : history_.evidence.logs[machine]) {
      if (touches(line.time, line.time)) lines.push_back(at(line.time) + " " + line.text);
    }
    return lines;
  }

  const History& history_;
  const Run& run_;
  std::span<const NodeEvent> events_;
  const Case& subject_;
  const Process* process_;
  const Span span_;
  /// Those that ran the process or the server in the span.
  std::set<int> machines_;
  std::string text_;
};

}  // namespace

std::string chronicle(const History& history, std::span<const NodeEvent> events,
                      const Case& subject) {
  return Chronicle(history, events, subject).text();
}

}  // namespace perdure::lab::check
