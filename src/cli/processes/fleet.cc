#include "cli/processes/fleet.h"

#include <algorithm>
#include <set>
#include <thread>

#include "cli/wait_notice.h"
#include "site/config/site_watch.h"

namespace perdure::cli {
namespace {

constexpr Duration outage_max = 30s;
/// Long enough for a site that is being started to begin listening.
constexpr Duration stopped_max = 2s;

}  // namespace

remote::Request request_for(const std::string& name) {
  remote::Request request;
  request.set_name(name);
  return request;
}

Fleet::Fleet(site::Context context)
    : context_(std::move(context)),
      client_(*context_.loop, *context_.network, context_.site.node_addresses(),
              context_.site.shard_count, std::bind_front(&Fleet::keep_waiting, this)),
      following_(site::follow_nodes(loop(), site().file,
                                    std::bind_front(&remote::Client::add_nodes, &client_))) {}

std::unexpected<Error> Fleet::not_running() const {
  return fail(ECONNREFUSED, "the site is not running; {}",
              site().personal
                  ? "`perdure resume NAME` or `perdure up` starts it, and nothing is lost"
                  : "start it with `perdure up`");
}

Result<> Fleet::keep_waiting(const remote::Census& census, Duration waited) {
  if (census.has_wrong_key) return fail(EACCES, "{}", census.trouble);
  if (census.has_other_release) return fail(EPROTONOSUPPORT, "{}", census.trouble);
  if (census.is_too_long) return fail(EMSGSIZE, "{}", census.trouble);
  if (census.is_stopped && waited > stopped_max && (site().personal || !is_patient_)) {
    return not_running();
  }
  if (waited > outage_max && !is_patient_) {
    return fail(ETIMEDOUT, "{} shards have no owner ({}); see `perdure status`",
                census.shards_missing, census.trouble);
  }
  if (waited > 1s && !is_patient_) {
    progress_.show(fmt::format("waiting for the site: {}", census.trouble));
  }
  if (waited > long_wait && census.unlisted) {
    say(fmt::format("waiting for this machine's site.toml to list node-{}, which the site has",
                    census.unlisted->value()));
  } else if (waited > long_wait) {
    say("waiting for the site, where some shards have no owner; `perdure status` says why");
  }
  return {};
}

Hold Fleet::watch(const std::string& name) {
  const auto timer = std::make_shared<Hold>();
  look_at(name, timer);
  return Hold([timer] {});
}

void Fleet::look_at(const std::string& name, const std::shared_ptr<Hold>& timer) {
  *timer = loop().after(long_wait, [this, name, weak = std::weak_ptr(timer)] {
    remote::Request request = request_for(name);
    request.mutable_inspect();
    client_.ask(std::move(request), [this, name, weak](const Result<remote::Reply>& reply) {
      const std::shared_ptr<Hold> timer = weak.lock();
      if (!timer || !reply) return;
      const remote::ProcessInfo& process = reply->process();
      // The program may mean a deadlock, a parked one ends the wait, and a crash loop is no wait.
      const remote::Stuck::Cause cause = process.stuck().cause();
      if (process.has_stuck() && cause != remote::Stuck::deadlock &&
          cause != remote::Stuck::parked && cause != remote::Stuck::crash_loop) {
        say(fmt::format("{}: {}", name, process.stuck().why()));
      } else if (process.state() == remote::ProcessInfo::paused) {
        say(process.reason().empty()
                ? fmt::format("{0} is paused, until `perdure resume {0}`", name)
                : fmt::format("{} is paused {}", name, process.reason()));
      }
      look_at(name, timer);
    });
  });
}

void Fleet::say(const std::string& text) {
  if (std::exchange(said_, text) == text) return;
  progress_.show("");
  fmt::print(stderr, "perdure: {}\n", text);
}

Result<remote::Reply> Fleet::ask(remote::Request request) {
  std::vector<remote::Request> requests;
  requests.push_back(std::move(request));
  return std::move(ask_all(std::move(requests)).front());
}

std::vector<Result<remote::Reply>> Fleet::ask_all(std::vector<remote::Request> requests) {
  std::vector<Result<remote::Reply>> replies(requests.size());
  ask_in_turn(
      requests.size(), [&](std::size_t place) { return std::move(requests[place]); },
      [&](std::size_t place, Result<remote::Reply> reply) { replies[place] = std::move(reply); });
  return replies;
}

void Fleet::ask_in_turn(std::size_t count,
                        const std::function<std::optional<remote::Request>(std::size_t)>& make,
                        const std::function<void(std::size_t, Result<remote::Reply>)>& take,
                        std::size_t in_flight_max) {
  std::size_t made = 0;
  std::size_t answered = 0;
  // By place: whether each request under way may wait for as long as its process runs.
  std::map<std::size_t, std::pair<std::string, bool>> unanswered;
  std::optional<WaitNotice> notice;
  Hold watching;
  const auto watch_oldest = [&] {
    const auto& [name, is_open_ended] = unanswered.begin()->second;
    if (is_open_ended) {
      watching = watch(name);
    } else {
      notice.emplace(context_, fmt::format("the node of {} to finish with it", name));
    }
  };
  std::function<void()> send_more = [&] {
    while (made < count && unanswered.size() < in_flight_max) {
      const std::size_t place = made++;
      std::optional<remote::Request> request = make(place);
      if (!request) continue;
      unanswered[place] = {request->name(), request->follow().wait()};
      client_.ask(*std::move(request), [&, place](Result<remote::Reply> reply) {
        take(place, std::move(reply));
        unanswered.erase(place);
        if (++answered % 64 == 0)
          progress_.show(fmt::format("{} of {}", made - unanswered.size(), count));
        send_more();
        if (unanswered.empty()) loop().stop();
      });
    }
    if (!unanswered.empty()) watch_oldest();
  };
  send_more();
  while (!unanswered.empty()) loop().run();
  progress_.show("");
}

remote::Census Fleet::survey(const std::string& pattern, bool with_removed) {
  remote::Request::Survey survey;
  survey.set_pattern(pattern);
  survey.set_with_removed(with_removed);
  return this->survey(survey);
}

remote::NodeReplies Fleet::ask_every_node(
    const std::function<remote::Request(NodeId)>& request_for) {
  return *context_.wait_for<remote::NodeReplies>(
      [&](auto done) { client_.ask_every_node(request_for, done); });
}

remote::Census Fleet::survey(const remote::Request::Survey& survey) {
  std::optional<remote::Census> census;
  client_.survey(survey, [&](remote::Census found) {
    census = std::move(found);
    loop().stop();
  });
  while (!census) loop().run();
  census->sort_by_name();
  return std::move(*census);
}

Result<std::vector<remote::ProcessInfo>> Fleet::list(const std::string& pattern,
                                                     bool with_removed) {
  for (const Instant start = loop().now();; std::this_thread::sleep_for(50ms)) {
    remote::Census census = survey(pattern, with_removed);
    if (census.shards_missing == 0) return std::move(census.processes);
    TRY(keep_waiting(census, loop().now() - start));
  }
}

Result<std::vector<std::string>> Fleet::expand(const std::vector<std::string>& patterns,
                                               bool with_removed) {
  std::vector<std::string> names;
  std::set<std::string> seen;
  const auto add = [&](const std::string& name) {
    if (seen.insert(name).second) names.push_back(name);
  };
  for (const std::string& pattern : patterns) {
    if (pattern.find_first_of("*?[") == std::string::npos) {
      add(pattern);
      continue;
    }
    const std::vector<remote::ProcessInfo> processes = TRY(list(pattern, with_removed));
    if (processes.empty()) {
      return fail(ENOENT, "no process matches '{}'; `perdure ps` lists them", pattern);
    }
    for (const remote::ProcessInfo& process : processes) add(process.name());
  }
  return names;
}

}  // namespace perdure::cli
