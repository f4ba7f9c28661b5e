#include "process/pins/host_file_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "calls/protocol.h"
#include "process/pins/loaded_files.h"
#include "process/pins/pins.h"

namespace perdure::process {
namespace {

/// A restart's processes mostly have the same files, so a long job is followed by a longer rest.
constexpr int rest_per_work = 10;
constexpr Duration rest_min = 20ms;
constexpr Duration rest_max = 1s;
constexpr Duration job_patience = 3s;
constexpr std::size_t contents_max = 16384;
constexpr std::size_t paths_named_max = 8;

/// One job's view of the host. It blocks.
class Survey {
 public:
  Survey(host::HiddenPaths hidden, std::map<std::uint64_t, std::uint64_t>& contents)
      : viewer_{.hidden = std::move(hidden)}, contents_(contents) {}

  std::vector<std::string> changed_of(const HostFileCheck::Request& request) {
    viewer_.uid = request.uid;
    viewer_.gid = request.gid;
    std::vector<std::string> changed;
    for (const LoadedFile& file : request.files) {
      const auto [verdict, is_new] =
          verdicts_.try_emplace({request.uid, request.gid, file.SerializeAsString()});
      if (is_new) verdict->second = has_changed(file);
      if (verdict->second) changed.push_back(file.path());
    }
    return changed;
  }

 private:
  /// False if the host cannot tell, as when the node has no descriptor to spare.
  bool has_changed(const LoadedFile& then) {
    const std::uint32_t query = then.has_content() ? host::query_open : host::query_stat;
    const host::Reply reply =
        host::answer(calls::make_operation(query, {1, 0}, {then.path(), "", ""}), viewer_);
    const std::optional<LoadedFile> now = describe_file(reply.outcome);
    if (!now) return std::ranges::count(std::array{0, ENOENT, ENOTDIR}, reply.outcome.error()) > 0;
    if (now->version() == then.version()) return false;
    if (now->size() != then.size()) return true;
    if (!then.has_content()) return now->modified_ns() != then.modified_ns();
    if (!contents_.contains(now->version())) {
      const Result<FileId> id = identify(reply.to_pin.get());
      if (!id) return false;
      if (contents_.size() == contents_max) contents_.clear();
      contents_[now->version()] = content_hash(*id);
    }
    return contents_.at(now->version()) != then.content();
  }

  host::Viewer viewer_;
  std::map<std::uint64_t, std::uint64_t>& contents_;
  std::map<std::tuple<uid_t, gid_t, std::string>, bool> verdicts_;
};

}  // namespace

void HostFileCheck::check(Request request, Done done) {
  requests_.push_back(std::move(request));
  waiters_.push_back(std::move(done));
  if (!rest_.is_set()) start_job();
}

void HostFileCheck::start_job() {
  if (requests_.empty()) return;
  rest_.set_after(job_patience);
  const auto contents = std::make_shared<Contents>(std::exchange(contents_, {}));
  worker_.compute(
      [requests = std::exchange(requests_, {}), hidden = hidden_, contents] {
        Survey survey(hidden, *contents);
        std::vector<std::vector<std::string>> changed;
        changed.reserve(requests.size());
        for (const Request& request : requests) changed.push_back(survey.changed_of(request));
        return changed;
      },
      lifetime_.guard([this, contents, waiters = std::exchange(waiters_, {}),
                       began = loop_.now()](auto changed) {
        contents_ = std::move(*contents);
        rest_.set_after(std::clamp(rest_per_work * (loop_.now() - began), rest_min, rest_max));
        for (std::size_t i = 0; i < waiters.size(); ++i) waiters[i](std::move(changed[i]));
      }));
}

std::string warning_of_changed(std::string_view kind, const std::vector<std::string>& paths) {
  const std::size_t named = std::min(paths.size(), paths_named_max);
  return fmt::format(
      "{} files that it has loaded have changed or gone: {}{}. It keeps what it read, so it may "
      "mix two versions. Restart or upgrade it; `run --bundle` keeps a folder as it was",
      kind, fmt::join(std::span(paths).first(named), ", "),
      named < paths.size() ? fmt::format(" and {} more", paths.size() - named) : "");
}

}  // namespace perdure::process
