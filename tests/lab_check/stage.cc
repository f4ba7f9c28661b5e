#include "tests/lab_check/stage.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/hash.h"
#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

std::uint64_t next_position(const Disk& disk) { return disk.rows.size() + disk.starts.size() + 1; }

}  // namespace

trace::Outcome outcome_of(const Sent& call, const Reply& reply) {
  return {.call = call.issue.call,
          .error = static_cast<std::uint16_t>(reply.error),
          .first = reply.numbers.empty() ? 0 : reply.numbers[0],
          .second = reply.numbers.size() < 2 ? 0 : reply.numbers[1],
          .digest = trace::result_digest(reply.numbers, hash64(reply.bytes))};
}

Stage::Stage(std::uint32_t processes) {
  evidence.run = {.processes = processes,
                  .machines = {{"machine-0", "rack-0"},
                               {"machine-1", "rack-1"},
                               {"machine-2", "rack-2", {"storage-0", "queue-0", "ledger-0"}}},
                  .load = {now, never}};
  evidence.lives.resize(processes);
  evidence.journals.resize(processes);
  for (const trace::ServerId server : {storage, queue, ledger}) {
    begin_incarnation(evidence.disks.emplace_back(Disk{server}));
  }
}

Disk& Stage::disk(trace::ServerId server) {
  return *std::ranges::find(std::views::reverse(evidence.disks), server, &Disk::server);
}

void Stage::begin_incarnation(Disk& disk) {
  disk.starts.push_back({next_position(disk), disk.starts.size() + 1});
}

Actor Stage::start(std::uint32_t process) {
  Actor actor = restore({.process = process, .state = trace::first_state(process)});
  step(actor, {.flags = trace::Step::started});
  return actor;
}

Actor Stage::restore(Actor checkpoint, std::uint32_t machine) {
  std::vector<TracedLife>& lives = evidence.lives[checkpoint.process];
  checkpoint.life = lives.size();
  lives.push_back({machine, now});
  return checkpoint;
}

void Stage::sleep(Actor& actor, Time time) {
  now += time;
  actor.inputs.running_ns += time;
}

void Stage::step(Actor& actor, trace::Step header, std::span<const trace::Outcome> outcomes,
                 std::span<const trace::Issue> issues) {
  sleep(actor, millisecond);
  header.process = actor.process;
  header.number = actor.next_step++;
  header.before = actor.state;
  header.inputs = actor.inputs;
  header.outcome_count = outcomes.size();
  header.issue_count = issues.size();
  actor.state = trace::next_state(actor.state, actor.inputs, outcomes);
  actor.inputs.entropy = 0;

  const auto words = std::make_shared<std::vector<std::uint64_t>>(header.bytes().size() / 8);
  std::byte* end = std::as_writable_bytes(std::span(*words)).data();
  end = std::ranges::copy(std::as_bytes(std::span(&header, 1)), end).out;
  end = std::ranges::copy(std::as_bytes(outcomes), end).out;
  std::ranges::copy(std::as_bytes(issues), end);
  evidence.storage.push_back(words);
  evidence.lives[actor.process][actor.life].messages.push_back(
      {reinterpret_cast<const trace::Step*>(words->data()), now});
}

Sent Stage::issue(Actor& actor, trace::Issue issue) {
  issue.call = actor.next_call++;
  issue.due_ns = actor.inputs.running_ns + millisecond;
  step(actor, {}, {}, {&issue, 1});
  return {{actor.process, issue.call, actor.state}, issue};
}

void Stage::deliver(Actor& actor, const trace::Outcome& outcome) { step(actor, {}, {&outcome, 1}); }

void Stage::learn_of_resume(Actor& actor) {
  ++actor.inputs.resumes;
  step(actor, {.flags = trace::Step::resumed});
}

trace::Outcome Stage::serve(const Sent& call, const Reply& reply) {
  const trace::Outcome outcome = outcome_of(call, reply);
  if (!trace::is_server_write(call.issue.op)) return outcome;
  Disk& target = disk(call.issue.server);
  target.rows.push_back({next_position(target), target.starts.back().incarnation, call.tag,
                         reply.object, reply.opened,
                         request_digest(make_request(call.tag, call.issue), call.issue),
                         reply.error, outcome.first, outcome.digest});
  return outcome;
}

Sent Stage::call(Actor& actor, trace::Issue issue, const Reply& reply) {
  const Sent sent = this->issue(actor, issue);
  deliver(actor, serve(sent, reply));
  return sent;
}

void Stage::report_checkpoint(double age_s) {
  evidence.run.checkpoints.push_back({now, now, std::vector(evidence.run.processes, age_s)});
}

void Stage::restart_site(Time outage) {
  now += millisecond;
  evidence.run.faults.push_back(
      {"power_cut", now, now + outage, {"machine-0", "machine-1", "machine-2"}});
  now += outage;
  for (const trace::ServerId server : {storage, queue, ledger}) {
    evidence.run.launches.push_back({name_of(server), now});
    begin_incarnation(disk(server));
  }
}

void Stage::wipe(trace::ServerId server, Time when) {
  evidence.run.faults.push_back({"wipe_disk", when, when, {}, {name_of(server)}});
  disk(server).destroyed = true;
  begin_incarnation(evidence.disks.emplace_back(Disk{server}));
}

std::set<std::string> Stage::broken() {
  const History history(evidence);
  if (!history.gaps.empty()) return {"gap"};
  Findings findings;
  check_properties(history, findings);
  std::set<std::string> names;
  for (int property = p1; property <= p13; ++property) {
    if (findings.count(static_cast<Property>(property)) > 0) {
      names.insert(fmt::format("P{}", property));
    }
  }
  return names;
}

}  // namespace perdure::lab::check
