#include "lab/check/history/history.h"

#include <algorithm>
#include <ranges>

#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

/// A server's rows are in the order that they happened, so each one's times bound its neighbours'.
/// Each bound is widened by the clocks' error, so that it holds on every machine's clock.
void narrow_times(std::vector<Effect>& effects, Time clock_error) {
  Time earliest = 0;
  for (Effect& effect : effects) {
    if (effect.call != nullptr)
      earliest = std::max(earliest, effect.call->not_before() - clock_error);
    effect.earliest = earliest;
  }
  Time latest = never;
  for (Effect& effect : std::views::reverse(effects)) {
    if (effect.call != nullptr && effect.call->effect->row->position == effect.row->position &&
        effect.call->answered() != never) {
      latest = std::min(latest, effect.call->answered() + clock_error);
    }
    effect.latest = latest;
  }
}

/// Other volumes do the same meanwhile. A call keeps its first effect in the order of the volumes.
void find_calls(Volume& volume, std::vector<Process>& processes) {
  volume.effects.reserve(volume.disk->rows.size());
  for (const Row& row : volume.disk->rows) {
    Effect& effect = volume.effects.emplace_back(Effect{&row, &volume});
    if (!row.tag || row.tag->process >= processes.size()) continue;
    Call* call = processes[row.tag->process].find(*row.tag);
    if (call == nullptr) continue;
    effect.call = call;
    const std::atomic_ref first(call->effect);
    const Effect* known = first.load();
    while ((known == nullptr || known->volume > &volume) &&
           !first.compare_exchange_weak(known, &effect)) {
    }
  }
}

void mark_inherited(Volume& volume) {
  for (Effect& effect : volume.effects) {
    if (effect.call == nullptr) continue;
    const Effect& first = *effect.call->effect;
    effect.inherited = first.volume != &volume && first.volume->disk->destroyed &&
                       first.volume->disk->server == volume.disk->server &&
                       first.row->position == effect.row->position &&
                       first.row->incarnation == effect.row->incarnation;
  }
}

void mark_exposed_steps(Process& process) {
  for (const Call& call : process.lost_calls) {
    if (call.is_exposed()) process.nodes[call.issued_in - process.nodes.data()].exposed = true;
  }
  for (const Node& node : std::views::reverse(process.nodes)) {
    if (!node.exposed || node.parent == Node::none) continue;
    process.nodes[node.parent].exposed = !process.nodes[node.parent].surviving;
  }
}

}  // namespace

bool Call::is_exposed() const {
  return on_server() ? effect != nullptr && effect->applied() : succeeded();
}

History::History(const Evidence& from)
    : evidence(from),
      run(from.run),
      faults(from.run),
      processes(from.lives.size()),
      volumes(from.disks.size()),
      gaps(from.gaps) {
  std::vector<std::optional<std::string>> trace_gaps(processes.size());
  in_parallel(processes.size(), [&](std::size_t i) {
    processes[i].index = i;
    trace_gaps[i] = build_process(evidence.lives[i], faults, processes[i]);
  });
  for (auto& gap : trace_gaps) {
    if (gap) gaps.push_back(std::move(*gap));
  }
  for (std::size_t i = 0; i < volumes.size(); ++i) {
    volumes[i].disk = &evidence.disks[i];
    final_volumes[evidence.disks[i].server] = &volumes[i];
  }
  in_parallel(volumes.size(), [&](std::size_t i) { find_calls(volumes[i], processes); });
  in_parallel(volumes.size(), [&](std::size_t i) {
    mark_inherited(volumes[i]);
    narrow_times(volumes[i].effects, run.clock_error);
  });
  in_parallel(processes.size(), [&](std::size_t i) { mark_exposed_steps(processes[i]); });
  for (const Process& process : processes) {
    for (const Call& call : process.lost_calls) {
      if (trace::is_server_write(call.issue->op)) lost_writes_[call.issue->server].push_back(&call);
    }
  }
  note_prompt_answers();
}

std::span<const Call* const> History::lost_writes_to(trace::ServerId server) const {
  const auto found = lost_writes_.find(server);
  return found == lost_writes_.end() ? std::span<const Call* const>{} : found->second;
}

void History::note_prompt_answers() {
  using Answers = decltype(prompt_answers_);
  const auto parts = in_parts<Answers>(processes, [&](const Process& process, Answers& answers) {
    for (const Call& call : process.calls) {
      if (call.on_server() && call.succeeded() &&
          call.answered() - call.not_before() < second / 2 &&
          faults.is_replicated(call.issue->server)) {
        answers[call.issue->server].push_back(call.answered());
      }
    }
  });
  for (const Answers& part : parts) {
    for (const auto& [server, times] : part) {
      std::vector<Time>& all = prompt_answers_[server];
      all.insert(all.end(), times.begin(), times.end());
    }
  }
  std::vector<std::vector<Time>*> lists;
  lists.reserve(prompt_answers_.size());
  for (auto& [server, times] : prompt_answers_) lists.push_back(&times);
  in_parallel(lists.size(), [&](std::size_t i) { std::ranges::sort(*lists[i]); });
}

bool History::was_serving(trace::ServerId server, Time from, Time until) const {
  if (!prompt_answers_.contains(server)) return false;
  const std::vector<Time>& times = prompt_answers_.at(server);
  const auto first = std::ranges::upper_bound(times, from);
  const auto last = std::ranges::lower_bound(times, until);
  const auto is_gap = [](Time one, Time next) { return next - one > second; };
  return first != times.begin() && last != times.end() &&
         std::adjacent_find(first - 1, last + 1, is_gap) == last + 1;
}

bool History::is_false_timeout(const Process& process, const Report& timeout) const {
  const trace::Issue& issue = *timeout.call->issue;
  const Time until = timeout.node->seen;
  const Time from = until - from_seconds(run.timeout_s);
  const bool may_be_down = faults.may_be_unavailable(issue.server, from, until);
  // A full server answers reads. It holds up writes, and what follows them on their handle.
  const auto is_held_write = [&](const Call& call) {
    return trace::is_server_write(call.issue->op) && call.issue->server == issue.server &&
           call.issue->handle == issue.handle && call.issue->call <= issue.call &&
           call.answered() > from;
  };
  const bool awaited_room =
      (faults.ran_on_a_full_disk(issue.server, from, until) ||
       faults.was_full(issue.server, from, until)) &&
      (is_held_write(*timeout.call) || std::ranges::any_of(process.calls, is_held_write));
  const bool was_up = !may_be_down || (was_serving(issue.server, from, until) && !awaited_room);
  return issue.op != trace::Op::dequeue_wait && was_up &&
         !faults.was_harmed(process.lives[timeout.node->life].traced->machine, from, until);
}

}  // namespace perdure::lab::check
