#include "node/idle_processes.h"

#include <algorithm>

#include "node/watching/diagnosis.h"
#include "node/watching/process_status.h"

namespace perdure::node {
namespace {

using remote::Stuck;

/// Only a command or an answer ends it.
bool is_lasting(Stuck::Cause cause) {
  return cause == Stuck::parked || cause == Stuck::deadlock || cause == Stuck::lock ||
         cause == Stuck::input || cause == Stuck::leftovers;
}

bool is_in_trouble(const calls::Client& client, const std::string& server) {
  return !client.state_of(server).trouble.empty();
}

}  // namespace

bool IdleProcesses::try_add(const Process& process) {
  const std::optional<Stuck> stuck = find_stuck(process);
  const bool is_crash_looping = stuck && stuck->cause() == Stuck::crash_loop;
  // Only a process that runs can leave a crash loop unwoken.
  const bool may_pass = is_crash_looping ? process.state() == process::Standing::RUNNING
                                         : stuck && !is_lasting(stuck->cause());
  if (may_pass) return false;
  const process::History& history = process.history();
  Note note{.state = shown_state(process),
            .is_stuck = stuck && stuck->cause() != Stuck::parked,
            .is_crash_looping = is_crash_looping,
            .logged_bytes = history.logged_bytes(),
            .oldest = history.oldest()};
  if (const process::Life* life = process.live()) {
    note.resident_bytes = life->held_bytes();
    note.servers = servers_awaited(*life);
    if (std::ranges::any_of(
            note.servers, std::bind_front(is_in_trouble, std::cref(process.facilities().client)))) {
      return false;
    }
    if (const auto offset = life->sleepers_offset()) {
      sleepers_[history.id()] = *offset;
      new_sleepers_.insert(history.id());
    }
  }
  count(note, 1);
  by_age_.emplace(note.oldest, history.id());
  for (const std::string& server : note.servers) waiters_[server].insert(history.id());
  notes_[history.id()] = std::move(note);
  return true;
}

void IdleProcesses::remove(ProcessId id) {
  const auto entry = notes_.extract(id);
  INVARIANT(!entry.empty());
  const Note& note = entry.mapped();
  count(note, -1);
  by_age_.erase({note.oldest, id});
  sleepers_.erase(id);
  new_sleepers_.erase(id);
  for (const std::string& server : note.servers) {
    waiters_[server].erase(id);
    if (waiters_[server].empty()) waiters_.erase(server);
  }
}

std::set<ProcessId> IdleProcesses::troubled(const calls::Client& client) const {
  std::set<ProcessId> found;
  for (const auto& [server, waiters] : waiters_) {
    if (is_in_trouble(client, server)) found.insert(waiters.begin(), waiters.end());
  }
  return found;
}

void IdleProcesses::count(const Note& note, int sign) {
  totals_.in_state.at(note.state) += sign;
  if (note.is_stuck) totals_.stuck += sign;
  if (note.is_crash_looping) totals_.crash_looping += sign;
  totals_.resident_bytes += note.resident_bytes * sign;
  totals_.logged_bytes += note.logged_bytes * sign;
}

}  // namespace perdure::node
