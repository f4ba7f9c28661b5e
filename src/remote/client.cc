#include "remote/client.h"

#include <google/protobuf/stubs/logging.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "remote/names.h"
#include "remote/requests.h"

namespace perdure::remote {
namespace {

constexpr Duration search_pause = 25ms;
/// How long a survey waits for nodes that have gone quiet.
constexpr Duration round_max = 2s;
/// The first to claim a shard may be a replica that was given up, and has yet to hear of it.
constexpr Duration rival_patience = 100ms;

/// A node drops a connection on which it gets text that is not UTF-8, such as a server's name.
bool is_readable(const Request& request) {
  if (!request.has_spawn() && !request.has_upgrade()) return true;
  const google::protobuf::LogSilencer silencer;
  return Request().ParseFromString(request.SerializeAsString());
}

}  // namespace

void Census::sort_by_name() {
  std::ranges::sort(processes, [](const auto& one, const auto& other) {
    return ::strverscmp(one.name().c_str(), other.name().c_str()) < 0;
  });
}

struct Client::Round {
  struct Claim {
    NodeId node;
    Reply::OwnedShard shard;
  };

  std::function<void(Census)> done;
  std::map<ShardId, Claim> claims;
  /// The latest that any node has reported, unless that is 0.
  std::map<ShardId, std::uint64_t> eras;
  std::set<NodeId> members;
  std::size_t asked = 0;
  std::size_t heard = 0;
  std::size_t refused = 0;
  std::size_t denied = 0;
  std::size_t unserved = 0;
  std::optional<std::string> excess;
  std::string trouble = "its nodes do not answer";
  Hold timer;

