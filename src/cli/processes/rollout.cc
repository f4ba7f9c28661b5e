#include "cli/processes/rollout.h"

#include <algorithm>
#include <thread>

#include "base/seconds.h"
#include "cli/processes/leftovers_reader.h"
#include "cli/processes/uploads.h"
#include "process/history/leftovers.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;
using remote::Request;
using remote::UpgradeInfo;

constexpr Duration look_every = 100ms;
constexpr Duration explain_after = 10s;
constexpr Duration explain_again_after = 10min;

bool is_stopped(const ProcessInfo& process) {
  return process.state() == ProcessInfo::paused || process.state() == ProcessInfo::parked;
}

bool is_removed(const Result<remote::Reply>& reply) {
  return !reply && reply.error().code == ENOENT;
}

bool is_at(const ProcessInfo& process, UpgradeInfo::Stage stage) {
  return process.has_upgrade() && process.upgrade().stage() == stage;
}

/// It is what an upgrade started, and it failed while it was watched.
bool is_failed_successor(const ProcessInfo& process) {
  return is_at(process, UpgradeInfo::failed) && process.upgrade().successor() == process.id() &&
         (process.state() == ProcessInfo::exited || process.state() == ProcessInfo::parked);
}

}  // namespace

Rollout::Rollout(Fleet& fleet, const Program& program, Circumstances circumstances, Pace pace,
                 const std::vector<std::string>& names)
    : fleet_(fleet),
      program_(program),
      circumstances_(std::move(circumstances)),
      pace_(pace),
      total_(names.size()),
      waiting_(names.begin(), names.end()),
      explain_at_(fleet.loop().now() + explain_after) {}

Request Rollout::request_to_upgrade(const std::string& name) const {
  Request request = request_for(name);
  Request::Upgrade& upgrade = *request.mutable_upgrade();
  upgrade.set_process(ProcessId::random().bytes());
  upgrade.set_even_if_same(pace_.even_if_same);
  request.set_may_drop_leftovers(pace_.drops_leftovers);
  upgrade.set_watch_ns(pace_.watch.count());
  *upgrade.mutable_program() = program_.spec;
  if (const auto own = circumstances_.find(name); own != circumstances_.end()) {
    *upgrade.mutable_program()->mutable_circumstances() = own->second;
  }
  return request;
}

void Rollout::announce() {
  std::vector<Request> requests;
  for (const std::string& name : waiting_) {
    requests.emplace_back(request_to_upgrade(name)).mutable_upgrade()->set_only_announces(true);
  }
  // Each one's own turn meets any failure again.
  std::ignore = fleet_.ask_all(std::move(requests));
}

Result<Rollout::Tally> Rollout::run() {
  if (pace_.even_if_same) announce();
  if (fleet_.site().personal) see_to_earlier_leftovers();
  while (true) {
    while (tally_.failed == 0 && !waiting_.empty() && turns_.size() < pace_.batch) TRY(ask_more());
    if (turns_.empty()) break;
    fleet_.be_patient();
    show_progress();
    std::this_thread::sleep_for(look_every);
    TRY(look_again());
  }
  progress_.show("");
  tally_.left += waiting_.size();
  return tally_;
}

Result<> Rollout::ask_more() {
  std::vector<Request> requests;
  for (; !waiting_.empty() && turns_.size() + requests.size() < pace_.batch; waiting_.pop_front()) {
    requests.push_back(request_to_upgrade(waiting_.front()));
  }
  auto replies = ask_with_program(fleet_, program_, requests);
  for (std::size_t i = 0; i < replies.size(); ++i) {
    if (is_removed(replies[i])) {
      ++tally_.exited;
    } else if (!replies[i] &&
               (replies[i].error().code == EBUSY || replies[i].error().code == ESTALE)) {
      progress_.show("");
      fmt::print(stderr, "perdure: {}\n", replies[i].error().message);
      ++tally_.failed;
    } else {
      begin_turn(TRY(std::move(replies[i])), requests[i].upgrade().process());
    }
  }
  return {};
}

