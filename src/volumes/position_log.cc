#include "volumes/position_log.h"

#include <algorithm>

namespace perdure::volumes {
namespace {

constexpr Duration complaint_period = 2s;

}  // namespace

std::string explain_being_ahead(const std::string& name, std::uint64_t confirmed,
                                std::uint64_t log_is_at) {
  return fmt::format(
      "the data of {0} is ahead of the nodes' logs: they had logged its position {1}, and now end "
      "at {2}. So the processes have forgotten calls that it has carried out, and would repeat "
      "them. Put back nodes and servers of one instant, or accept that with `perdure server rebind "
      "{0}`",
      name, confirmed, log_is_at);
}

std::string explain_being_a_copy(const std::string& name) {
  return fmt::format(
      "the folder of {0} is a copy, which may lack confirmed writes: `shard accept-loss` has "
      "given up the record of its last ones. Put the original back, or go on from the copy with "
      "`perdure server rebind {0}`",
      name);
}

PositionLog::PositionLog(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
                         Start start, Events events)
    : loop_(loop),
      start_(std::move(start)),
      events_(std::move(events)),
      asked_{.commit = start_.position.commit()},
      link_(loop, network, std::move(layout), start_.volume,
            // After an accepted loss, the new owner lacks even what an idle server has logged.
            {.on_owner = [this] { ask(); },
             .on_reply = std::bind_front(&PositionLog::on_reply, this)}) {}

void PositionLog::begin() {
  has_begun_ = true;
  complaint_.set_after(complaint_period);
  ask();
}

// A busy server renews at half the lease, so that its reads never wait.
Instant PositionLog::prepare_reply(std::uint64_t commit) {
  const Instant now = clock_.now();
  if (commit > asked_.commit || now >= asked_.asked_at + lease / 2) {
    asked_.commit = std::max(asked_.commit, commit);
    ask();
  }
  return now;
}

void PositionLog::ask() {
  if (!has_begun_ || is_refused_) return;
  ++asked_.number;
  asked_.asked_at = clock_.now();
  if (open_.empty()) waiting_since_ = loop_.now();
  open_.push_back(asked_);

  Request request;
  request.set_kind(has_started_ ? Request::ADVANCE : Request::START);
  request.set_number(asked_.number);
  *request.mutable_position() = start_.position;
  request.mutable_position()->set_commit(asked_.commit);
  *request.mutable_has_passed() = start_.previous;
  request.set_confirmed(confirmed());
  request.set_is_copy(start_.is_copy && !has_started_);
  link_.send(std::move(request));
}

void PositionLog::on_reply(const Reply& reply) {
  const auto question = std::ranges::find(open_, reply.number(), &Question::number);
  if (is_refused_ || question == open_.end()) return;
  if (reply.is_retired()) {
    return refuse(fmt::format(
        "the volume in the folder of {0} has been retired, or replaced by a rebind. Put the right "
        "folder back, or let this one serve afresh with `perdure server rebind {0}`",
        start_.name));
  }
  if (reply.is_replicated()) {
    return refuse(fmt::format(
        "{0} has been converted to a replicated server, which its nodes run, so this folder is an "
        "old copy. See `perdure status`",
        start_.name));
  }
  if (reply.cannot_judge_copy()) return refuse(explain_being_a_copy(start_.name));
  if (reply.has_log_is_at()) {
    return refuse(explain_being_ahead(start_.name, confirmed(), reply.log_is_at()));
  }
  if (reply.has_logged()) return on_logged(reply.logged());
  confirmed_ = *question;
  open_.erase(open_.begin(), std::next(question));
  waiting_since_ = loop_.now();
  if (!std::exchange(has_started_, true)) events_.on_started();
  events_.on_progress();
}

void PositionLog::on_logged(const names::Position& logged) {
  if (logged.incarnation() >= start_.position.incarnation()) {
    return refuse(fmt::format(
        "the folder of {0} is an old copy or a clone: this is incarnation {1}, but another "
        "incarnation {2} has served. Put the current one back, or accept the loss with `perdure "
        "server rebind {0}`",
        start_.name, start_.position.incarnation(), logged.incarnation()));
  }
  if (!events_.on_lineage(logged)) {
    is_refused_ = true;
    return;
  }
  // The starts since then were never logged, or a loss has been accepted.
  start_.previous = logged;
  ask();
}

void PositionLog::refuse(const std::string& reason) {
  is_refused_ = true;
  events_.on_refused({ESTALE, reason});
}

void PositionLog::complain() {
  if (has_started_ || is_refused_) return;
  if (events_.on_waiting) events_.on_waiting(link_.trouble());
  complaint_.set_after(complaint_period);
}

std::string PositionLog::trouble() const {
  const bool is_waiting = !open_.empty() && loop_.now() - waiting_since_ >= complaint_period;
  return is_waiting ? link_.trouble() : "";
}

}  // namespace perdure::volumes
