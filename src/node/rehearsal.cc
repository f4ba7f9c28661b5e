#include "node/rehearsal.h"

#include "node/process_memory.h"
#include "remote/names.h"

namespace perdure::node {
namespace {

using process::Life;
using Trouble = HeirsAnswer::Trouble;

/// Of CPU time. The first replay is of all since a checkpoint, which Schedule keeps under this.
constexpr Duration first_replay_max = 2s;
constexpr Duration later_replay_max = 150ms;

}  // namespace

void Rehearsal::add(std::unique_ptr<process::History> history) {
  if (const auto found = parts_.find(history->id()); found != parts_.end()) {
    Inheritance& rehearsed = found->second.inheritance;
    if (rehearsed.history->extend_to(*history)) {
      if (rehearsed.life && claim_memory(found->second)) rehearsed.life->follow_history();
      return;
    }
    parts_.erase(found);
  }
  const bool has_run = history->checkpoint().count() > 0 || !history->batches().empty();
  if (!has_run || history->standing().state() != process::Standing::RUNNING ||
      history->is_at(process::Upgrade::REACHED)) {
    return;
  }
  Part& part = parts_[history->id()];
  const process::History& kept = *(part.inheritance.history = std::move(history));
  // A first checkpoint is the largest, so a planned move does not wait for it.
  const bool is_too_new = kept.checkpoint().count() == 0 && !on_change_;
  if (is_too_new || kept.is_at(process::Upgrade::WATCHED)) {
    return give_up(part, Trouble::UNREPLAYED);
  }
  if (claim_memory(part)) begin_life(part);
}

bool Rehearsal::claim_memory(Part& part) {
  const process::History& history = *part.inheritance.history;
  std::unique_ptr<MemoryRoom::Claim>& claim = part.inheritance.memory;
  if (claim && history.bytes_to_resume() <= claim->bytes()) return true;
  claim = std::make_unique<MemoryRoom::Claim>(
      memory_,
      MemoryRoom::Claim::Holder{.fleet = std::string(remote::fleet_of(history.spec().name())),
                                .born = [] { return Duration::max(); }});
  if (!claim->request(history.bytes_to_resume(), ProcessMemory::purpose_of(history)))
    give_up(part, Trouble::NO_MEMORY);
  return !part.trouble;
}

void Rehearsal::begin_life(Part& part) {
  const auto on_end = [this, &part](Life::End, std::string reason) {
    give_up(part, Trouble::FAILED, std::move(reason));
    if (on_change_) on_change_();
  };
  const auto on_caught_up = [this, &part] {
    part.cpu_when_behind.reset();
    part.has_caught_up_once = true;
    if (on_change_) on_change_();
  };
  const auto on_report = [&texts = part.inheritance.reports](std::string text) {
    if (std::ranges::count(texts, text) == 0) texts.push_back(std::move(text));
  };
  part.inheritance.life = std::make_unique<Life>(facilities_, uploads_, *part.inheritance.history,
                                                 Life::Events{.on_end = on_end,
                                                              .on_wake = [] {},
                                                              .on_report = on_report,
                                                              .on_first_change = [] {},
                                                              .on_rehearsed = on_caught_up},
                                                 true);
  if (on_change_) part.inheritance.life->expect_planned_move();
}

void Rehearsal::give_up(Part& part, Trouble::Kind kind, std::string reason) {
  part.inheritance.life.reset();
  part.inheritance.memory.reset();
  Trouble& trouble = part.trouble.emplace();
  trouble.set_process(part.inheritance.history->id().bytes());
  trouble.set_kind(kind);
  trouble.set_reason(std::move(reason));
}

Inheritance Rehearsal::take(std::unique_ptr<process::History> adopted) {
  auto part = parts_.extract(adopted->id());
  if (!part) return {std::move(adopted)};
  Inheritance& rehearsed = part.mapped().inheritance;
  if (!rehearsed.life || rehearsed.life->has_stopped() || !rehearsed.history->extend_to(*adopted)) {
    return {std::move(adopted)};
  }
  // It may have woken in the records that are new.
  std::ignore = claim_memory(part.mapped());
  return std::move(rehearsed);
}

void Rehearsal::follow(std::function<void()> on_change) {
  on_change_ = std::move(on_change);
  for (const auto& [id, part] : parts_) {
    if (part.inheritance.life) part.inheritance.life->expect_planned_move();
  }
}

void Rehearsal::drop_heavy() {
  for (auto& [id, part] : parts_) {
    const Life* life = part.inheritance.life.get();
    if (life == nullptr || life->has_reached_end()) continue;
    if (life->page_wait()) give_up(part, Trouble::UNREPLAYED);
    if (part.trouble || life->kernel() == nullptr) continue;
    const Duration cpu_time = life->kernel()->host_cpu_time();
    if (!part.cpu_when_behind) part.cpu_when_behind = cpu_time;
    const Duration most = part.has_caught_up_once ? later_replay_max : first_replay_max;
    if (cpu_time - *part.cpu_when_behind > most) give_up(part, Trouble::UNREPLAYED);
  }
}

std::optional<HeirsAnswer> Rehearsal::answer() const {
  HeirsAnswer answer;
  for (const auto& [id, part] : parts_) {
    const Life* life = part.inheritance.life.get();
    if (part.trouble) {
      *answer.add_troubles() = *part.trouble;
    } else if (life->has_stopped() || !life->has_reached_end()) {
      return std::nullopt;
    } else if (life->has_unchecked_halt()) {
      answer.add_troubles()->set_process(id.bytes());
    }
  }
  return answer;
}

}  // namespace perdure::node