void Rollout::begin_turn(const remote::Reply& reply, const std::string& successor) {
  const ProcessInfo& process = reply.process();
  Turn turn{process.upgrade().successor(), fleet_.loop().now()};
  turn.is_earlier_watch = reply.has_program();
  turn.restarts = process.restarts();
  const bool was_watched = asked_again_.erase(process.name()) > 0;
  // An earlier command may have begun the same upgrade.
  const auto under_way = reply.has_program() ? UpgradeInfo::watched : UpgradeInfo::asked;
  if (turn.successor == successor || is_at(process, under_way)) {
    if (!judge(process, turn)) turns_.emplace(process.name(), std::move(turn));
  } else if (!reply.has_program()) {
    judge_without_turn(process);
  } else if (is_failed_successor(process)) {
    complain(process, process.upgrade().failure());
    ++tally_.failed;
  } else {
    ++(was_watched ? tally_.upgraded : tally_.had_it);
  }
}

Result<> Rollout::look_again() {
  std::vector<Request> requests;
  for (const auto& [name, turn] : turns_) {
    Request& request = requests.emplace_back(request_for(name));
    if (turn.is_asked && (turn.is_withdrawn || tally_.failed > 0)) {
      request.set_withdraw_upgrade(true);
    } else {
      request.set_command(Request::DESCRIBE);
    }
  }
  auto replies = fleet_.ask_all(requests);
  for (std::size_t i = 0; i < replies.size(); ++i) {
    const auto turn = turns_.find(requests[i].name());
    turn->second.is_withdrawn = requests[i].has_withdraw_upgrade();
    if (is_removed(replies[i])) {
      ++tally_.exited;
    } else if (!judge(TRY(std::move(replies[i])).process(), turn->second)) {
      continue;
    }
    turns_.erase(turn);
    explain_at_ = fleet_.loop().now() + explain_after;
  }
  return {};
}

bool Rollout::is_late(const Turn& turn) const {
  return pace_.timeout && fleet_.loop().now() - turn.asked_at > *pace_.timeout;
}

bool Rollout::judge(const ProcessInfo& process, Turn& turn) {
  turn.is_asked = is_at(process, UpgradeInfo::asked);
  if (process.upgrade().successor() != turn.successor) {
    // An old program that fails before its point takes the request with it.
    if (process.restarts() > turn.restarts && !process.has_upgrade()) {
      waiting_.push_front(process.name());
    } else {
      judge_without_turn(process);
    }
  } else if (turn.is_asked) {
    turn.wait_at_point = process.upgrade().wait_at_point();
    turn.is_withdrawn = is_late(turn) || is_stopped(process);
    return false;
  } else if (is_at(process, UpgradeInfo::failed)) {
    judge_failure(process, turn);
  } else if (is_at(process, UpgradeInfo::done) && turn.is_earlier_watch) {
    see_to_leftovers(process);
    // A command that came during that watch may have left it to be started afresh.
    asked_again_.insert(process.name());
    waiting_.push_front(process.name());
  } else if (is_at(process, UpgradeInfo::done)) {
    see_to_leftovers(process);
    ++tally_.upgraded;
  } else if (process.state() == ProcessInfo::paused) {
    complain(process,
             fmt::format("it was paused while its new program was watched, so that may yet "
                         "fail; `perdure resume {}`, and repeat this command with "
                         "--skip-same",
                         process.name()));
    ++tally_.stopped;
  } else {
    return false;
  }
  return true;
}

void Rollout::see_to_earlier_leftovers() {
  std::vector<Request> requests;
  for (const std::string& name : waiting_)
    requests.emplace_back(request_for(name)).set_command(Request::DESCRIBE);
  for (const auto& reply : fleet_.ask_all(std::move(requests))) {
    // A restart has put a later archive in that one's place.
    if (reply && is_at(reply->process(), UpgradeInfo::done) &&
        reply->process().upgrade().successor() == reply->process().id())
      see_to_leftovers(reply->process());
  }
}

