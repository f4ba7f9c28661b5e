#pragma once

#include <map>
#include <set>

#include "health/judge.h"
#include "health/probe.h"
#include "names/subscriber.h"
#include "remote/json.h"
#include "site/context.h"

/// The jobs in a site's queues, as their servers report them. A viewer key may ask.
namespace perdure::health {

/// The totals, which every reading of a queue server has.
struct Backlog {
  struct Oldest {
    Duration age{};
    /// Empty if there is no such job.
    std::string server;
    std::string queue;
  };
  std::int64_t waiting = 0;
  std::int64_t taken = 0;
  Oldest oldest_waiting;
  Oldest oldest_taken;
  /// Every queue server has answered. Otherwise the counts are of those that have.
  bool is_whole = false;

  /// `knew_names` is as for `judge`.
  static Backlog of(const std::vector<Reading>& readings, bool knew_names);
  /// A line for the jobs that wait, and one for those that are taken, if there are any.
  [[nodiscard]] std::string text() const;
  /// A count that is not known is null.
  [[nodiscard]] remote::Json json() const;
};

struct Work {
  template <typename Item>
  struct At {
    std::string server;
    Item item;
  };
  /// In the natural order of their servers, and then of their names.
  std::vector<At<metrics::Queue>> queues;
  /// The one that was taken first comes first.
  std::vector<At<metrics::Job>> jobs;
  /// What is missing, a line each: a server that does not answer, or has too much to list.
  std::vector<std::string> gaps;

  /// By taker, the one that it has had longest.
  [[nodiscard]] std::map<std::string_view, const At<metrics::Job>*> oldest_jobs() const;
};

[[nodiscard]] remote::Json json_of(const Work::At<metrics::Queue>& queue);
[[nodiscard]] remote::Json json_of(const Work::At<metrics::Job>& job);

/// Asks every queue server at once. It keeps its links between rounds, and sends nothing then.
class WorkSurvey {
 public:
  /// It asks only `server`, unless that is empty.
  WorkSurvey(const site::Context& context, const site::Site& site, std::string server = {});

  /// Only one round may be under way. It takes 4 s at most.
  void ask(metrics::Query query, std::function<void(Work)> done);

 private:
  void on_names(const std::vector<std::string>& names);
  void ask_servers();
  void take(const std::string& server, const Result<metrics::Page>& page);
  void finish_if_answered();

  const site::Context& context_;
  std::string only_;
  std::set<std::string> servers_;
  std::unique_ptr<names::Subscriber> table_;
  std::map<std::string, Probe> probes_;

  // The rest are of the round under way.

  metrics::Query query_;
  std::function<void(Work)> done_;
  Work work_;
  std::size_t awaited_ = 0;
  std::optional<Hold> names_deadline_;
  Hold finishing_;
};

/// One round, for a command.
Work survey_work(const site::Context& context, metrics::Query query, std::string server = {});

}  // namespace perdure::health
