#include "tests/joined_sim/observer.h"

#include "base/invariant.h"
#include "calls/make_client.h"

namespace perdure::joined_sim {

void Sightings::check_against(const call_sim::Volume& ledger, Record& record) const {
  std::vector<Duration> paid_at{{}};
  for (const kit::AuditRow& row : ledger.rows) {
    if (row.kind == kit::audit_kind::write && row.code == PERDURE_OP_TRANSFER && row.error == 0) {
      paid_at.push_back(row.wall_time);
    }
  }
  for (const auto& [cents, seen_at] : balances) {
    if (cents >= std::ssize(paid_at) || paid_at[cents] > seen_at) {
      record.violation("P5: a read saw {} cents, by a transfer that was then lost", cents);
    }
  }
}

Observer::Observer(sim::Machine& machine, Site& site, Sightings& sightings)
    : loop_(machine.loop()),
      site_(site),
      sightings_(sightings),
      commands_(site.make_client(machine)),
      client_(calls::make_client(loop_, machine.network(), call_sim::replica_addresses())),
      session_(client_->open_session(
          {id_, "observer", calls::no_shard, {}},
          {.on_outcome = [this](CallId, const calls::Outcome& outcome) { on_outcome(outcome); },
           .on_mismatch = [](CallId) { INVARIANT(false); },
           .on_fenced = [] { INVARIANT(false); }})) {
  calls::Request attach;
  *attach.mutable_operation() = calls::make_operation(PERDURE_OP_ATTACH);
  send(std::move(attach));
  for (std::size_t process = 0; process < site.processes.size(); ++process) read_journal(process);
}

void Observer::send(calls::Request request) {
  request.set_process(id_.bytes());
  session_->send(last_call_ = last_call_.next(), call_sim::server_names[0],
                 std::make_shared<const calls::Request>(std::move(request)));
}

void Observer::read_balance() {
  known_cents_ = std::max(sightings_.balances.rbegin()->first, site_.record.cents_paid);
  calls::Request request;
  request.set_handle(1);
  *request.mutable_capability() = *ledger_;
  *request.mutable_operation() = calls::make_operation(PERDURE_OP_BALANCE, {}, {"bank"});
  send(std::move(request));
}

void Observer::on_outcome(const calls::Outcome& outcome) {
  Record& record = site_.record;
  if (outcome.error() != 0 && outcome.error() != ENOENT) {
    return record.violation("P7: an observer's call failed with error {}", outcome.error());
  }
  if (ledger_) {
    const std::int64_t cents = outcome.error() == 0 ? outcome.numbers(0) : 0;
    if (cents < known_cents_) {
      record.violation("P8: a read saw {} cents, after {} were known", cents, known_cents_);
    }
    sightings_.balances.try_emplace(cents, loop_.wall_time());
    ++record.counts["an observer read the balance"];
  } else {
    ledger_ = outcome.opened();
  }
  next_balance_ = loop_.after(draw_pause(20ms), [this] { read_balance(); });
}

void Observer::read_journal(std::size_t process) {
  remote::Request request;
  request.set_name(site_.processes[process].process_name());
  request.mutable_read()->set_stream("journal");
  commands_->ask(
      request,
      [this, process, name = request.name(), known_bytes = site_.record.journals[process].size(),
       known_checkpoints = sightings_.checkpoints[process]](const Result<remote::Reply>& reply) {
        Record& record = site_.record;
        if (!reply) return record.violation("P1: {}: {}", name, reply.error().message);
        const remote::ProcessInfo& info = reply->process();
        if (info.state() > remote::ProcessInfo::resuming) {
          return record.violation("P4: {} has stopped: {}", name, info.reason());
        }
        if (reply->bytes().size() < known_bytes) {
          record.violation("P1: the journal of {} lacks an acknowledged write", name);
        }
        record.acknowledge(process, reply->bytes());
        if (info.checkpoints() < known_checkpoints) {
          record.violation("P3: {} lost a checkpoint that was reported", name);
        }
        sightings_.checkpoints[process] =
            std::max(sightings_.checkpoints[process], info.checkpoints());
        ++record.counts["an observer read a journal"];
        next_journals_[process] =
            loop_.after(draw_pause(500ms), [this, process] { read_journal(process); });
      });
}

}  // namespace perdure::joined_sim
