#include "tests/hosting/model_server.h"

#include "base/invariant.h"
#include "volumes/replicated/owner_link.h"

namespace perdure::hosting::testing {

bool Clients::is_committed(Stamp stamp) const {
  Stamp at = committed;
  while (at.index > stamp.index) at = earlier_record.at(at.hash);
  return at == stamp;
}

ModelServer::ModelServer(sim::World& world, const io::Address& owner, const Launcher::Order& order,
                         Clients& clients, std::function<void(const Error&)> exit)
    : loop_(world.clock, world.chance, job_latency_),
      network_(world.fabric, loop_, owner.host),
      clients_(clients),
      exit_(std::move(exit)) {
  next_call_ = loop_.after(world.chance.between(1ms, 20ms), [=, this] {
    if (const Result<> opened = open(owner, order); !opened) exit_(opened.error());
  });
}

Result<> ModelServer::open(const io::Address& owner, const Launcher::Order& order) {
  const auto keep_database = [this](kit::sqlite::Database& database) {
    database_ = &database;
    return nullptr;
  };
  backend_ = TRY(kit::sqlite::open_program(order.folder, "", keep_database)).backend;
  kit::Replication& copy = *backend_->replication();
  last_record_ = copy.flushed();
  backend_->begin();
  TRY(database_->declare("test", 1,
                         "CREATE TABLE writes (one INTEGER PRIMARY KEY, count, hash, bytes)", {}));
  database_->each<std::int64_t, std::int64_t>("SELECT count, hash FROM writes",
                                              [this](auto... both) { writes_ = {both...}; });
  if (const std::string bytes = std::exchange(clients_.next_object, {}); !bytes.empty()) {
    TRY(database_->objects().write(1, 0, bytes));
  }
  TRY(backend_->commit());
  write();
  note_records();
  sender_.emplace(loop_, copy,
                  volumes::link_to_owner(loop_, network_, {owner, order.ticket}, {owner.host, 2}),
                  volumes::RecordLog::Start{.volume = copy.volume(), .base = copy.flushed()},
                  volumes::RecordLog::Events{.on_started = [this] { take_call(); },
                                             .on_progress = [this] { on_progress(); },
                                             .on_flush = [this] { wants_flush_ = true; },
                                             .on_compare = [] {},
                                             .on_refused = exit_});
  return {};
}

void ModelServer::take_call() {
  next_call_ = loop_.after(loop_.random() % 40'000 * 1us, [this] { take_call(); });
  const bool writes =
      loop_.random() % 100 < clients_.write_percent && !sender_->log().room().is_full;
  if (writes && (wants_flush_ || sender_->is_full())) return;
  if (writes) {
    write();
    note_records();
    sender_->send();
    wants_flush_ = backend_->flush_within() == Duration{};
  }
  held_.push_back({last_record_, sender_->log().prepare_reply(last_record_.index), writes_,
                   clients_.shown.rbegin()->first, clients_.expect_silence});
  on_progress();
}

void ModelServer::write() {
  const auto hash = static_cast<std::int64_t>(loop_.random());
  clients_.earlier_write[hash] = std::exchange(writes_.hash, hash);
  backend_->begin();
  backend_->begin_operation();
  ++writes_.count;
  for (int left = clients_.statements; left > 0; --left) {
    database_->run("REPLACE INTO writes VALUES (1, ?, ?, ?)", writes_.count, hash,
                   std::string(loop_.random() % clients_.write_bytes_max, 'x'));
  }
  backend_->end_operation(true);
  INVARIANT(backend_->commit().has_value());
}

void ModelServer::note_records() {
  for (const auto& [stamp, bytes] : backend_->replication()->records()) {
    clients_.earlier_record[stamp.hash] = std::exchange(last_record_, stamp);
  }
}

void ModelServer::on_progress() {
  const Defect defect = clients_.defect;
  const auto may_send = [&](const Held& reply) {
    return sender_->log().allows(
        defect == Defect::replies_before_the_commit ? 0 : reply.record.index,
        defect == Defect::reads_without_a_lease ? Instant::min() : reply.made_at);
  };
  for (; !held_.empty() && may_send(held_.front()); held_.pop_front()) judge(held_.front());
  flush_if_due();
}

void ModelServer::flush_if_due() {
  if (clients_.defect == Defect::flushes_early) {
    backend_->replication()->set_committed(last_record_.index);
    INVARIANT(backend_->flush().has_value());
  }
  if (!wants_flush_ || is_disk_stalled_ || !sender_->is_all_committed()) return;
  wants_flush_ = false;
  INVARIANT(backend_->flush() && backend_->upkeep());
  if (kit::Backend::Job digest = backend_->background_upkeep()) INVARIANT(digest().has_value());
  sender_->note_flushed();
}

void ModelServer::judge(const Held& reply) {
  ++clients_.replies;
  clients_.replied_at = loop_.now();
  clients_.unexpected_replies += reply.is_unexpected ? 1 : 0;
  if (reply.record.index > clients_.committed.index) clients_.committed = reply.record;

  const auto [count, hash] = *clients_.shown.rbegin();
  auto [earlier, later] =
      std::ranges::minmax({reply.writes, Writes{count, hash}}, {}, &Writes::count);
  for (; later.count > earlier.count; --later.count)
    later.hash = clients_.earlier_write[later.hash];
  if (reply.writes.count < reply.shown_before || later.hash != earlier.hash) {
    ++clients_.wrong_replies;
  }
  clients_.shown[reply.writes.count] = reply.writes.hash;
}

}  // namespace perdure::hosting::testing
