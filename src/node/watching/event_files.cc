#include "node/watching/event_files.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "base/anchor.h"
#include "base/presence.h"

namespace perdure::node {
namespace {

using remote::Event;

constexpr int format_version = 1;
constexpr std::string_view processes = "processes";
constexpr std::string_view servers = "servers";
constexpr std::string_view notable = "notable";

constexpr EventKind kinds[] = {
    {"started", processes},
    {"restored", processes},
    {"lost", processes},
    {"paused", processes},
    {"resumed", processes},
    {"killed", processes},
    {"evicted", processes},
    {"exited", processes},
    {"removed", processes},
    {"upgraded", processes},
    {"restarted", processes},
    {"enosys", processes},
    {"report", processes},
    {"server-started", servers},
    {"server-restarted", servers},
    {"server-down", servers},
    {"server-back", servers},
    {"parked", notable},
    {"server-rebound", notable},
    {"server-retired", notable},
    {"failover", notable},
    {"hand-over", notable},
    {"shard-reopened", notable},
    {"shard-given-up", notable},
    {"shard-unreadable", notable},
    {"no-quorum", notable},
    {"quorum-back", notable},
    {"node-started", notable},
    {"node-stopping", notable},
    {"disk-fails", notable},
    {"disk-works", notable},
    {"disk-low", notable},
    {"overloaded", notable},
    {"overload-over", notable},
    {"fleet", notable},
    {"node-staying", notable},
    {"heavy-checkpoints", processes},
};

std::string_view file_for(const Event& event) {
  const auto* kind = std::ranges::find(kinds, event.kind(), &EventKind::name);
  return kind == std::end(kinds) ? processes : kind->file;
}

Path older(Path file) { return file += ".old"; }

Result<> append_lines(const Path& path, std::string_view lines) {
  while (!lines.empty()) {
    const Fd file = TRY(open_file(path, O_RDWR | O_CREAT));
    const off_t size = ::lseek(file.get(), 0, SEEK_END);
    if (size < 0) return fail_errno("cannot measure {}", path.string());
    // A line that a crash cut short is ended in a way that no reader accepts.
    const bool is_torn = size > 0 && TRY(read_at(file.get(), size - 1, 1)) != "\n";
    const std::string_view mend = is_torn ? "\t\t\t\t\t\t\t\n" : "";
    const std::uint64_t used = std::min<std::uint64_t>(size + mend.size(), event_file_bytes_max);
    const std::size_t fitting = lines.substr(0, event_file_bytes_max - used).rfind('\n') + 1;
    if (fitting > 0)
      TRY(write_all(file.get(), fmt::format("{}{}", mend, lines.substr(0, fitting))));
    lines.remove_prefix(fitting);
    if (!lines.empty() && ::rename(anchored(path).c_str(), anchored(older(path)).c_str()) != 0) {
      return fail_errno("cannot rename {}", path.string());
    }
  }
  return {};
}

struct Line {
  std::int64_t time_ns = 0;
  std::int64_t place = 0;
  std::uint64_t node = 0;
  std::string_view kind, subject, key, text;
};

std::optional<Line> parse(std::string_view line) {
  std::array<std::string_view, 7> fields;
  if (std::ranges::count(line, '\t') + 1 != std::ssize(fields) || line.contains('\0')) return {};
  for (std::string_view& field : fields) {
    field = line.substr(0, line.find('\t'));
    line.remove_prefix(std::min(field.size() + 1, line.size()));
  }
  Line parsed{.kind = fields[3], .subject = fields[4], .key = fields[5], .text = fields[6]};
  const auto read = [](std::string_view field, auto& number) {
    return std::from_chars(field.begin(), field.end(), number).ec == std::errc{};
  };
  const auto is_ascii = [](std::string_view field) {
    return std::ranges::all_of(field, [](unsigned char letter) { return letter < 0x80; });
  };
  const std::string_view place = fields[1].substr(fields[1].find('/') + 1);
  const bool is_sound = fields[0] == std::to_string(format_version) &&
                        read(fields[1], parsed.time_ns) && read(place, parsed.place) &&
                        read(fields[2], parsed.node) && is_ascii(parsed.kind) &&
                        is_ascii(parsed.subject) && is_ascii(parsed.key);
  return is_sound ? std::optional(parsed) : std::nullopt;
}

bool matches(const google::protobuf::RepeatedPtrField<std::string>& patterns,
             std::string_view text) {
  return patterns.empty() || std::ranges::any_of(patterns, [&](const std::string& pattern) {
           return ::fnmatch(pattern.c_str(), std::string(text).c_str(), 0) == 0;
         });
}

struct Placed {
  std::int64_t place;
  Event event;
};

Event event_of(const Line& line) {
  Event event;
  event.set_time_ns(line.time_ns);
  event.set_node(line.node);
  event.set_kind(std::string(line.kind));
  event.set_subject(std::string(line.subject));
  event.set_key(std::string(line.key));
  event.set_text(std::string(line.text));
  return event;
}

/// Reads a pair of files from the newest line back, for as far as the query reaches.
Result<> search(const Path& file, const remote::EventQuery& query, std::vector<Placed>& found,
                std::int64_t& last_place) {
  std::uint32_t count = 0;
  for (const Path& path : {file, older(file)}) {
    const std::string bytes = TRY(read_if_present(path)).value_or("");
    std::string_view rest = std::string_view(bytes).substr(0, bytes.rfind('\n') + 1);
    while (!rest.empty()) {
      rest.remove_suffix(1);
      const std::size_t start = rest.rfind('\n') + 1;
      const std::optional<Line> line = parse(rest.substr(start));
      rest = rest.substr(0, start);
      if (!line) continue;
      if (line->place <= query.after_ns()) return {};
      last_place = std::max(last_place, line->place);
      if (!matches(query.kinds(), line->kind) || !matches(query.subjects(), line->subject))
        continue;
      found.emplace_back(line->place, event_of(*line));
      if (++count == query.count()) return {};
    }
  }
  return {};
}

}  // namespace

std::span<const EventKind> event_kinds() { return kinds; }

Result<> EventWriter::append(std::span<const Event> events) {
  if (!last_place_) {
    remote::EventQuery newest;
    newest.set_count(1);
    // A bad sector must not cost all later events. Their times order them then.
    last_place_ = read_events(node_folder_, newest).value_or(remote::EventPage()).through_ns();
  }
  std::map<std::string_view, std::string> lines;
  for (const Event& event : events) {
    const std::int64_t place = std::max(*last_place_ + 1, event.time_ns());
    last_place_ = place;
    lines[file_for(event)] +=
        fmt::format("{}\t{}{}\t{}\t{}\t{}\t{}\t{}\n", format_version, event.time_ns(),
                    place == event.time_ns() ? "" : fmt::format("/{}", place), event.node(),
                    event.kind(), event.subject(), event.key(), event.text());
  }
  const Path folder = node_folder_ / "events";
  if (::mkdir(anchored(folder).c_str(), 0700) != 0 && errno != EEXIST) {
    return fail_errno("cannot make {}", folder.string());
  }
  for (const auto& [name, text] : lines) TRY(append_lines(folder / name, text));
  return {};
}

Result<remote::EventPage> read_events(const Path& node_folder, const remote::EventQuery& query) {
  std::vector<Placed> found;
  std::int64_t last_place = query.after_ns();
  for (const std::string_view name : {processes, servers, notable}) {
    const auto is_wanted = [&](const EventKind& kind) {
      return kind.file == name && matches(query.kinds(), kind.name);
    };
    if (!std::ranges::any_of(kinds, is_wanted)) continue;
    TRY(search(node_folder / "events" / name, query, found, last_place));
  }
  std::ranges::sort(found, {}, &Placed::place);
  const std::size_t kept =
      query.count() == 0 ? found.size() : std::min<std::size_t>(query.count(), found.size());
  remote::EventPage page;
  page.set_through_ns(last_place);
  for (Placed& one : std::span(found).last(kept)) *page.add_events() = std::move(one.event);
  return page;
}

}  // namespace perdure::node
