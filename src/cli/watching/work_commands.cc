// top and queue ls: where the site's work is, and how old.

#include <unistd.h>

#include <ranges>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/fleet.h"
#include "health/work.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

using health::Work;
using remote::Json;
using remote::ProcessInfo;

constexpr Duration refresh_period = 2s;
constexpr std::size_t gaps_shown_max = 3;

struct Options {
  site::Location location;
  std::string pattern = "*";
  std::string server;
  std::string sort;
  std::size_t count = 0;
  bool watch = false;
  bool json = false;
};

std::string age_of(bool is_set, std::int64_t ms) {
  return is_set ? remote::in_words(ms * 1ms) : "-";
}

void print_gaps(const std::vector<std::string>& gaps) {
  std::fflush(stdout);
  for (const std::string& gap : gaps | std::views::take(gaps_shown_max)) {
    complain("not all is shown: " + gap);
  }
  if (gaps.size() > gaps_shown_max)
    complain(fmt::format("and {} more", gaps.size() - gaps_shown_max));
}

/// The largest first, and no more than -n allows.
template <typename Item>
void keep_top(std::vector<Item>& items, const Options& options, const auto& figure_of) {
  std::ranges::stable_sort(items, std::greater(), figure_of);
  if (options.count > 0 && items.size() > options.count) items.resize(options.count);
}

Result<int> list_queues(const Options& options) {
  const site::Context context = TRY(open_site_to_look(options.location));
  metrics::Query query;
  query.set_queues(options.pattern);
  Work work = health::survey_work(context, query, options.server);
  if (work.queues.empty() && !work.gaps.empty() && !options.json) {
    print_gaps(work.gaps);
    return 1;
  }
  keep_top(work.queues, options, [&](const Work::At<metrics::Queue>& queue) -> std::int64_t {
    const metrics::Queue& one = queue.item;
    if (options.sort == "waiting") return one.waiting();
    if (options.sort == "age") return one.has_oldest_waiting_ms() ? one.oldest_waiting_ms() : -1;
    if (options.sort == "job-age") return one.has_oldest_taken_ms() ? one.oldest_taken_ms() : -1;
    return 0;
  });
  if (options.json) {
    Json answer{{"queues", Json::array()}, {"gaps", work.gaps}};
    for (const auto& queue : work.queues) answer["queues"] += health::json_of(queue);
    print_json(answer);
    return 0;
  }
  Table table;
  table.add({"SERVER", "QUEUE", "WAITING", "OLDEST", "TAKEN", "LONGEST", "SET ASIDE"});
  for (const auto& [server, one] : work.queues) {
    table.add({server, one.name(), std::to_string(one.waiting()),
               age_of(one.has_oldest_waiting_ms(), one.oldest_waiting_ms()),
               std::to_string(one.taken()),
               age_of(one.has_oldest_taken_ms(), one.oldest_taken_ms()),
               std::to_string(one.set_aside())});
  }
  table.flush();
  print_gaps(work.gaps);
  return 0;
}

struct Consumer {
  const ProcessInfo* process = nullptr;
  /// The one that it has had longest, or null.
  const Work::At<metrics::Job>* job = nullptr;
};

std::string in_mib(std::uint64_t bytes) {
  return fmt::format("{:.1f} MiB", static_cast<double>(bytes) / (1 << 20));
}

void print_top(const remote::Census& census, const std::vector<Consumer>& top) {
  double cores = 0;
  std::uint64_t bytes = 0;
  for (const ProcessInfo& process : census.processes) {
    cores += process.cores();
    bytes += process.memory_bytes();
  }
  std::vector<Row> rows{{"NAME", "STATE", "NODE", "CPU", "MEMORY", "JOB AGE", "JOB"}};
  for (const auto& [process, job] : top) {
    rows.push_back({process->name(), state_of(*process), node_of(*process),
                    process->has_cores() ? fmt::format("{:.0f}%", process->cores() * 100) : "-",
                    process->has_memory_bytes() ? in_mib(process->memory_bytes()) : "-",
                    job != nullptr ? remote::in_words(job->item.taken_ms() * 1ms) : "-",
                    job != nullptr ? fmt::format("{} of {} at {}", job->item.id(),
                                                 job->item.queue(), job->server)
                                   : "-"});
  }
  print_table(rows);
  fmt::print("\nIn all: {}, {:.1f} cores and {}.\n",
             health::counted(census.processes.size(), "process"), cores, in_mib(bytes));
}

