#include "lab/check/replay/replay.h"

#include <cerrno>

#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

template <typename Value>
void compare(const Volume& volume, std::string_view what,
             const std::map<std::string, Value>& replayed,
             const std::map<std::string, Value>& found, Findings& findings) {
  for (const auto& [name, value] : replayed) {
    const auto other = found.find(name);
    if (other == found.end()) {
      findings.add(p5, volume, "has lost the {} {}", what, name);
    } else if (other->second != value) {
      findings.add(p5, volume, "has other data in the {} {} than its effects give", what, name);
    }
  }
  for (const auto& [name, value] : found) {
    if (replayed.contains(name)) continue;
    findings.add(p5, volume, "has data in the {} {}, where its effects leave none", what, name);
  }
}

void compare_data(const Volume& volume, const ServerData& replayed, Findings& findings) {
  const ServerData& found = volume.disk->data;
  compare(volume, "file", replayed.files, found.files, findings);
  compare(volume, "queue", replayed.queues, found.queues, findings);
  compare(volume, "account", replayed.balances, found.balances, findings);
  if (replayed.entries != found.entries) {
    findings.add(p5, volume, "has {} entries that are not the {} transfers that it applied",
                 found.entries.size(), replayed.entries.size());
  }
  std::int64_t gained = 0;
  for (const auto& [account, balance] : found.balances) gained += balance - opening_balance;
  if (gained != 0) findings.add(p5, volume, "holds {} cents more than was paid in", gained);
}

std::unique_ptr<Model> model_for(const Volume& volume, const ReadsByOpen& reads,
                                 Findings& findings) {
  switch (volume.disk->server.kind) {
    case trace::ServerKind::storage:
      return storage_model(volume, reads, findings);
    case trace::ServerKind::queue:
      return queue_model(volume, findings);
    case trace::ServerKind::ledger:
      return ledger_model(volume, findings);
  }
  std::unreachable();
}

}  // namespace

bool Model::expect_error(const Effect& effect, int error) {
  if (effect.row->error != error) {
    findings_.add(p5, *effect.call, "got {} at position {}, where the effects before it give {}",
                  error_name(effect.row->error), effect.row->position, error_name(error));
  }
  return effect.applied();
}

void Model::expect_result(const Effect& effect, std::initializer_list<std::int64_t> numbers,
                          std::uint64_t string_hash) {
  if (effect.row->digest == trace::result_digest(numbers, string_hash)) return;
  findings_.add(p5, *effect.call,
                "has a result ({}) at position {} that the effects before it do not give ({})",
                effect.row->first, effect.row->position, *numbers.begin());
}

void Model::expect_object(const Effect& effect, std::uint64_t& object) {
  if (object == 0) object = effect.row->opened;
  if (object == effect.row->opened) return;
  findings_.add(p7, *effect.call, "opened object {}, but its name stood for object {}",
                effect.row->opened, object);
}

ReadsByOpen gather_reads(const History& history) {
  struct Cursor {
    const Effect* open = nullptr;
    std::uint64_t last_write = 0;
    /// How many of the handle's reads have a later write.
    std::size_t followed = 0;
  };
  const auto gather = [](const Process& process, ReadsByOpen& reads) {
    std::unordered_map<std::uint32_t, Cursor> handles;
    for (const Call& call : process.calls) {
      const Op op = call.issue->op;
      const bool applied = call.effect != nullptr && call.effect->applied();
      if (op == Op::open_file && applied) handles[call.issue->opens] = {call.effect};
      const auto found = handles.find(call.issue->handle);
      if (found == handles.end()) continue;
      Cursor& cursor = found->second;
      std::vector<Read>& own = reads[cursor.open];
      if (op == Op::read && call.succeeded()) own.push_back({&call, cursor.last_write});
      if (!applied) continue;
      cursor.last_write = call.effect->row->position;
      while (cursor.followed < own.size()) own[cursor.followed++].before = cursor.last_write;
    }
  };
  ReadsByOpen reads;
  // An open is one process's, so no two parts have the same.
  for (ReadsByOpen& part : in_parts<ReadsByOpen>(history.processes, gather)) reads.merge(part);
  return reads;
}

void replay(const Volume& volume, const Faults& faults, const ReadsByOpen& reads,
            Findings& findings) {
  const std::unique_ptr<Model> model = model_for(volume, reads, findings);
  for (const Effect& effect : volume.effects) {
    // P5 and P7 report these.
    if (effect.call == nullptr || effect.call->issue->server != volume.disk->server) continue;
    const trace::Issue& issue = *effect.call->issue;
    const Request request = make_request(effect.call->tag(), issue);
    if (request_digest(request, issue) != effect.row->request) {
      findings.add(p5, *effect.call, "reached position {} with other arguments than it was given",
                   effect.row->position);
    }
    if (effect.row->error == ENOSPC &&
        faults.was_full(issue.server, effect.earliest, effect.latest)) {
      continue;
    }
    // P13 judges these.
    const bool lost_lease = issue.token != 0 && effect.row->error == ENOLCK;
    if (!trace::is_lease_call(issue.op) && !lost_lease) model->apply(effect, request);
  }
  const ServerData data = model->finish();
  if (!volume.disk->destroyed) compare_data(volume, data, findings);
}

}  // namespace perdure::lab::check
