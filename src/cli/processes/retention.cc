// The options that limit what a process keeps, and `perdure retain`, which changes them.
#include "cli/processes/retention.h"

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/option_checks.h"
#include "cli/processes/selection.h"

namespace perdure::cli {
namespace {

using Json = nlohmann::ordered_json;
using outside::Retention;
/// From the largest.
using Units = std::vector<std::pair<std::string, std::uint64_t>>;

constexpr std::uint64_t no_limit = UINT64_MAX;

Units size_units() { return {{"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"B", 1}}; }
Units age_units() { return {{"d", 86400}, {"h", 3600}, {"m", 60}, {"s", 1}}; }

struct Limit {
  const char* option;
  const char* key;
  const char* description;
  bool is_age;
  bool (Retention::*has)() const;
  std::uint64_t (Retention::*get)() const;
  void (Retention::*set)(std::uint64_t);

  [[nodiscard]] std::uint64_t in(const Retention& retention) const {
    return (retention.*has)() ? (retention.*get)() : no_limit;
  }
};

// Each bounds the space that a process's streams take, at up to 1.5 times a limit on bytes. What
// that saves on a site was not measured. They are off because they destroy confirmed data. Set them
// for a process that lives long and keeps writing. See "Retention" in
// journal/upgrading-programs.md.
constexpr std::array limits{
    Limit{"--keep-output", "keep_output_bytes", "Keep only this much of the newest output", false,
          &Retention::has_output_bytes, &Retention::output_bytes, &Retention::set_output_bytes},
    Limit{"--keep-output-for", "keep_output_s",
          "Delete output that is older than this, such as 12h or 7d", true,
          &Retention::has_output_age_s, &Retention::output_age_s, &Retention::set_output_age_s},
    Limit{"--keep-journals", "keep_journal_bytes",
          "Keep only this much of the newest data in each journal", false,
          &Retention::has_journal_bytes, &Retention::journal_bytes, &Retention::set_journal_bytes},
    Limit{"--keep-journals-for", "keep_journal_s", "Delete journal data that is older than this",
          true, &Retention::has_journal_age_s, &Retention::journal_age_s,
          &Retention::set_journal_age_s}};

struct Options {
  Selection selection;
  Retention change;
  bool yes = false;
  bool json = false;
};

/// Lets the word "all" stand for no limit.
CLI::Validator or_all(const CLI::Validator& number, const std::string& form) {
  const auto read = [number, form](std::string& text) -> std::string {
    if (CLI::detail::to_lower(text) == "all") {
      text = std::to_string(no_limit);
      return {};
    }
    std::string refusal = fmt::format("'{}' is not {}, or 'all'", text, form);
    try {
      return !text.contains('-') && number(text).empty() ? "" : refusal;
    } catch (const CLI::ValidationError&) {
      return refusal;
    }
  };
  return {read, ""};
}

std::string in_words(std::uint64_t amount, const Units& units) {
  if (amount == no_limit) return "all";
  const auto fits = [&](const auto& unit) { return amount >= unit.second || unit.second == 1; };
  const auto& [name, size] = *std::ranges::find_if(units, fits);
  return fmt::format("{:.4g}{}", static_cast<double>(amount) / static_cast<double>(size), name);
}

void print(const std::vector<remote::Reply>& replies, bool as_json) {
  std::vector<Row> rows{
      {"NAME", "OUTPUT", "JOURNALS", "DISK", "KEEP-OUTPUT", "FOR", "KEEP-JOURNALS", "FOR"}};
  Json processes = Json::array();
  for (const remote::Reply& reply : replies) {
    const std::uint64_t output = reply.extent().end() - reply.extent().start();
    std::uint64_t journals = 0;
    for (const remote::Extent& one : reply.journals()) journals += one.end() - one.start();
    const std::uint64_t disk = reply.retention().disk_bytes_max();
    Json& entry = processes.emplace_back(Json{{"name", reply.process().name()},
                                              {"output_bytes", output},
                                              {"journal_bytes", journals},
                                              {"disk_bytes", disk == 0 ? Json() : Json(disk)}});
    Row& row = rows.emplace_back(Row{reply.process().name(), in_words(output, size_units()),
                                     in_words(journals, size_units()),
                                     disk == 0 ? "-" : in_words(disk, size_units())});
    for (const Limit& limit : limits) {
      const std::uint64_t amount = limit.in(reply.retention());
      entry[limit.key] = amount == no_limit ? Json() : Json(amount);
      row.push_back(in_words(amount, limit.is_age ? age_units() : size_units()));
    }
  }
  if (as_json) return print_json({{"processes", std::move(processes)}});
  print_table(rows);
}

Result<int> retain(const Options& options) {
  Fleet fleet(TRY(open_site(options.selection.location)));
  const std::vector<std::string> names = TRY(fleet.expand(options.selection.patterns, true));
  const auto drops = [&](const Limit& limit) { return limit.in(options.change) != no_limit; };
  if (std::ranges::any_of(limits, drops)) {
    TRY(check_consent(options.yes, "drop old output or journal bytes of", names));
  } else if (options.change.has_disk_bytes_max()) {
    TRY(check_consent(options.yes, "change the --disk of", names));
  }
  std::vector<remote::Request> requests;
  for (const std::string& name : names) {
    *requests.emplace_back(request_for(name)).mutable_retain() = options.change;
  }
  std::vector<remote::Reply> replies;
  for (auto& reply : fleet.ask_all(std::move(requests))) {
    if (reply) {
      replies.push_back(std::move(*reply));
    } else {
      fmt::print(stderr, "perdure: {}\n", reply.error().message);
    }
  }
  if (!replies.empty()) print(replies, options.json);
  return replies.size() == names.size() ? 0 : 1;
}

}  // namespace

void add_retention_options(CLI::App& command, Retention& retention) {
  const Units units = age_units();
  const CLI::AsNumberWithUnit age(std::map(units.begin(), units.end()),
                                  CLI::AsNumberWithUnit::UNIT_REQUIRED);
  for (const Limit& limit : limits) {
    const auto set = [&retention, set = limit.set](std::uint64_t amount) {
      (retention.*set)(amount);
    };
    command.add_option_function<std::uint64_t>(limit.option, set, limit.description)
        ->transform(limit.is_age ? or_all(age, "an age such as 90s, 30m, 12h or 7d")
                                 : or_all(CLI::AsSizeValue(false), "a size such as 100MiB"))
        ->type_name(limit.is_age ? "AGE" : "SIZE")
        ->default_str("all");
  }
}

void add_retain_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"retain", "Show or change how much output and journal data is kept for processes",
       "perdure retain 'plan-*'\nperdure retain --yes 'plan-*' --keep-output 100MiB "
       "--keep-journals-for 90d"},
      [options] { return retain(*options); });
  add_selection(command, options->selection);
  add_retention_options(command, options->change);
  for (const Limit& limit : limits) command.get_option(limit.option)->default_str("");
  command
      .add_option_function<std::uint64_t>(
          "--disk", [options](std::uint64_t bytes) { options->change.set_disk_bytes_max(bytes); },
          "The limit on the process's stored output and journals together")
      ->transform(CLI::AsSizeValue(false))
      ->check(at_least(1, "1 byte"));
  command.add_flag("-y,--yes", options->yes,
                   "Confirm that the command may act on more than one process");
  command.add_flag("--json", options->json, "Print JSON");
}

}  // namespace perdure::cli
