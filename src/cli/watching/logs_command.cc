#include <unistd.h>

#include <list>
#include <map>

#include "cli/commands.h"
#include "cli/processes/follower.h"
#include "cli/processes/selection.h"
#include "cli/watching/output_reader.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;

/// Without --follow, so many outputs are read ahead of the one that is being printed.
constexpr std::size_t read_ahead_max = 64;
/// Each costs its node a look at every step of the process.
constexpr std::size_t followed_max = 1000;
constexpr std::size_t tail_lines_max = 1'000'000;
constexpr Duration survey_period = 2s;

struct Options {
  Selection selection;
  OutputReader::Options reading;
};

bool is_pattern(const std::string& name) { return name.find_first_of("*?[") != std::string::npos; }

bool means_one(const Options& options) {
  const std::vector<std::string>& patterns = options.selection.patterns;
  return patterns.size() == 1 && !is_pattern(patterns.front());
}

/// Prints processes' outputs one after another or, if it follows them, as they come.
class Printer {
 public:
  Printer(Fleet& fleet, const Options& options) : fleet_(fleet), options_(options) {}

  Result<int> run() {
    const std::vector<std::string>& patterns = options_.selection.patterns;
    const std::vector<std::string> names = TRY(fleet_.expand(patterns));
    const bool follows = options_.reading.follows;
    if (follows && names.size() > followed_max) {
      return fail(E2BIG, "that is {} processes, and at most {} can be followed; narrow the pattern",
                  names.size(), followed_max);
    }
    if (follows) fleet_.be_patient();
    const bool awaits_more = follows && std::ranges::any_of(patterns, is_pattern);
    if (awaits_more) look_later();
    for (auto next = names.begin(); next != names.end() || !readers_.empty() || awaits_more;) {
      for (; next != names.end() && (follows || readers_.size() < read_ahead_max); ++next) {
        open(*next, options_.reading);
      }
      if (!std::exchange(has_news_, false)) fleet_.loop().run();
      TRY(print_news());
      if (awaits_more && readers_.empty() && !has_news_ && has_looked_in_vain_ &&
          surveys_left_ == 0)
        break;
    }
    return has_failed_ ? 1 : 0;
  }

 private:
  /// Where a name's last reader ended.
  struct Place {
    ProcessInfo process;
    std::uint64_t offset = 0;
    bool has_failed = false;
  };

  void open(const std::string& name, OutputReader::Options reading) {
    places_[name].reset();
    has_looked_in_vain_ = false;
    readers_.emplace_back(fleet_.client(), name, std::move(reading), [this] { wake(); });
  }

  void wake() {
    has_news_ = true;
    fleet_.loop().stop();
  }

  /// Where to read from, if no reader has this process and it may have output that none has read.
  [[nodiscard]] std::optional<std::uint64_t> unread_from(const ProcessInfo& process) const {
    const auto found = places_.find(process.name());
    if (found == places_.end()) return 0;
    const std::optional<Place>& place = found->second;
    if (!place) return std::nullopt;
    if (process.output_origin() != place->process.output_origin()) return 0;
    const bool is_as_it_was =
        process.id() == place->process.id() && process.state() == place->process.state();
    return place->has_failed || is_as_it_was ? std::nullopt : std::optional(place->offset);
  }

  /// Follows the processes that have come to match a pattern, or that run again.
  void look_later() {
    timer_ = fleet_.loop().after(survey_period, [this] {
      const std::vector<std::string>& patterns = options_.selection.patterns;
      has_looked_in_vain_ = readers_.empty();
      surveys_left_ = patterns.size();
      for (const std::string& pattern : patterns) {
        remote::Request::Survey survey;
        survey.set_pattern(pattern);
        fleet_.client().survey(survey, lifetime_.guard(std::bind_front(&Printer::on_census, this)));
      }
    });
  }

  void on_census(const remote::Census& census) {
    if (census.shards_missing > 0) has_looked_in_vain_ = false;
    for (const ProcessInfo& process : census.processes) {
      const std::optional<std::uint64_t> offset = unread_from(process);
      if (!offset) continue;
      if (readers_.size() < followed_max) {
        open(process.name(),
             {.follows = true, .origin = process.output_origin(), .offset = *offset});
      } else if (!std::exchange(has_told_limit_, true)) {
        complain(fmt::format("at most {} can be followed, so {} and any others wait for their turn",
                             followed_max, process.name()));
      }
    }
    if (--surveys_left_ > 0) return;
    look_later();
    fleet_.loop().stop();
  }

  Result<> print_news() {
    has_news_ = false;
    for (auto reader = readers_.begin(); reader != readers_.end();) {
      TRY(print(*reader));
      if (!reader->ending()) {
        if (!options_.reading.follows) break;
        ++reader;
        continue;
      }
      if (const Result<>& ending = *reader->ending(); !ending) {
        complain(ending.error().message);
        has_failed_ = true;
      }
      places_[reader->name()] = {reader->process(), reader->offset(), !*reader->ending()};
      reader = readers_.erase(reader);
    }
    return {};
  }

  Result<> print(OutputReader& reader) const {
    if (reader.take_gap()) {
      complain(fmt::format("{0}: some of its output is gone; `perdure retain {0}` shows its limits",
                           reader.name()));
    }
    const std::deque<OutputReader::Line> lines = reader.take();
    for (auto line = lines.begin(); line != lines.end();) {
      const bool is_error = line->is_error;
      std::string run;
      for (; line != lines.end() && line->is_error == is_error; ++line) {
        run += means_one(options_) ? line->text
                                   : fmt::format("{}: {}{}", reader.name(), line->text,
                                                 line->text.ends_with('\n') ? "" : "\n");
      }
      TRY(write_all(is_error ? STDERR_FILENO : STDOUT_FILENO, run));
    }
    return {};
  }

  Fleet& fleet_;
  const Options& options_;
  std::list<OutputReader> readers_;
  /// A name that is being read has none.
  std::map<std::string, std::optional<Place>> places_;
  bool has_told_limit_ = false;
  bool has_news_ = false;
  bool has_failed_ = false;
  /// All had ended before the latest surveys began, and those have found no other.
  bool has_looked_in_vain_ = false;
  std::size_t surveys_left_ = 0;
  Hold timer_;
  Lifetime lifetime_;
};

Result<int> logs(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.selection.location)));
  if (!means_one(options) || options.reading.tail) return Printer(fleet, options).run();
  const auto mode = options.reading.follows ? Follower::Mode::to_the_end : Follower::Mode::so_far;
  TRY(Follower(fleet, options.selection.patterns.front(), mode).run());
  return 0;
}

}  // namespace

void add_logs_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(app,
                                  {"logs", "Show processes' output and errors",
                                   "perdure logs -f plan-7\nperdure logs --tail 20 'plan-*'"},
                                  [options] { return logs(*options); });
  add_selection(command, options->selection);
  command.add_flag("-f,--follow", options->reading.follows,
                   "Keep showing new output until the processes have ended");
  command
      .add_option("-n,--tail", options->reading.tail, "Start from the last N lines of each process")
      ->check(CLI::Range(std::size_t{0}, tail_lines_max));
}

}  // namespace perdure::cli
