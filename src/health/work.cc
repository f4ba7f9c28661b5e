#include "health/work.h"

#include <algorithm>
#include <cstring>

#include "base/invariant.h"
#include "base/seconds.h"
#include "remote/words.h"

namespace perdure::health {
namespace {

using remote::Json;

Json seconds_or_null(bool is_set, std::int64_t ms) {
  return is_set ? Json(static_cast<double>(ms) / 1000) : Json();
}

bool is_before(const Work::At<metrics::Queue>& one, const Work::At<metrics::Queue>& other) {
  if (one.server != other.server) return ::strverscmp(one.server.c_str(), other.server.c_str()) < 0;
  return ::strverscmp(one.item.name().c_str(), other.item.name().c_str()) < 0;
}

}  // namespace

Backlog Backlog::of(const std::vector<Reading>& readings, bool knew_names) {
  Backlog backlog{.is_whole = knew_names};
  for (const Reading& one : readings) {
    if (one.kind != site::Kind::queue) continue;
    if (!one.page || !one.page->has("perdure_queue_messages_waiting")) {
      backlog.is_whole = false;
      continue;
    }
    const auto add = [&](std::int64_t& total, Oldest& oldest, const char* counter,
                         const char* gauge) {
      const auto count = static_cast<std::int64_t>(one.page->value(counter));
      const Duration age = std::llround(one.page->value(gauge) * 1000) * 1ms;
      total += count;
      if (count == 0 || (!oldest.server.empty() && age <= oldest.age)) return;
      oldest = {age, one.part, one.page->note(gauge)};
    };
    add(backlog.waiting, backlog.oldest_waiting, "perdure_queue_messages_waiting",
        "perdure_queue_waiting_max_seconds");
    add(backlog.taken, backlog.oldest_taken, "perdure_queue_messages_taken",
        "perdure_queue_taken_max_seconds");
  }
  return backlog;
}

std::string Backlog::text() const {
  const auto line = [this](std::int64_t count, std::string_view state, const Oldest& oldest) {
    if (count == 0) return std::string();
    return fmt::format("{}{} {} {}, for up to {} ('{}' at {}).\n", is_whole ? "" : "At least ",
                       counted(count, "job"), count == 1 ? "is" : "are", state,
                       remote::in_words(oldest.age), remote::as_one_line(oldest.queue),
                       oldest.server);
  };
  return line(waiting, "waiting", oldest_waiting) + line(taken, "taken", oldest_taken);
}

Json Backlog::json() const {
  const auto json_of = [](const Oldest& oldest) {
    if (oldest.server.empty()) return Json();
    return Json{
        {"age_s", in_seconds(oldest.age)}, {"server", oldest.server}, {"queue", oldest.queue}};
  };
  return {{"waiting", is_whole ? Json(waiting) : Json()},
          {"taken", is_whole ? Json(taken) : Json()},
          {"oldest_waiting", json_of(oldest_waiting)},
          {"oldest_taken", json_of(oldest_taken)}};
}

std::map<std::string_view, const Work::At<metrics::Job>*> Work::oldest_jobs() const {
  std::map<std::string_view, const At<metrics::Job>*> oldest;
  for (const At<metrics::Job>& job : jobs) oldest.try_emplace(job.item.taker(), &job);
  return oldest;
}

Json json_of(const Work::At<metrics::Queue>& queue) {
  const metrics::Queue& one = queue.item;
  return {
      {"server", queue.server},
      {"queue", one.name()},
      {"waiting", one.waiting()},
      {"taken", one.taken()},
      {"set_aside", one.set_aside()},
      {"oldest_waiting_s", seconds_or_null(one.has_oldest_waiting_ms(), one.oldest_waiting_ms())},
      {"oldest_taken_s", seconds_or_null(one.has_oldest_taken_ms(), one.oldest_taken_ms())}};
}

Json json_of(const Work::At<metrics::Job>& job) {
  const metrics::Job& one = job.item;
  return {{"server", job.server},
          {"queue", one.queue()},
          {"id", one.id()},
          {"taker", one.taker()},
          {"deliveries", one.deliveries()},
          {"taken_s", seconds_or_null(true, one.taken_ms())}};
}

WorkSurvey::WorkSurvey(const site::Context& context, const site::Site& site, std::string server)
    : context_(context),
      only_(std::move(server)),
      table_(names::subscribe(*context.loop, *context.network, site.addresses_of(site::Kind::names),
                              std::bind_front(&WorkSurvey::on_names, this))) {
  if (!only_.empty()) {
    servers_.insert(only_);
    return;
  }
  for (const site::Part& part : site.parts_of(site::Kind::queue)) servers_.insert(part.name);
}

void WorkSurvey::on_names(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (only_.empty() && table_->find(name)->kind() == "queue") servers_.insert(name);
  }
  if (names_deadline_ && table_->complete()) ask_servers();
}

void WorkSurvey::ask(metrics::Query query, std::function<void(Work)> done) {
  INVARIANT(!std::exchange(done_, std::move(done)));
  query_ = std::move(query);
  if (table_->complete()) return ask_servers();
  names_deadline_ = context_.loop->after(Probe::patience, [this] { ask_servers(); });
}

void WorkSurvey::ask_servers() {
  names_deadline_.reset();
  for (const std::string& name : servers_) {
    const names::Entry* entry = table_->find(name);
    if (entry != nullptr && entry->volume().empty()) continue;  // It has been retired.
    const auto address = io::Address::parse(entry == nullptr ? "" : entry->address());
    const auto known = probes_.find(name);
    if (known != probes_.end() && known->second.address() != address) probes_.erase(known);
    if (!address) {
      take(name, fail(ENOTCONN, "the name service has no address for it"));
      continue;
    }
    ++awaited_;
    probes_.try_emplace(name, *context_.loop, *context_.network, name, *address)
        .first->second.refresh(
            [this, name](const Result<metrics::Page>& page) {
              take(name, page);
              --awaited_;
              finish_if_answered();
            },
            query_);
  }
  finish_if_answered();
}

void WorkSurvey::take(const std::string& server, const Result<metrics::Page>& page) {
  if (!page || !page->has("perdure_queue_messages_waiting")) {
    work_.gaps.push_back(
        fmt::format("{}: {}", server, page ? "it serves no queues now" : page.error().message));
    return;
  }
  const metrics::Details& details = page->details();
  for (const metrics::Queue& queue : details.queues()) work_.queues.push_back({server, queue});
  for (const metrics::Job& job : details.jobs()) work_.jobs.push_back({server, job});
  if (details.is_partial()) work_.gaps.push_back(server + ": it lists only its oldest");
}

void WorkSurvey::finish_if_answered() {
  if (awaited_ > 0) return;
  finishing_ = context_.loop->after({}, [this] {
    std::ranges::sort(work_.queues, is_before);
    std::ranges::sort(work_.jobs, std::greater(),
                      [](const auto& job) { return job.item.taken_ms(); });
    std::ranges::sort(work_.gaps);
    std::exchange(done_, nullptr)(std::exchange(work_, {}));
  });
}

Work survey_work(const site::Context& context, metrics::Query query, std::string server) {
  WorkSurvey survey(context, context.site, std::move(server));
  return *context.wait_for<Work>([&](auto done) { survey.ask(std::move(query), done); });
}

}  // namespace perdure::health
