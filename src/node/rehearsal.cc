#include "node/rehearsal.h"

#include "remote/names.h"

namespace perdure::node {

void Rehearsal::add(std::unique_ptr<process::History> history) {
  const process::Checkpoint& checkpoint = history->checkpoint();
  if (history->standing().state() != process::Standing::RUNNING || checkpoint.count() == 0 ||
      history->is_at(process::Upgrade::REACHED) || history->is_at(process::Upgrade::WATCHED)) {
    return;
  }
  Part& part = parts_[history->id()];
  part.memory.emplace(memory_, MemoryRoom::Claim::Holder{
                                   .fleet = std::string(remote::fleet_of(history->spec().name())),
                                   .born = [] { return Duration::max(); },
                                   .evict = [] { return false; }});
  if (!part.memory->try_resume(history->bytes_to_resume())) {
    parts_.erase(history->id());
    return;
  }
  auto& [kept, life, reports] = part.inheritance;
  kept = std::move(history);
  life = process::Life::rehearse(facilities_, uploads_, *kept, [&part](std::string text) {
    std::vector<std::string>& texts = part.inheritance.reports;
    if (std::ranges::count(texts, text) == 0) texts.push_back(std::move(text));
  });
}

Inheritance Rehearsal::take(std::unique_ptr<process::History> adopted) {
  auto part = parts_.extract(adopted->id());
  if (!part) return {std::move(adopted)};
  Inheritance& rehearsed = part.mapped().inheritance;
  if (rehearsed.life->has_stopped() || !rehearsed.history->extend_to(*adopted)) {
    return {std::move(adopted)};
  }
  return std::move(rehearsed);
}

}  // namespace perdure::node
