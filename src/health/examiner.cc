#include "health/examiner.h"

#include <algorithm>
#include <ranges>

#include "health/copies.h"
#include "health/differences.h"
#include "remote/words.h"
#include "site/etcd/admission.h"
#include "site/etcd/member.h"
#include "site/identity/part_folder.h"
#include "site/monitoring/drift.h"

namespace perdure::health {
namespace {

using site::Kind;

/// A replica has as long for its table as for its own reading.
constexpr Duration names_patience = Probe::patience;
/// A shard that is being handed over has no owner for a moment.
constexpr Duration hand_over_time = 100ms;
constexpr int probing_threads = 4;
constexpr std::size_t parts_for_threads_min = 200;

void note_waiters(const Reading& proxy, std::map<std::string, remote::Stuck>& held_up) {
  for (const metrics::Waiter& waiter : proxy.page->details().waiters()) {
    remote::Stuck& stuck = held_up[waiter.process()];
    stuck.set_cause(remote::Stuck::database);
    stuck.set_server_name(proxy.part);
    stuck.set_for_ns(std::max(stuck.for_ns(), Duration(waiter.waited_ms() * 1ms).count()));
    stuck.set_why(
        remote::as_one_line(fmt::format("waits for the database behind {}: {}", proxy.part,
                                        proxy.page->note("perdure_proxy_database_down"))));
  }
}

}  // namespace

Examiner::Examiner(const site::Context& context, site::Site site, std::string self)
    : context_(context),
      listed_(site),
      site_(std::move(site)),
      self_(std::move(self)),
      table_(names::subscribe(*context.loop, *context.network, site_.addresses_of(Kind::names),
                              [this](const std::vector<std::string>& names) {
                                registered_.insert(names.begin(), names.end());
                                advance();
                              })),
      nodes_(*context.loop, *context.network, {}) {
  for (const site::Part& node : listed_.parts_of(Kind::node)) {
    for_coordinators_.add_known_nodes(node.name);
  }
}

void Examiner::Findings::mark(remote::ProcessInfo& process) const {
  const auto found = held_up.find(process.id());
  if (found != held_up.end() && !process.has_stuck() &&
      process.state() == remote::ProcessInfo::running) {
    *process.mutable_stuck() = found->second;
  }
}

void Examiner::examine(Done done) {
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  has_adopted_ = false;
  begin_round();
}

void Examiner::use_threads() { threads_ = context_.loop->make_worker("probe", probing_threads); }

const Probe* Examiner::probe_of(const std::string& part) const {
  const auto found = probes_.find(part);
  return found == probes_.end() ? nullptr : &found->second;
}

void Examiner::begin_round() {
  readings_.clear();
  stores_.reset();
  unlisted_servers_.clear();
  has_asked_servers_ = false;
  std::map<NodeId, io::Address> nodes;
  for (const site::Part& part : site_.parts) {
    if (is_server(part.kind)) continue;
    const Result<io::Address> address = locate(part);
    if (address && part.kind == Kind::node) nodes.emplace(part.number, *address);
    if (address && part.kind == Kind::etcd) {
      ask_etcd(part);
    } else {
      ask(part.name, part.kind, address);
    }
  }
  if (nodes != asked_nodes_) nodes_.set_nodes(asked_nodes_ = std::move(nodes));
  ask_stores(false);
  ask_for_copies();
  names_deadline_ = context_.loop->after(names_patience, [this] {
    ask_servers();
    advance();
  });
  etcd_deadline_ = context_.loop->after(Probe::patience, [this] {
    if (std::erase_if(awaited_, [&](auto at) { return readings_[at].kind == Kind::etcd; }) > 0 ||
        !awaited_keepers_.empty()) {
      awaited_keepers_.clear();
      members_.clear();
      keepers_.clear();
      reserves_.clear();
    }
    advance();
  });
}

Result<io::Address> Examiner::locate(const site::Part& part) const {
  // To look at its own lock would release it.
  const std::optional<pid_t> pid = part.name == self_ ? std::nullopt : site::holder_of(part);
  if (!pid) return part.address;
  if (site::is_frozen(*pid)) return fail(EAGAIN, "it is frozen by a signal");
  if (!is_server(part.kind)) return part.address;
  return io::Address::parse(site::published_address(part, *pid).value_or(""))
      .value_or(part.address);
}

void Examiner::ask_stores(bool is_second_look) {
  nodes_.ask_all({}, Probe::patience, [this, is_second_look](const auto& replies) {
    coordinator::Survey survey(replies, site_.shard_count);
    const auto has_owner = [](const auto& shard) { return shard.owner.has_value(); };
    if (!is_second_look && survey.answered.size() == asked_nodes_.size() &&
        !std::ranges::all_of(survey.shards, has_owner)) {
      second_look_ = context_.loop->after(hand_over_time, [this] { ask_stores(true); });
      return;
    }
    stores_ = std::move(survey);
    advance();
  });
}

void Examiner::ask_for_copies() {
  replicated_.reset();
  std::vector<io::Address> nodes;
  nodes.reserve(asked_nodes_.size());
  for (const auto& [node, address] : asked_nodes_) nodes.push_back(address);
  copies_survey_.emplace(*context_.loop, *context_.network, nodes, Probe::patience,
                         [this](const std::vector<volumes::VolumeStatus>& statuses) {
                           replicated_ = site::join_statuses(statuses);
                           advance();
                         });
}

void Examiner::explain_silences() {
  for (Reading& one : readings_) {
    const auto found = replicated_->find(one.part);
    if (one.page || found == replicated_->end()) continue;
    const site::ReplicatedServer& server = found->second;
    if (server.is_stopped) {
      one.page = fail(ENOTCONN, "it is not running");
    } else if (!server.trouble.empty()) {
      one.page = fail(ENOTCONN, "{}", server.trouble);
    }
  }
}

void Examiner::ask_servers() {
  has_asked_servers_ = true;
  // A replica that cannot read the control store still gives the table that it has saved.
  knew_names_ = table_->complete() || !registered_.empty();
  names_deadline_ = {};
  const auto ask_server = [&](const std::string& name, Kind kind, Result<io::Address> address) {
    const names::Entry* entry = table_->find(name);
    if (entry != nullptr && entry->volume().empty()) return;  // It has been retired.
    if (!address || address->port != 0) return ask(name, kind, std::move(address));
    if (entry != nullptr) address = io::Address::parse(entry->address());
    if (address && address->port != 0) return ask(name, kind, std::move(address));
    if (entry != nullptr || table_->complete()) {
      return ask(name, kind, fail(ENOTCONN, "it is not running"));
    }
    knew_names_ = false;
  };
  std::set<std::string> unlisted = registered_;
  for (const site::Part& part : site_.parts) {
    if (!is_server(part.kind)) continue;
    unlisted.erase(part.name);
    ask_server(part.name, part.kind, locate(part));
  }
  for (const std::string& name : unlisted) {
    const names::Entry& entry = *table_->find(name);
    const std::optional<Kind> kind = site::parse_kind(entry.kind());
    ask_server(name, kind && is_server(*kind) ? *kind : Kind::storage, io::Address{});
    std::optional<site::Part> part = site::stand_in_for(name);
    if (part && part->kind == kind && !entry.volume().empty()) {
      unlisted_servers_.push_back(std::move(*part));
    }
  }
  if (threads_) ask_on_threads();
}

void Examiner::ask_on_threads() {
  std::vector<std::vector<ProbeTarget>> targets(probing_threads);
  std::vector<std::vector<std::size_t>> places(probing_threads);
  for (auto& [target, at] : std::exchange(unasked_, {})) {
    targets[at % probing_threads].push_back(std::move(target));
    places[at % probing_threads].push_back(at);
  }
  for (std::size_t thread = 0; thread < targets.size(); ++thread) {
    threads_->compute(
        [key_file = site_.key_file, own = std::move(targets[thread])] {
          return probe_all(key_file, own);
        },
        [this, own = std::move(places[thread])](std::vector<Result<metrics::Page>> pages) {
          for (std::size_t i = 0; i < own.size(); ++i) {
            readings_[own[i]].page = std::move(pages[i]);
            awaited_.erase(own[i]);
          }
          advance();
        });
  }
}

void Examiner::ask(const std::string& name, Kind kind, Result<io::Address> address) {
  const Probe* known = probe_of(name);
  if (known != nullptr && (!address || known->address() != *address)) probes_.erase(name);
  if (!address) return readings_.push_back({name, kind, std::unexpected(address.error())});

  const std::size_t at = readings_.size();
  readings_.push_back({name, kind, {}});
  awaited_.insert(at);
  if (threads_ && is_server(kind)) return unasked_.push_back({{name, *address}, at});
  probes_.try_emplace(name, *context_.loop, *context_.network, name, *address)
      .first->second.refresh(
          [this, at](Result<metrics::Page> page) {
            readings_[at].page = std::move(page);
            awaited_.erase(at);
            advance();
          },
          kind == Kind::coordinator ? for_coordinators_ : metrics::Query::default_instance());
}

void Examiner::ask_etcd(const site::Part& member) {
  const std::size_t at = readings_.size();
  readings_.push_back({member.name, Kind::etcd, fail(ETIMEDOUT, "it serves no read")});
  awaited_.insert(at);
  const auto note = [this, at, member](const auto& reply) {
    readings_[at].page = reply ? Result<metrics::Page>{} : std::unexpected(reply.error());
    if (!reply && site_.etcd_reserve > 0) return ask_if_in_reserve(member, at);
    awaited_.erase(at);
    advance();
  };
  // etcd refuses a viewer key. Its keeper does not, and ends with it.
  const bool is_viewer = context_.keys.held().is_viewer;
  const io::Address door = site::address_of(member.address, site::Door::keeper);
  awaited_keepers_.insert(at);
  keepers_.try_emplace(member.name, *context_.loop, *context_.network, member.name, door)
      .first->second.refresh([this, at, is_viewer, note](Result<metrics::Page> page) {
        if (page && page->value("perdure_etcd_frozen") != 0) {
          page = fail(EAGAIN, "it is frozen by a signal");
        }
        readings_[at].is_alive = page.has_value();
        awaited_keepers_.erase(at);
        is_viewer ? note(page) : advance();
      });
  if (is_viewer) return;
  control::Gateway& gateway =
      members_.try_emplace(member.name, *context_.loop, context_.keys, std::vector{member.address})
          .first->second;
  site::check_health(gateway, note);
}

void Examiner::ask_if_in_reserve(const site::Part& member, std::size_t at) {
  reserves_.try_emplace(member.name, *context_.loop, *context_.network, member.name, member.address)
      .first->second.refresh([this, at](Result<metrics::Page> page) {
        if (page) readings_[at].page = std::move(page);
        awaited_.erase(at);
        advance();
      });
}

bool Examiner::adopt_nodes() {
  std::map<std::string, site::Part> named;
  bool has_word = false;
  for (const Reading& one : readings_) {
    if (one.kind != Kind::coordinator || !one.page) continue;
    has_word = true;
    for (const metrics::NodeEntry& node : one.page->details().nodes()) {
      const site::Part part = site::stand_in_for(node);
      named.try_emplace(part.name, part);
    }
  }
  const auto adopted = site_.parts | std::views::drop(listed_.parts.size());
  const auto is_same = [](const site::Part& one, const site::Part& other) {
    return one.name == other.name && one.address == other.address;
  };
  if (!has_word || std::ranges::equal(adopted, named | std::views::values, is_same)) return false;
  site_.parts = listed_.parts;
  for (auto& [name, part] : named) site_.parts.push_back(std::move(part));
  return true;
}

void Examiner::infer_etcd_quorum() {
  const std::size_t voters = site_.parts_of(Kind::etcd).size() - site_.etcd_reserve;
  if (2 * std::size_t(std::ranges::count_if(readings_, &Reading::is_alive)) > voters) return;
  for (Reading& one : readings_) {
    if (one.is_alive) one.page = fail(ETIMEDOUT, "it serves no read");
  }
}

Examiner::Findings Examiner::conclude() {
  explain_silences();
  if (context_.keys.held().is_viewer) infer_etcd_quorum();
  Findings findings{judge(site_, *stores_, readings_, knew_names_), stores_->drained};
  findings.replicated = *replicated_;
  judge_copies(findings.replicated, findings.problems);
  findings.unlisted.assign(site_.parts.begin() + std::ssize(listed_.parts), site_.parts.end());
  std::ranges::copy(unlisted_servers_, std::back_inserter(findings.unlisted));
  judge_differences(listed_, findings.unlisted, readings_, findings.problems);
  findings.shards = site::judge_shards(*stores_, site_);
  findings.backlog = Backlog::of(readings_, knew_names_);
  const bool lacks_quorum =
      std::ranges::count(findings.problems, "etcd-no-quorum", &Problem::kind) > 0;
  for (const Reading& one : readings_) {
    const bool is_up = one.page || (lacks_quorum && one.is_alive);
    ++findings.attendance[one.kind].asked;
    if (is_up) ++findings.attendance[one.kind].answered;
    if (one.kind == Kind::etcd && is_up) findings.etcd_up.insert(one.part);
    if (one.is_in_reserve()) findings.in_reserve.insert(one.part);
    if (one.page) note_waiters(one, findings.held_up);
  }
  return findings;
}

void Examiner::advance() {
  if (waiting_.empty()) return;
  if (!has_asked_servers_) {
    // One that is still awaited has a blank page.
    const auto may_answer = [](const Reading& one) { return one.kind == Kind::names && one.page; };
    if (!table_->complete() && std::ranges::any_of(readings_, may_answer)) return;
    ask_servers();
  }
  if (!awaited_.empty() || !awaited_keepers_.empty() || !stores_ || !replicated_) return;
  etcd_deadline_ = {};
  if (!has_adopted_ && adopt_nodes()) {
    has_adopted_ = true;
    // A probe or a survey is still on the stack.
    stores_.reset();
    second_look_ = context_.loop->after({}, [this] { begin_round(); });
    return;
  }
  const Findings findings = conclude();
  for (Done& done : std::exchange(waiting_, {})) {
    context_.loop->post(lifetime_.guard([done = std::move(done), findings] { done(findings); }));
  }
}

Examiner::Findings examine(const site::Context& context) {
  Examiner examiner(context, context.site);
  if (context.site.parts.size() > parts_for_threads_min) examiner.use_threads();
  return *context.wait_for<Examiner::Findings>([&](auto done) { examiner.examine(done); });
}

std::string ask_why_waiting(const site::Context& context, const site::Part& server,
                            const io::Address& address) {
  std::string why;
  Probe probe(*context.loop, *context.network, server.name, address);
  probe.refresh([&](const Result<metrics::Page>& page) {
    if (page) why = page->note("perdure_server_ready");
    context.loop->stop();
  });
  context.loop->run();
  return why;
}

}  // namespace perdure::health