Result<> show_top(Fleet& fleet, health::WorkSurvey& survey, const Options& options) {
  remote::Census census = fleet.survey(options.pattern);
  if (census.is_stopped) return fleet.not_running();
  if (census.has_wrong_key) return fail(EACCES, "{}", census.trouble);
  if (census.is_too_long) return fail(EMSGSIZE, "{}", census.trouble);
  std::erase_if(census.processes,
                [](const auto& one) { return one.state() == ProcessInfo::exited; });
  metrics::Query query;
  query.set_takers(options.pattern);
  Work work = TRY(fleet.context().wait_for<Work>([&](auto done) { survey.ask(query, done); }));
  if (census.shards_missing > 0) {
    work.gaps.push_back(health::counted(census.shards_missing, "shard") + " with no owner");
  }

  auto jobs = work.oldest_jobs();
  std::vector<Consumer> top;
  top.reserve(census.processes.size());
  for (const ProcessInfo& process : census.processes)
    top.push_back({&process, jobs[process.name()]});
  keep_top(top, options, [&](const Consumer& one) -> double {
    if (options.sort == "memory") return static_cast<double>(one.process->memory_bytes());
    if (options.sort != "job-age") return one.process->cores();
    return one.job != nullptr ? static_cast<double>(one.job->item.taken_ms()) : -1;
  });
  if (options.json) {
    Json answer{{"processes", Json::array()}, {"gaps", work.gaps}};
    for (const auto& [process, job] : top) {
      answer["processes"] += json_of(*process);
      answer["processes"].back()["job"] = job != nullptr ? health::json_of(*job) : Json();
    }
    print_json(answer);
    return {};
  }
  constexpr const char* clear_screen = "\033[H\033[J";
  if (options.watch && ::isatty(STDOUT_FILENO) == 1) fmt::print(clear_screen);
  print_top(census, top);
  print_gaps(work.gaps);
  return {};
}

Result<int> top(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.location)));
  health::WorkSurvey survey(fleet.context(), fleet.site());
  for (;; fleet.context().run_for(refresh_period)) {
    TRY(show_top(fleet, survey, options));
    if (!options.watch || std::fflush(stdout) != 0) return 0;
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<Options>(Options{.count = 20});
  CLI::App& command = add_command(
      app,
      {"top", "List the processes that use the most CPU or memory, or have held a job the longest",
       "perdure top\nperdure top --sort job-age 'plan-*'"},
      [options] { return top(*options); });
  add_site_options(command, options->location);
  command.add_option("pattern", options->pattern, "Only those whose names match this glob");
  command.add_option("--sort", options->sort, "cpu, memory or job-age. Default: cpu")
      ->check(CLI::IsMember({"cpu", "memory", "job-age"}).description(""))
      ->type_name("KEY");
  command.add_option("-n", options->count, "How many to list, or 0 for all. Default: 20")
      ->check(CLI::Range(0, 1'000'000));
  command.add_flag("-w,--watch", options->watch, "List them again every 2 s");
  command.add_flag("--json", options->json, "Print JSON");
}

void add_queue_ls_command(CLI::App& group) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      group,
      {"ls", "List the queues of every server, with their lengths and their oldest jobs' ages",
       "perdure queue ls\nperdure queue ls --sort age -n 10 'plans-*'"},
      [options] { return list_queues(*options); });
  add_site_options(command, options->location);
  command.add_option("pattern", options->pattern, "Only those whose names match this glob");
  command.add_option("--server", options->server, "Only this server's queues")->type_name("NAME");
  command.add_option("--sort", options->sort, "name, waiting, age or job-age. Default: name")
      ->check(CLI::IsMember({"name", "waiting", "age", "job-age"}).description(""))
      ->type_name("KEY");
  command.add_option("-n", options->count, "How many to list. Default: all")
      ->check(CLI::Range(0, 1'000'000));
  command.add_flag("--json", options->json, "Print JSON");
}

}  // namespace perdure::cli
