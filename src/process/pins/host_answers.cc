#include "process/pins/host_answers.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "calls/protocol.h"
#include "process/pins/loaded_files.h"
#include "process/pins/pins.h"

namespace perdure::process {
namespace {

using Grounds = host::ChangeWatch::Grounds;

constexpr std::size_t remembered_bytes_max = 16 << 20;
constexpr std::uint64_t hashed_source_bytes_max = 1 << 20;

/// Data changes too often, and is read too seldom, to repay a watch.
bool is_about_software(const calls::Operation& query) {
  constexpr std::array codes{host::query_stat, host::query_open, host::query_access,
                             host::query_read_link};
  constexpr std::array folders{"/usr/", "/lib/", "/lib64/", "/node_modules/"};
  // Further numbers start it at an open file, and an answer with its way has the time in it.
  if (std::ranges::count(codes, query.code()) == 0 || query.numbers_size() != 2 ||
      query.strings().empty() || (host::can_tell_way(query.code()) && query.numbers(1) == 1)) {
    return false;
  }
  constexpr std::string_view data_folder = "/var/lib";
  std::string_view path = query.strings(0);
  if (path.starts_with(data_folder)) path.remove_prefix(data_folder.size());
  return std::ranges::any_of(folders, [&](const char* folder) { return path.contains(folder); });
}

std::string key_of(const calls::Operation& query, const host::Viewer& viewer) {
  return fmt::format("{} {} {}", viewer.uid, viewer.gid, query.SerializeAsString());
}

HostAnswers::Answer with_pin(host::Reply reply, Pins& pins, std::uint64_t bytes_max) {
  if (!reply.to_pin) return {std::move(reply.outcome)};
  const auto failure = [](const Error& error) { return calls::refusal(error.code, error.message); };
  auto pin = pins.pin(reply.to_pin.get(), bytes_max);
  if (!pin) return {failure(pin.error())};
  if (*pin) return {std::move(reply.outcome), (*pin)->size, *pin};
  struct stat status{};
  if (::fstat(reply.to_pin.get(), &status) != 0) return {failure(Error{errno})};
  return {{}, status.st_size};
}

/// Another machine's copy of a module has another time, so only its bytes can show it unchanged.
host::Reply with_source_id(host::Reply reply, const calls::Operation& query,
                           const host::Viewer& viewer) {
  if (query.code() != host::query_stat || query.strings().empty() ||
      !stands_for_a_cache(query.strings(0))) {
    return reply;
  }
  const std::optional<LoadedFile> file = describe_file(reply.outcome);
  if (!file || file->size() > hashed_source_bytes_max) return reply;
  calls::Operation open = query;
  open.set_code(host::query_open);
  const host::Reply opened = host::answer(open, viewer);
  const std::optional<LoadedFile> same = describe_file(opened.outcome);
  if (!same || same->version() != file->version()) return reply;
  if (const Result<FileId> id = identify(opened.to_pin.get(), hashed_source_bytes_max))
    reply.outcome.add_strings(std::string(id->bytes()));
  return reply;
}

struct Look {
  HostAnswers::Answer answer;
  std::optional<Grounds> grounds;
  std::optional<Grounds> hidden;
};

}  // namespace

struct HostAnswers::Entry {
  calls::Outcome outcome;
  /// Set if it has pinned a file.
  std::optional<std::weak_ptr<const Pin>> pin;
  Grounds grounds;
};

HostAnswers::HostAnswers(io::Worker& worker, Pins& pins) : worker_(worker), pins_(pins) {}

HostAnswers::~HostAnswers() = default;

std::optional<HostAnswers::Answer> HostAnswers::recall(const calls::Operation& query,
                                                       const host::Viewer& viewer) {
  if (!watch_ || !is_about_software(query)) return std::nullopt;
  if (!watch_->catch_up()) forget_all();
  const auto found = entries_.find(key_of(query, viewer));
  if (found == entries_.end() || !knows_hidden()) return std::nullopt;
  const Entry& entry = *found->second;
  if (entry.grounds.hidden != hidden_->hidden || !watch_->still_hold(entry.grounds))
    return std::nullopt;
  if (!entry.pin) return Answer{entry.outcome};
  const std::shared_ptr<const Pin> pin = entry.pin->lock();
  return pin ? std::optional(Answer{entry.outcome, pin->size, pin}) : std::nullopt;
}

void HostAnswers::look(const calls::Operation& query, const host::Viewer& viewer,
                       std::uint64_t bytes_max, std::function<void(Answer)> done) {
  const bool is_software = is_about_software(query);
  if (is_software && !watch_) watch_ = host::ChangeWatch::create();
  const auto watch = is_software ? watch_ : nullptr;
  const bool lists_hidden = watch && !knows_hidden();
  const auto look = [=, &pins = pins_]() -> Look {
    const auto complete = [&](host::Reply reply) {
      return with_pin(with_source_id(std::move(reply), query, viewer), pins, bytes_max);
    };
    if (!watch) return {complete(host::answer(query, viewer))};
    host::ChangeWatch::WatchedReply reply = watch->answer(query, viewer);
    const bool has_file = static_cast<bool>(reply.to_pin);
    Look found{.grounds = std::move(reply.grounds)};
    found.answer = complete(std::move(static_cast<host::Reply&>(reply)));
    if (has_file && !found.answer.pin) found.grounds.reset();
    if (lists_hidden) found.hidden = watch->watch_hidden(viewer.hidden);
    return found;
  };
  auto remember = [this, key = watch ? key_of(query, viewer) : "",
                   weak = std::weak_ptr(watch)](Look& found) {
    if (bytes_ > remembered_bytes_max) forget_all();
    if (!watch_ || weak.lock() != watch_) return;
    if (found.hidden) hidden_ = std::move(found.hidden);
    if (!found.grounds) return;
    Entry entry{found.answer.outcome, std::nullopt, std::move(*found.grounds)};
    if (found.answer.pin) entry.pin = found.answer.pin;
    bytes_ += key.size() + sizeof entry + entry.outcome.ByteSizeLong() + entry.grounds.path.size();
    entries_[key] = std::make_unique<Entry>(std::move(entry));
  };
  worker_.compute(look, lifetime_.guard([remember, done = std::move(done)](Look found) {
    remember(found);
    done(std::move(found.answer));
  }));
}

bool HostAnswers::knows_hidden() const { return hidden_ && watch_->still_hold(*hidden_); }

void HostAnswers::forget_all() {
  hidden_.reset();
  entries_.clear();
  bytes_ = 0;
  worker_.run([watch = std::exchange(watch_, nullptr)]() mutable { watch.reset(); }, [] {});
}

}  // namespace perdure::process