void Rollout::see_to_leftovers(const ProcessInfo& process) {
  if (process.upgrade().leftovers().empty()) return;
  const std::string files = remote::as_one_line(process.upgrade().leftovers());
  if (!process.upgrade().keeps_leftovers()) {
    return complain(process,
                    "the old program's temporary files did not fit, and are gone: " + files);
  }
  if (fleet_.site().personal) {
    // The old program cannot move them there as at an exit, since its upgrade might be undone.
    const Result<> unpacked = [&]() -> Result<> {
      // A second copy would bring back what the user has dealt with.
      const Path mark = fleet_.site().file.parent_path() / "unpacked" / to_hex(process.origin());
      if (read_file(mark) == process.upgrade().successor()) return {};
      auto archive =
          TRY(LeftoversReader::open(fleet_, process.name(), process::earlier_leftovers(1)));
      if (!archive) return fail(ENOENT, "it has been removed");
      Result<> copied = unpack_on_host(*archive);
      if (!copied && copied.error().code != EEXIST) return copied;
      TRY(make_folders(mark.parent_path()));
      TRY(replace_file(mark, process.upgrade().successor()));
      return copied;
    }();
    if (unpacked) return;
    complain(process, remote::as_one_line(unpacked.error().message));
  }
  complain(process, "`perdure leftovers` has the old program's temporary files: " + files);
}

void Rollout::judge_failure(const ProcessInfo& process, const Turn& turn) {
  std::string failure = process.upgrade().failure();
  if (failure.empty() && !turn.is_withdrawn) failure = "another command has withdrawn its upgrade";
  if (failure.empty() && is_stopped(process)) return judge_without_turn(process);
  if (failure.empty() && is_late(turn)) {
    failure = fmt::format("it reached no upgrade point{} in {:g} s, so it is left as it is",
                          turn.wait_at_point.empty() ? "" : " at which it could stop",
                          in_seconds(*pace_.timeout));
    if (!turn.wait_at_point.empty()) failure += "; it was waiting for " + turn.wait_at_point;
  }
  if (!failure.empty()) complain(process, failure);
  ++(failure.empty() ? tally_.left : tally_.failed);
}

void Rollout::judge_without_turn(const ProcessInfo& process) {
  if (is_stopped(process)) {
    complain(process, fmt::format("it is {}, so it is left as it is; `perdure resume {}`, and "
                                  "repeat this command with --skip-same",
                                  ProcessInfo::State_Name(process.state()), process.name()));
    ++tally_.stopped;
  } else if (process.state() >= ProcessInfo::exited) {
    ++tally_.exited;
  } else {
    complain(process, "another command has replaced it, or asked for another program");
    ++tally_.failed;
  }
}

void Rollout::complain(const ProcessInfo& process, std::string_view what) {
  progress_.show("");
  fmt::print(stderr, "perdure: {}: {}\n", process.name(), what);
}

void Rollout::show_progress() {
  const auto is_asked = [](const auto& entry) { return entry.second.is_asked; };
  const auto asked = static_cast<std::size_t>(std::ranges::count_if(turns_, is_asked));
  if (asked > 0 && fleet_.loop().now() >= explain_at_) {
    explain_at_ = fleet_.loop().now() + explain_again_after;
    progress_.show("");
    const auto& [name, turn] = *std::ranges::find_if(turns_, is_asked);
    fmt::print(stderr,
               "perdure: waiting for {}{} to reach an upgrade point{}. --timeout limits the wait, "
               "and Ctrl-C loses nothing\n",
               name, asked == 1 ? "" : fmt::format(" and {} more", asked - 1),
               turn.wait_at_point.empty()
                   ? ""
                   : fmt::format(" and stop there; {} waits for {}", name, turn.wait_at_point));
  }
  if (asked == 0 && fleet_.loop().now() >= explain_at_ + pace_.watch) {
    explain_at_ = fleet_.loop().now() + explain_again_after;
    progress_.show("");
    fmt::print(stderr,
               "perdure: {} is still watched, since its new program has yet to run for that long; "
               "`perdure ps` says what it waits for, and Ctrl-C loses nothing\n",
               turns_.begin()->first);
  }
  progress_.show(fmt::format("{} of {} done; {} yet to reach an upgrade point, {} watched",
                             total_ - waiting_.size() - turns_.size(), total_, asked,
                             turns_.size() - asked));
}

}  // namespace perdure::cli
