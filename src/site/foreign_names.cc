#include "site/foreign_names.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/hash.h"
#include "names/bindings.h"
#include "names/cache.h"
#include "names/replica/recall.h"

namespace perdure::site {
namespace {

using Entries = std::vector<names::Entry>;

/// Enough for etcd to start beside this part. No restart in place may depend on it.
constexpr Duration control_patience = 15s;
/// A folder is nearly always the site's own if it has its key, or no mark, as in release 0.1.0.
constexpr Duration short_patience = 3s;

Path mark_of(const Part& part) { return part.dir() / "last-key"; }

/// Two sites may share a key, but not a folder on one machine.
std::string place_of(const Part& part) {
  std::error_code ignored;
  const Path folder = std::filesystem::canonical(part.dir(), ignored);
  return fmt::format("{:x}", hash64(read_file("/etc/machine-id").value_or("") + folder.native()));
}

/// A part must start on a full disk.
void write_mark(const Path& mark, const std::string& key_id, const std::string& place) {
  std::ignore = replace_file(mark, fmt::format("{} {}", key_id, place));
}

bool was_used(const Site& site, const std::string& id) {
  return !id.empty() && std::ranges::all_of(id, ::isxdigit) &&
         ::access((used_keys_of(site) / id).c_str(), F_OK) == 0;
}

/// A part must start on a full or read-only disk.
void note_use(const Path& used_keys, const std::string& id) {
  std::ignore = make_folders(used_keys);
  if (open_file(used_keys / id, O_WRONLY | O_CREAT | O_EXCL)) std::ignore = sync_folder(used_keys);
}

std::set<std::string> volumes_in(const Entries& entries) {
  std::set<std::string> volumes;
  for (const names::Entry& entry : entries) {
    volumes.insert(entry.volume());
    volumes.insert(entry.former_volumes().begin(), entry.former_volumes().end());
  }
  volumes.erase("");
  return volumes;
}

/// With no patience given, it tries until it succeeds. Other replicas soon fill an empty store.
Result<Entries> read_bindings(const Context& context, std::optional<Duration> patience) {
  const auto control = context.control_store();
  const Instant began = context.loop->now();
  for (bool is_first = true;; is_first = false) {
    auto bindings = context.wait_for<Entries>(
        [&](auto done) { names::list_bindings(*control, std::move(done)); });
    const Duration waited = context.loop->now() - began;
    if (bindings ? !bindings->empty() || waited >= short_patience
                 : patience && waited >= *patience) {
      return bindings;
    }
    if (is_first && !bindings) {
      spdlog::warn("the table of names may be another site's, and waits for the control store: {}",
                   bindings.error().message);
    }
    context.run_for(100ms);
  }
}

/// From the control store, or failing that from the tables of most nodes. Never empty.
Result<Entries> find_bindings(const Context& context, std::optional<Duration> patience) {
  Entries recalled;
  const names::Recall recall(*context.loop, *context.network, context.site.addresses_of(Kind::node),
                             [&](const names::Batch& batch) {
                               recalled.insert(recalled.end(), batch.entries().begin(),
                                               batch.entries().end());
                             });
  Result<Entries> bindings = read_bindings(context, patience);
  if (bindings && !bindings->empty()) return bindings;
  if (recall.is_done() && !recalled.empty()) return recalled;
  return bindings ? fail(ENOENT, "the control store has no bindings") : bindings;
}

bool is_foreign(const Entries& table, const Entries& bindings) {
  const std::set<std::string> ours = volumes_in(bindings);
  return !ours.empty() && std::ranges::none_of(volumes_in(table), [&](const std::string& volume) {
    return ours.contains(volume);
  });
}

Result<> drop_foreign_names(const Context& context, const Part& part) {
  const Path mark = mark_of(part);
  const net::KeyIds keys = context.keys.held().ids();
  const std::string place = place_of(part);
  std::string last;
  std::string last_place;
  std::istringstream(read_file(mark).value_or("")) >> last >> last_place;
  note_use(used_keys_of(context.site), keys.in_use);
  if (last == keys.in_use && last_place == place) return {};

  const Path file =
      part.dir() / (part.kind == Kind::node ? names::node_cache_name : names::replica_cache_name);
  const Entries table = TRY(names::open_cache(file)).entries;
  const bool has_moved = !last_place.empty() && last_place != place;
  const bool knows_key = !last.empty() && (keys.holds(last) || was_used(context.site, last));
  if ((has_moved || !knows_key) && !table.empty()) {
    std::optional patience = last.empty() || knows_key ? short_patience : control_patience;
    // A node's store must not wait for etcd, and only a replica that has no table takes a node's.
    if (has_moved && part.kind == Kind::names) patience.reset();
    const Result<Entries> bindings = find_bindings(context, patience);
    // It may be the last record of the bindings, so it never goes unchecked.
    if (!bindings) {
      spdlog::warn("{} cannot be checked: {}", file.string(), bindings.error().message);
      return {};
    }
    if (is_foreign(table, *bindings)) {
      spdlog::error("{} is another site's table of names; learning this site's", file.string());
      if (::unlink(file.c_str()) != 0) return fail_errno("cannot remove {}", file.string());
      TRY(sync_folder(part.dir()));
    }
  }
  write_mark(mark, keys.in_use, place);
  return {};
}

}  // namespace

Result<Hold> guard_names(const Context& context, const Part& part) {
  TRY(drop_foreign_names(context, part));
  return context.keys.watch([keys = context.keys, mark = mark_of(part), place = place_of(part),
                             used = used_keys_of(context.site)] {
    note_use(used, keys.held().ids().in_use);
    write_mark(mark, keys.held().ids().in_use, place);
  });
}

}  // namespace perdure::site
