#include "node/watching/diagnosis.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "calls/operation_names.h"
#include "perdure/ops.h"
#include "remote/words.h"

namespace perdure::node {
namespace {

using process::Call;
using process::Life;
using remote::Inspection;
using remote::Stuck;

constexpr int listed_max = 1000;

kernel::HandlePaths paths_of(const Life& life) {
  return life.kernel() == nullptr ? kernel::HandlePaths{} : life.kernel()->handle_paths();
}

/// Since when an unanswered call has been at its server, or else has waited here.
Instant waiting_since(const Call& call, Instant now) {
  return call.gathered ? now : call.is_in_outbox() ? call.released_at : call.started_at;
}

/// The program's path for the file that a call is about, or empty.
std::string path_of(const Life& life, const Call& call) {
  const auto& handles = life.dispatcher().table().handles();
  const std::uint64_t object = call.decode_request().capability().object();
  for (const auto& [id, path] : paths_of(life)) {
    const auto handle = handles.find(id);
    if (handle != handles.end() && handle->second.server == call.server &&
        handle->second.object() == object) {
      return path;
    }
  }
  return {};
}

/// "ledger-0 to answer transfer", or "storage-0 to answer read of /plans/x".
std::string awaited(const Life& life, const Call& call) {
  const std::string path = path_of(life, call);
  return fmt::format("{} to answer {}{}{}", call.server->name, calls::operation_name(call.code),
                     path.empty() ? "" : " of ", path);
}

Stuck stuck_at_lock(const Life& life, const Call& call, Duration lasted) {
  const std::string path = path_of(life, call);
  Stuck stuck = make_stuck(Stuck::lock,
                           fmt::format("waits for a lock on {} at {}",
                                       path.empty() ? "a file" : path, call.server->name),
                           lasted);
  const calls::Request request = call.decode_request();
  const calls::Operation& operation = request.operation();
  constexpr int lock_numbers = 5;
  if (operation.numbers_size() < lock_numbers) return stuck;
  remote::LockWish& wish = *stuck.mutable_wish();
  wish.set_object(request.capability().object());
  wish.set_owner(operation.numbers(0));
  wish.set_whole_file(operation.numbers(1) != 0);
  wish.set_exclusive(operation.numbers(2) == F_WRLCK);
  wish.set_start(operation.numbers(3));
  wish.set_end(operation.numbers(4));
  return stuck;
}

/// A call that has waited too long.
struct Suspect {
  Stuck::Cause cause;
  const Call* call;
  Duration lasted;
  /// In its target's own words, if that has any.
  std::string_view complaint;
};

/// Nothing if the wait is the program's own choice.
std::optional<Suspect> judge(const Life& life, const Call& call, bool is_behind_waiter,
                             Duration age, const process::Facilities& facilities) {
  if (!call.is_to_server()) {
    const process::CallReport report = life.dispatcher().report_on(call);
    if (report.waits_for_log) return Suspect{Stuck::quorum, &call, age};
    const bool is_in_the_way =
        life.upgrade_point().is_held() && !report.complaint_in_upgrade.empty();
    const std::string_view complaint =
        is_in_the_way ? report.complaint_in_upgrade : report.complaint;
    if (complaint.empty()) return std::nullopt;
    return Suspect{Stuck::call, &call, age, complaint};
  }
  if (is_behind_waiter || call.code == PERDURE_OP_AWAIT_CHANGE) return std::nullopt;
  if (!life.dispatcher().servers().waits_for_server(call))
    return Suspect{Stuck::quorum, &call, age};
  const calls::Client::ServerState server = facilities.client.state_of(call.server->name);
  if (!server.trouble.empty()) {
    const Duration away = facilities.loop.now() - server.lost_at;
    return Suspect{Stuck::server, &call, call.may_wait() ? std::min(age, away) : age};
  }
  if (call.code == PERDURE_OP_AWAIT_LOCK) return Suspect{Stuck::lock, &call, age};
  if (call.may_wait()) return std::nullopt;
  return Suspect{Stuck::call, &call, age};
}

/// Of the causes, a server comes first, as the others may only follow from it. Then the oldest.
std::optional<Suspect> find_suspect(const Life& life, const process::Facilities& facilities,
                                    Duration after) {
  std::optional<Suspect> worst;
  std::set<HandleId> with_waiter;
  const Instant now = facilities.loop.now();
  for (const Call& call : life.dispatcher().table().unanswered()) {
    if (call.gathered || call.stage == Call::Stage::answered) continue;
    const bool is_behind_waiter = with_waiter.contains(call.handle);
    if (call.may_wait()) with_waiter.insert(call.handle);
    const Duration age = now - waiting_since(call, now);
    if (age < after) continue;
    const auto suspect = judge(life, call, is_behind_waiter, age, facilities);
    if (suspect && suspect->lasted >= after && (!worst || suspect->cause < worst->cause)) {
      worst = suspect;
    }
  }
  return worst;
}

std::optional<Stuck> find_deadlock(const Life& life, Duration lasted) {
  const std::vector<kernel::ThreadInfo> threads = life.kernel()->threads();
  if (threads.empty() || !std::ranges::all_of(threads, &kernel::ThreadInfo::waits_for_its_own)) {
    return std::nullopt;
  }
  return make_stuck(
      Stuck::deadlock,
      fmt::format(
          "deadlock: {} with no time limit, so only a signal could wake it; see `perdure core`",
          threads.size() == 1
              ? "its only thread waits on a futex"
              : fmt::format("its {} threads all wait for each other", threads.size())),
      lasted);
}

void list_calls(const process::Dispatcher& dispatcher, Instant now, Inspection& inspection) {
  for (const Call& call : dispatcher.table().unanswered()) {
    inspection.set_call_count(inspection.call_count() + 1);
    if (inspection.calls_size() == listed_max) continue;
    const process::CallReport report = dispatcher.report_on(call);
    Inspection::Call& shown = *inspection.add_calls();
    shown.set_id(call.id.value());
    shown.set_target(std::string(report.target));
    if (dispatcher.table().handles().contains(call.handle)) shown.set_handle(call.handle.value());
    shown.set_operation(report.operation);
    shown.set_stage(call.gathered    ? Inspection::Call::gathering
                    : report.is_held ? Inspection::Call::held
                                     : Inspection::Call::sent);
    shown.set_age_ns(std::max(now - waiting_since(call, now), Duration{}).count());
    shown.set_may_wait(report.may_wait);
    shown.set_timed_out(call.timed_out);
  }
}

void list_handles(const Life& life, Inspection& inspection) {
  kernel::HandlePaths paths = paths_of(life);
  const auto& handles = life.dispatcher().table().handles();
  inspection.set_handle_count(handles.size());
  for (const auto& [id, handle] : handles | std::views::take(listed_max)) {
    Inspection::Handle& shown = *inspection.add_handles();
    shown.set_id(id.value());
    shown.set_server(handle.server->name);
    shown.set_object(handle.object());
    shown.set_writes(handle.sequence);
    shown.set_stale(handle.is_stale);
    shown.set_path(std::move(paths[id]));
  }
}

void list_threads(const kernel::Kernel& kernel, Inspection& inspection) {
  const std::vector<kernel::ThreadInfo> threads = kernel.threads();
  inspection.set_thread_count(threads.size());
  for (const kernel::ThreadInfo& thread : threads | std::views::take(listed_max)) {
    Inspection::Thread& shown = *inspection.add_threads();
    shown.set_process(thread.process);
    shown.set_id(thread.id);
    shown.set_name(thread.name);
    shown.set_waits_in(thread.waits_in);
  }
}

std::set<std::string> servers_of(const process::History& history, const Life* life) {
  const process::Checkpoint remains = history.remains();
  std::set<std::string> servers(remains.servers().begin(), remains.servers().end());
  if (life == nullptr) return servers;
  for (const auto& [id, handle] : life->dispatcher().table().handles())
    servers.insert(handle.server->name);
  servers.merge(servers_awaited(*life));
  return servers;
}

}  // namespace

std::set<std::string> servers_awaited(const Life& life) {
  std::set<std::string> servers;
  for (const Call& call : life.dispatcher().table().unanswered()) {
    if (call.is_to_server()) servers.insert(call.server->name);
  }
  return servers;
}

Stuck make_stuck(Stuck::Cause cause, std::string_view why, std::optional<Duration> lasted) {
  Stuck stuck;
  stuck.set_cause(cause);
  stuck.set_why(remote::as_one_line(why));
  if (lasted) stuck.set_for_ns(lasted->count());
  return stuck;
}

std::optional<Stuck> diagnose(const Life& life, const process::Facilities& facilities,
                              ShardId shard, Duration after) {
  const std::optional<Suspect> suspect = find_suspect(life, facilities, after);
  if (!suspect) {
    if (const auto wait = life.page_wait(); wait && facilities.loop.now() - wait->since >= after) {
      Stuck stuck = make_stuck(Stuck::server, "waits for " + life.waiting_for(),
                               facilities.loop.now() - wait->since);
      stuck.set_server_name(wait->server);
      return stuck;
    }
    const Duration still = facilities.loop.now() - life.stirred_at();
    return still >= after && life.kernel() != nullptr ? find_deadlock(life, still) : std::nullopt;
  }
  const auto& [cause, call, lasted, complaint] = *suspect;
  if (!complaint.empty()) return make_stuck(cause, complaint, lasted);
  if (cause == Stuck::quorum) {
    return make_stuck(
        cause,
        fmt::format("waits for a quorum of shard {} to save its log or checkpoint", shard.value()),
        lasted);
  }
  std::string why = "waits for " + awaited(life, *call);
  if (cause == Stuck::server) why += ": " + facilities.client.state_of(call->server->name).trouble;
  Stuck stuck =
      cause == Stuck::lock ? stuck_at_lock(life, *call, lasted) : make_stuck(cause, why, lasted);
  stuck.set_server_name(call->server->name);
  return stuck;
}

Inspection inspect(const process::History& history, const Life* life,
                   const process::Facilities& facilities) {
  Inspection inspection;
  *inspection.mutable_spec() = history.spec();
  inspection.mutable_spec()->clear_environment();
  for (const std::string& name : servers_of(history, life)) {
    if (inspection.servers_size() == listed_max) break;
    calls::Client::ServerState state = facilities.client.state_of(name);
    Inspection::Server& shown = *inspection.add_servers();
    shown.set_name(name);
    shown.set_incarnation(state.incarnation);
    shown.set_address(std::move(state.address));
    shown.set_trouble(std::move(state.trouble));
  }
  if (life == nullptr) return inspection;
  list_handles(*life, inspection);
  list_calls(life->dispatcher(), facilities.loop.now(), inspection);
  if (life->kernel() != nullptr) list_threads(*life->kernel(), inspection);
  return inspection;
}

}  // namespace perdure::node
