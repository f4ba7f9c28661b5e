#include "site/foreign_names.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "names/bindings.h"
#include "names/cache.h"

namespace perdure::site {
namespace {

using Entries = std::vector<names::Entry>;

/// Enough for etcd to start beside this part. No restart may depend on it.
constexpr Duration control_patience = 15s;

bool has_names(const Part& part) { return part.kind == Kind::node || part.kind == Kind::names; }
Path mark_of(const Part& part) { return part.dir() / "last-key"; }

std::set<std::string> volumes_in(const Entries& entries) {
  std::set<std::string> volumes;
  for (const names::Entry& entry : entries) {
    volumes.insert(entry.volume());
    volumes.insert(entry.former_volumes().begin(), entry.former_volumes().end());
  }
  volumes.erase("");
  return volumes;
}

Result<Entries> read_bindings(const Context& context) {
  const auto control = context.control_store();
  for (const Instant deadline = context.loop->now() + control_patience;; context.run_for(100ms)) {
    auto bindings = context.wait_for<Entries>(
        [&](auto done) { names::list_bindings(*control, std::move(done)); });
    if (bindings || context.loop->now() >= deadline) return bindings;
  }
}

bool is_foreign(const Entries& table, const Entries& bindings) {
  const std::set<std::string> ours = volumes_in(bindings);
  return !ours.empty() && std::ranges::none_of(volumes_in(table), [&](const std::string& volume) {
    return ours.contains(volume);
  });
}

}  // namespace

Result<> drop_foreign_names(const Context& context, const Part& part) {
  if (!has_names(part)) return {};
  const Path mark = mark_of(part);
  const net::KeyIds keys = context.keys.held().ids();
  const std::string last = read_file(mark).value_or("");
  if (last == keys.in_use) return {};

  const Path file =
      part.dir() / (part.kind == Kind::node ? names::node_cache_name : names::replica_cache_name);
  const Entries table = TRY(names::open_cache(file)).entries;
  if (!last.empty() && !keys.holds(last) && !table.empty()) {
    const Result<Entries> bindings = read_bindings(context);
    if (!bindings) {
      spdlog::warn("{} is from before the site's key, and cannot be checked: {}", file.string(),
                   bindings.error().message);
      return {};
    }
    if (is_foreign(table, *bindings)) {
      spdlog::error("{} is another site's table of names; learning this site's", file.string());
      if (::unlink(file.c_str()) != 0) return fail_errno("cannot remove {}", file.string());
      TRY(sync_folder(part.dir()));
    }
  }
  // A part must start on a full disk.
  std::ignore = replace_file(mark, keys.in_use);
  return {};
}

Hold follow_keys(const Context& context, const Part& part) {
  if (!has_names(part)) return {};
  return context.keys.watch([keys = context.keys, mark = mark_of(part)] {
    std::ignore = replace_file(mark, keys.held().ids().in_use);
  });
}

}  // namespace perdure::site