  void take(NodeId node, Result<Reply> reply) {
    ++heard;
    if (!reply) {
      if (reply.error().code == ECONNREFUSED) ++refused;
      if (reply.error().code == EACCES) ++denied;
      if (reply.error().code == EPROTONOSUPPORT) ++unserved;
      // That a node is stopped says less than why another refuses.
      if (reply.error().code == ECONNREFUSED && unserved + denied > 0) return;
      trouble = fmt::format("node-{}: {}", node.value(), reply.error().message);
      return;
    }
    if (reply->error() == EMSGSIZE) excess = reply->message();
    for (const std::uint64_t member : reply->members()) members.emplace(member);
    if (!reply->troubles().empty())
      trouble = fmt::format("node-{}: {}", node.value(), reply->troubles(0));
    // An owner of an earlier era has been given up, and what it confirms will be erased.
    for (const auto& [shard, era] : reply->eras()) {
      if (era <= eras[ShardId{shard}]) continue;
      eras[ShardId{shard}] = era;
      claims.erase(ShardId{shard});
    }
    for (Reply::OwnedShard& shard : *reply->mutable_shards()) {
      const auto latest = eras.find(ShardId{shard.shard()});
      if (latest != eras.end() && (*reply->mutable_eras())[shard.shard()] < latest->second)
        continue;
      Claim& claim = claims[ShardId{shard.shard()}];
      if (shard.ballot() < claim.shard.ballot()) continue;
      claim = {node, std::move(shard)};
    }
  }
};

Client::Client(io::Loop& loop, io::Network& network, const std::map<NodeId, io::Address>& nodes,
               std::uint64_t shard_count, Patience patience)
    : loop_(loop), network_(network), shard_count_(shard_count), patience_(std::move(patience)) {
  add_nodes(nodes);
}

void Client::add_nodes(const std::map<NodeId, io::Address>& nodes) {
  for (const auto& [node, address] : nodes)
    peers_.try_emplace(node, loop_, network_, address).first->second.move_to(address);
}

void Client::ask(Request request, Done done) {
  if (!is_readable(request)) {
    return loop_.post([done = std::move(done)] {
      done(fail(EINVAL, "a server's name is not in UTF-8; `perdure status` lists the servers"));
    });
  }
  if (request.has_signal()) request.set_nonce(loop_.random() | 1U);
  if (!changes_a_process(request) || request.has_spawn() || !request.origin().empty()) {
    return route({std::move(request), std::move(done)});
  }
  Request look;
  look.set_name(request.name());
  look.set_command(Request::DESCRIBE);
  route({std::move(look), [this, pending = Pending{std::move(request), std::move(done)}](
                              Result<Reply> reply) mutable {
           if (!reply) return pending.done(std::move(reply));
           pending.request.set_origin(reply->process().origin());
           route(std::move(pending));
         }});
}

void Client::route(Pending pending) {
  const auto owner = owners_.find(shard_of(pending.request.name(), shard_count_));
  if (owner != owners_.end()) return send(std::move(pending), owner->second);
  unrouted_.push_back(std::move(pending));
  find_owners({});
}

void Client::send(Pending pending, const Owner& owner) {
  if (changes_a_process(pending.request)) *pending.request.mutable_view() = owner.view;
  if (pending.request.has_spawn()) {
    Request::Spawn& spawn = *pending.request.mutable_spawn();
    const auto first = spawns_in_doubt_.find(spawn.process());
    spawn.set_asked_at(first == spawns_in_doubt_.end() ? owner.view.next_record() : first->second);
  }
  const auto shared = std::make_shared<Pending>(std::move(pending));
  peers_.at(owner.node).ask(shared->request, [this, shared](Result<Reply> reply) {
    const ShardId shard = shard_of(shared->request.name(), shard_count_);
    if (!reply || reply->error() == EAGAIN) {
      if (shared->request.has_spawn() && !(reply && reply->has_started_nothing())) {
        const Request::Spawn& spawn = shared->request.spawn();
        spawns_in_doubt_.try_emplace(spawn.process(), spawn.asked_at());
      }
      owners_.erase(shard);
      unrouted_.push_back(std::move(*shared));
      return find_owners(search_pause);
    }
    if (const auto known = owners_.find(shard); known != owners_.end() && reply->has_view()) {
      View& view = known->second.view;
      if (view.ballot() == reply->view().ballot()) {
        view.set_changes(std::max(view.changes(), reply->view().changes()));
        view.set_next_record(std::max(view.next_record(), reply->view().next_record()));
      }
    }
    if (reply->error() == 0) return shared->done(std::move(reply));
    shared->done(std::unexpected(Error{reply->error(), reply->message()}));
  });
}

void Client::find_owners(Duration delay) {
  if (search_) return;
  if (!searching_since_) searching_since_ = loop_.now();
  search_ = loop_.after(delay, [this] {
    begin_round({}, rival_patience, [this](const Census& census) { on_owners(census); });
  });
}

void Client::on_owners(const Census& census) {
  search_ = {};
  std::vector<Pending> stranded;
  for (Pending& pending : std::exchange(unrouted_, {})) {
    const auto owner = owners_.find(shard_of(pending.request.name(), shard_count_));
    if (owner == owners_.end()) {
      stranded.push_back(std::move(pending));
    } else {
      send(std::move(pending), owner->second);
    }
  }
  const Duration waited = loop_.now() - *searching_since_;
  const Result<> verdict = stranded.empty() ? Result<>{} : patience_(census, waited);
  if (!stranded.empty() && verdict) {
    unrouted_ = std::move(stranded);
    return find_owners(std::clamp<Duration>(waited / 10, search_pause, 500ms));
  }
  searching_since_.reset();
  for (const Pending& pending : stranded) pending.done(std::unexpected(verdict.error()));
}

void Client::survey(const Request::Survey& survey, std::function<void(Census)> done) {
  begin_round(survey, {}, std::move(done));
}

void Client::begin_round(const Request::Survey& survey, Duration grace,
                         std::function<void(Census)> done) {
  const auto round =
      std::make_shared<Round>(Round{.done = std::move(done), .asked = peers_.size()});
  limit(round->timer, [this, &round = *round] { finish(round); });
  Request request;
  *request.mutable_survey() = survey;
  for (auto& [node, peer] : peers_) {
    peer.ask(request, [this, round, node, grace](Result<Reply> reply) {
      if (!round->done) return;
      if (reply && reply->shard_count() > 0) shard_count_ = reply->shard_count();
      const bool were_all_claimed = round->claims.size() == shard_count_;
      round->take(node, std::move(reply));
      if (round->heard == round->asked) return finish(*round);
      if (were_all_claimed || round->claims.size() != shard_count_) return;
      if (grace == Duration{}) return finish(*round);
      round->timer = loop_.after(grace, [this, &round = *round] { finish(round); });
    });
  }
}

void Client::ask_every_node(const std::function<Request(NodeId)>& request_for,
                            std::function<void(NodeReplies)> done) {
  struct Poll {
    std::function<void(NodeReplies)> done;
    NodeReplies replies;
    std::size_t heard = 0;
    Hold timer;

    void finish() {
      timer = {};
      std::exchange(done, nullptr)(std::move(replies));
    }
  };
  const auto poll = std::make_shared<Poll>(std::move(done));
  limit(poll->timer, [&poll = *poll] { poll.finish(); });
  for (auto& [node, peer] : peers_) {
    poll->replies[node] = fail(ETIMEDOUT, "it does not answer");
    peer.ask(request_for(node), [this, poll, node](Result<Reply> reply) {
      if (!poll->done) return;
      if (reply && reply->error() != 0) reply = fail(reply->error(), "{}", reply->message());
      poll->replies[node] = std::move(reply);
      if (++poll->heard == poll->replies.size()) poll->finish();
    });
  }
}

void Client::events(const EventQuery& query, std::function<void(Chronicle)> done) {
  const auto request_for = [&](NodeId) {
    Request request;
    *request.mutable_events() = query;
    return request;
  };
  ask_every_node(request_for, [count = query.count(), done = std::move(done)](NodeReplies replies) {
    Chronicle chronicle;
    for (auto& [node, reply] : replies) {
      if (reply) {
        chronicle.add(std::move(*reply->mutable_events()));
      } else {
        chronicle.silent.push_back(node);
      }
    }
    Repeats repeats;
    chronicle.settle(repeats, count);
    done(std::move(chronicle));
  });
}

void Client::limit(Hold& timer, std::function<void()> on_end) {
  timer = loop_.after(round_max, [this, &timer, on_end = std::move(on_end)] {
    const auto is_busy = [](const auto& peer) { return peer.second.is_transferring(); };
    std::ranges::any_of(peers_, is_busy) ? limit(timer, on_end) : on_end();
  });
}

void Client::finish(Round& round) {
  round.timer = {};
  const auto unlisted =
      std::ranges::find_if(round.members, [&](NodeId node) { return !peers_.contains(node); });
  if (unlisted != round.members.end()) {
    round.trouble = fmt::format("this machine's site.toml is out of date, as it lacks node-{}; {}",
                                unlisted->value(), round.trouble);
  }
  Census census{
      .shards_missing = shard_count_ - round.claims.size(),
      .is_stopped = round.refused == round.asked,
      .has_wrong_key = round.denied > 0 && round.denied + round.refused == round.asked,
      .has_other_release = round.unserved > 0 && round.unserved + round.refused == round.asked,
      .is_too_long = round.excess.has_value(),
      .unlisted = unlisted != round.members.end() ? std::optional(*unlisted) : std::nullopt,
      .trouble = round.excess.value_or(round.trouble)};
  for (auto& [shard, claim] : round.claims) {
    Owner& owner = owners_[shard];
    owner.node = claim.node;
    owner.view.set_ballot(claim.shard.ballot());
    owner.view.set_changes(claim.shard.changes());
    owner.view.set_next_record(claim.shard.next_record());
    census.running += claim.shard.tally().running();
    census.resuming += claim.shard.tally().resuming();
    std::ranges::move(*claim.shard.mutable_processes(), std::back_inserter(census.processes));
  }
  for (ShardId shard; shard.value() < shard_count_; shard = shard.next()) {
    if (!round.claims.contains(shard)) census.missing.push_back(shard);
  }
  std::exchange(round.done, nullptr)(std::move(census));
}

}  // namespace perdure::remote
