// The commands of `perdure queue`.

#include <fmt/chrono.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/text.h"
#include "calls/jobs.h"
#include "calls/protocol.h"
#include "cli/clients/connection.h"
#include "cli/clients/dequeue.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/watching/duration_option.h"
#include "perdure/ops.h"

namespace perdure::cli {
namespace {

using Json = nlohmann::ordered_json;

/// How much of a body a table shows.
constexpr std::size_t shown_bytes_max = 60;
constexpr std::size_t list_bytes_max = 256 << 20;
/// So many of a list's messages are in flight at once.
constexpr std::size_t window_messages = 1024;
constexpr std::size_t window_bytes = 4 << 20;

struct Options {
  std::string queue;
  std::string body;
  std::vector<std::int64_t> ids;
  std::optional<std::int64_t> limit;
  std::optional<std::string> key;
  std::string client;
  std::int64_t index = 0;
  /// Of a wait, or of keeping keys.
  std::optional<Duration> time;
  std::int64_t space_mib = 0;
  bool lines = false;
  bool all = false;
  bool taken = false;
  bool json = false;
};

/// All are checked first, so that a refusal adds none.
Result<std::vector<std::string>> bodies_of(const Options& options) {
  const std::string text = options.body != "-" ? options.body
                           : options.lines
                               ? TRY(read_within(STDIN_FILENO, list_bytes_max, "the list"))
                               : TRY(read_within(STDIN_FILENO, PERDURE_BYTES_MAX, "a message"));
  if (!options.lines) return std::vector{text};
  std::vector<std::string> lines = TRY(typed_lines(text, "the list"));
  if (std::ranges::any_of(lines, [](const auto& line) { return line.size() > PERDURE_BYTES_MAX; }))
    return fail(EMSGSIZE, "a message holds at most {} bytes, so none was added",
                +PERDURE_BYTES_MAX);
  return lines;
}

Result<> enqueue_once(Connection& server, HandleId queue, const Options& options,
                      const std::vector<std::string>& bodies) {
  if (bodies.empty()) return {};
  const calls::Outcome added = TRY(server.call(
      queue, options.lines ? PERDURE_OP_ENQUEUE_BATCH_ONCE : PERDURE_OP_ENQUEUE_ONCE, {},
      {options.lines ? calls::pack_batch(bodies) : bodies.front(), *options.key, options.client}));
  if (added.numbers(2) != 0) complain("that key was used before, so nothing was added");
  const auto ids = std::views::iota(added.numbers(0), added.numbers(0) + added.numbers(1));
  return write_all(STDOUT_FILENO, fmt::format("{}\n", fmt::join(ids, "\n")));
}

/// Sends as many of them as fit in a window, prints their IDs, and counts them in `added`.
Result<> enqueue_some(Connection& server, HandleId queue, std::span<const std::string> bodies,
                      std::size_t& added) {
  Connection::Calls calls;
  for (std::size_t bytes = 0; const std::string& body : bodies) {
    calls.push_back({queue, calls::make_operation(PERDURE_OP_ENQUEUE, {}, {body})});
    bytes += body.size();
    if (bytes >= window_bytes || calls.size() == window_messages) break;
  }
  const std::size_t sent = calls.size();
  auto outcomes = server.outcomes_of(std::move(calls));
  if (!outcomes && sent > 1) {
    return fail(outcomes.error().code, "{}\nUp to {} messages were on their way.",
                outcomes.error().message, sent);
  }
  std::string ids;
  Result<> verdict;
  for (calls::Outcome& outcome : TRY(std::move(outcomes))) {
    const Result<calls::Outcome> one = calls::unless_refused(std::move(outcome));
    if (!one) verdict = std::unexpected(one.error());
    if (!one) continue;
    ids += fmt::format("{}\n", one->numbers(0));
    ++added;
  }
  TRY(write_all(STDOUT_FILENO, ids));
  return verdict;
}

Result<> enqueue(Connection& server, HandleId queue, const Options& options) {
  const std::vector<std::string> bodies = TRY(bodies_of(options));
  if (options.key) return enqueue_once(server, queue, options, bodies);
  for (std::size_t added = 0; added < bodies.size();) {
    // The first goes alone, so that output which cannot be written stops the list there.
    const auto next = std::span(bodies).subspan(added, added == 0 ? 1 : std::dynamic_extent);
    Result<> done = enqueue_some(server, queue, next, added);
    if (done) continue;
    if (added == 0) return done;
    // Not EPIPE, which would end the command without a word.
    return fail(EIO,
                "{}\nBefore that it added {} of the {} messages, and a repeat adds those again.",
                done.error().message, added, bodies.size());
  }
  return {};
}

Result<> show_job(Connection& server, HandleId queue, const Options& options) {
  if (options.time) {
    TRY(server.wait_for(
        queue,
        calls::make_operation(PERDURE_OP_JOB_WAIT, {options.index}, {*options.key, options.client}),
        *options.time));
  }
  const calls::Outcome job =
      TRY(server.call(queue, PERDURE_OP_JOB, {options.index}, {*options.key, options.client}));
  if (options.json) {
    print_json(calls::describe_job(job));
    return {};
  }
  if (job.numbers(1) == PERDURE_JOB_DONE) {
    return write_all(STDOUT_FILENO, job.strings(0) + (::isatty(STDOUT_FILENO) == 1 ? "\n" : ""));
  }
  return fail(EAGAIN, "message {} has no result: its state is {}{}", job.numbers(0),
              calls::name_of_job_state(job.numbers(1)),
              job.strings(0).empty() ? "" : ", since " + json_text(job.strings(0)));
}

Result<> keep(Connection& server, HandleId queue, const Options& options) {
  if (options.time && *options.time < 1s) return fail(EINVAL, "keys are kept for at least 1 s");
  const auto terms = TRY(server.call(queue, PERDURE_OP_KEEP_KEYS,
                                     {options.time.value_or(0s) / 1s, options.space_mib << 20}))
                         .numbers();
  fmt::print("Keys are kept for {} s after their jobs finish, in {} MiB for each client.\n",
             terms[0], terms[1] >> 20);
  return {};
}

Json with_body(Json fields, const std::string& body) {
  calls::add_bytes(fields, "body", body);
  return fields;
}

Result<> dequeue_one(Connection& server, HandleId queue, const Options& options) {
  const Result<> done = dequeue(server, queue, [&](const calls::Outcome& message) {
    const std::string& body = message.strings(0);
    if (!options.json) return ::isatty(STDOUT_FILENO) == 1 ? body + '\n' : body;
    return json_text(with_body({{"id", message.numbers(0)}}, body)) + '\n';
  });
  if (done || done.error().code != EAGAIN) return done;
  return fail(EAGAIN, "the queue '{}' is empty", options.queue);
}

Result<> length(Connection& server, HandleId queue, const Options& options) {
  const auto counts = TRY(server.call(queue, PERDURE_OP_QUEUE_STATUS)).numbers();
  if (options.json) {
    Json shown{{"waiting", counts[0]}, {"taken", counts[1]}};
    if (counts[2] > 0) shown["set_aside"] = counts[2];
    print_json(shown);
  } else {
    fmt::print("{} waiting, {} taken{}\n", counts[0], counts[1],
               counts[2] == 0 ? "" : fmt::format(", {} set aside", counts[2]));
  }
  return {};
}

Result<> limit(Connection& server, HandleId queue, const Options& options) {
  if (options.limit) TRY(server.call(queue, PERDURE_OP_LIMIT_DELIVERIES, {*options.limit}));
  fmt::print("{}\n", TRY(server.call(queue, PERDURE_OP_QUEUE_STATUS)).numbers(3));
  return {};
}

/// Each is the outcome of a PERDURE_OP_NEXT_MESSAGE.
Result<std::vector<calls::Outcome>> find_messages(Connection& server, HandleId where, bool taken) {
  std::vector<calls::Outcome> found;
  for (std::int64_t after = 0;; after = found.back().numbers(0)) {
    auto next = server.call(where, PERDURE_OP_NEXT_MESSAGE, {after, taken ? 1 : 0});
    if (!next && next.error().code == ENOENT) return found;
    found.push_back(TRY(std::move(next)));
  }
}

std::string start_of(const std::string& body) {
  return json_text(body.substr(0, shown_bytes_max)) + (body.size() > shown_bytes_max ? "..." : "");
}

/// `where` is a queue, or the root for all of them.
Result<> list(Connection& server, HandleId where, const Options& options) {
  std::map<std::string, HandleId> queues;
  Json messages = Json::array();
  std::vector<Row> rows{{"QUEUE", "ID", "DELIVERIES", "TAKER", "SINCE (UTC)", "REASON", "BODY"}};
  for (const calls::Outcome& one : TRY(find_messages(server, where, options.taken))) {
    const std::string& name = one.strings(2);
    if (!queues.contains(name)) queues[name] = TRY(server.open(PERDURE_OP_OPEN_QUEUE, {}, {name}));
    const auto peeked = server.call(queues[name], PERDURE_OP_PEEK, {one.numbers(0)});
    if (!peeked && peeked.error().code == ENOENT) continue;
    const bool is_damaged = !peeked && peeked.error().code == EBADMSG;
    const std::string body = is_damaged ? "" : TRY(peeked).strings(0);
    Json fields{{"queue", name},
                {"id", one.numbers(0)},
                {"deliveries", one.numbers(1)},
                {"taker", one.strings(0)}};
    // An earlier release stored no time for a take.
    const std::int64_t time_ns = one.numbers(2);
    fields["time_ns"] = time_ns == 0 ? Json() : Json(time_ns);
    if (!options.taken) calls::add_bytes(fields, "reason", one.strings(1));
    calls::add_bytes(fields, "queue", name);
    if (options.json) messages.push_back(is_damaged ? fields : with_body(fields, body));
    // Quoted, so that no text in them can pass for another row.
    rows.push_back(
        {name, std::to_string(one.numbers(0)), std::to_string(one.numbers(1)), one.strings(0),
         time_ns == 0 ? "-" : fmt::format("{:%F %T}", fmt::gmtime(time_ns / std::nano::den)),
         options.taken ? "-" : json_text(one.strings(1)), is_damaged ? "-" : start_of(body)});
  }
  if (options.json) {
    print_json({{"messages", std::move(messages)}});
  } else {
    print_table(rows);
  }
  return {};
}

Result<> show(Connection& server, HandleId queue, const Options& options) {
  const calls::Outcome found = TRY(server.call(queue, PERDURE_OP_PEEK, {options.ids.front()}));
  return write_all(STDOUT_FILENO, found.strings(0) + (::isatty(STDOUT_FILENO) == 1 ? "\n" : ""));
}

/// For a requeue or a discard. It prints each ID once that is done.
auto for_each_chosen(std::uint32_t code) {
  return [code](Connection& server, HandleId queue, const Options& options) -> Result<> {
    if (options.all != options.ids.empty()) return fail(EINVAL, "give either IDs or --all");
    std::vector<std::int64_t> ids = options.ids;
    if (options.all) {
      for (const auto& one : TRY(find_messages(server, queue, false)))
        ids.push_back(one.numbers(0));
    }
    for (const std::int64_t id : ids) {
      TRY(server.call(queue, code, {id, options.taken ? 1 : 0}));
      TRY(write_all(STDOUT_FILENO, fmt::format("{}\n", id)));
    }
    return {};
  };
}

}  // namespace

void add_queue_commands(CLI::App& app) {
  CLI::App& group = add_group(
      app, {"queue", "Add messages to a queue, take them out, or deal with those set aside",
            "perdure queue enqueue jobs /plans/depot.vrp"});
  const auto options = std::make_shared<Options>();
  const auto add = [&](const Help& help, auto action) -> CLI::App& {
    CLI::App& command =
        add_client_command(group, site::Kind::queue, help, [=](Connection& server) -> Result<> {
          const HandleId queue = TRY(server.open(PERDURE_OP_OPEN_QUEUE, {}, {options->queue}));
          return action(server, queue, *options);
        });
    command
        .add_option("queue", options->queue,
                    "The queue's name. The queue is created if it does not exist")
        ->required();
    return command;
  };

  CLI::App& send = add({"enqueue", "Add a message, and print its ID",
                        "perdure queue enqueue jobs /plans/north.vrp\nperdure queue enqueue jobs "
                        "--lines - < jobs.txt"},
                       enqueue);
  send.add_option("body", options->body, "The message, or - for standard input")->required();
  send.add_flag("--lines", options->lines,
                "Add each non-blank line as one message, without the white space around it");
  CLI::Option* key =
      send.add_option("--key", options->key,
                      "An idempotency key: repeating the command with the same key adds nothing. "
                      "With --lines, the key covers the whole batch, of up to 1000 messages");
  key->type_name("TEXT");
  CLI::App& asker = add(
      {"result",
       "Print the result of the job that was enqueued with a key. Fails if the job has no result",
       "perdure queue result jobs order-17 --wait 30s"},
      show_job);
  asker.add_option("key", options->key, "The job's idempotency key")->required();
  asker.add_option("--index", options->index, "The job's position in its batch. Default: 0")
      ->check(CLI::Range(0, PERDURE_BATCH_MAX - 1));
  add_duration_option(asker, "--wait", options->time, "Wait up to this long for the job to finish");
  asker.add_flag("--json", options->json, "Print the job's state and any result as JSON");
  const auto add_client = [&](CLI::App& command) {
    return command
        .add_option("--client", options->client,
                    "Treat the key as belonging to this gateway client")
        ->type_name("NAME");
  };
  add_client(send)->needs(key);
  add_client(asker);
  CLI::App& keeper = add({"keep", "Show or set how long a queue keeps keys and results",
                          "perdure queue keep jobs --for 7d --space-mib 8192"},
                         keep);
  add_duration_option(
      keeper, "--for", options->time,
      "How long to keep a key after its last job has finished. A new queue keeps keys for 24h");
  keeper
      .add_option("--space-mib", options->space_mib,
                  "The space for each client's keys and results, in MiB. A new queue allows 4096")
      ->check(CLI::Range(1, 1 << 30));
  add({"dequeue", "Remove the oldest message and print it. Fails if there is none",
       "perdure queue dequeue jobs"},
      dequeue_one)
      .add_flag("--json", options->json, "Print its ID and body as JSON");
  add({"length", "Count the messages that are waiting, taken and set aside",
       "perdure queue length jobs"},
      length)
      .add_flag("--json", options->json, "Print JSON");

  add_queue_ls_command(group);
  CLI::App& lister = add_client_command(
      group, site::Kind::queue,
      {"list", "List the messages that are set aside, and why", "perdure queue list jobs"},
      [options](Connection& server) -> Result<> {
        if (options->queue.empty()) return list(server, server.root(), *options);
        return list(server, TRY(server.open(PERDURE_OP_OPEN_QUEUE, {}, {options->queue})),
                    *options);
      });
  lister.add_option("queue", options->queue, "The queue's name. Default: all the server's queues");
  lister.add_flag("--taken", options->taken,
                  "List the taken messages instead, with who took each and when");
  lister.add_flag("--json", options->json, "Print JSON, with whole bodies");
  add({"show", "Print a message, and leave it where it is", "perdure queue show jobs 17"}, show)
      .add_option("id", options->ids, "The message's ID")
      ->expected(1)
      ->allow_extra_args(false)
      ->required();

  CLI::App& requeuer =
      add({"requeue", "Return set-aside messages to their original places in the queue",
           "perdure queue requeue jobs 17 18\nperdure queue requeue jobs --all"},
          for_each_chosen(PERDURE_OP_REQUEUE));
  CLI::App& discarder = add({"discard", "Permanently delete messages that are set aside",
                             "perdure queue discard jobs 17"},
                            for_each_chosen(PERDURE_OP_DISCARD));
  for (CLI::App* command : {&requeuer, &discarder}) {
    command->add_option("ids", options->ids, "The messages' IDs");
    command->add_flag("--all", options->all, "All messages that are set aside");
  }
  requeuer
      .add_flag("--taken", options->taken,
                "Requeue a message even if a worker has taken it. That worker's ack then fails")
      ->excludes("--all");
  add({"limit", "Show or set how many times a message may be delivered before it is set aside",
       "perdure queue limit jobs 10"},
      limit)
      .add_option("deliveries", options->limit, "The new limit. A new queue allows 3 deliveries");
}

}  // namespace perdure::cli
