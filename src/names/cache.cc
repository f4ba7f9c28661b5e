#include "names/cache.h"

#include <spdlog/spdlog.h>

#include "base/anchor.h"
#include "base/formats.h"
#include "base/hash.h"

namespace perdure::names {
namespace {

constexpr std::uint32_t cache_version = 1;
/// A save takes about 1 µs for each row, so a table that keeps changing costs 2% of a core.
constexpr Duration rest_per_row = 50us;
constexpr Duration rest_max = 500ms;

std::string checksum_of(std::string_view body) {
  const std::uint64_t sum = hash64(body);
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

Result<Cache> load_cache(const Path& file) {
  const auto bytes = read_file(file);
  if (!bytes) return Cache();
  const std::string body = bytes->substr(std::min(bytes->size(), sizeof(std::uint64_t)));
  Cache cache;
  if (!bytes->starts_with(checksum_of(body)) || !cache.ParseFromString(body)) {
    spdlog::warn("{} is damaged; rebuilding it", file.string());
    return Cache();
  }
  TRY(check_format(file.string(), cache.version(), cache_version));
  return cache;
}

Result<> save_cache(const Path& file, const SiteIdSource& site, std::vector<Entry> entries) {
  Cache cache;
  cache.set_version(cache_version);
  cache.set_site(site().value());
  for (Entry& entry : entries) *cache.add_entries() = std::move(entry);
  const std::string body = cache.SerializeAsString();
  return replace_file(file, checksum_of(body) + body);
}

}  // namespace

Result<Cached> open_cache(const Path& file, SiteIdSource site) {
  Cache cache = TRY(load_cache(file));
  const SiteId saved{cache.site()};
  if (!site) site = [saved] { return saved; };
  if (saved != SiteId{} && saved != site() && !cache.entries().empty()) {
    TRY(set_cache_aside(file, saved));
    cache.Clear();
  }
  return Cached{.entries = {cache.entries().begin(), cache.entries().end()},
                .save = std::bind_front(save_cache, file, site),
                .site = site,
                .lacked_site = saved == SiteId{}};
}

Result<> set_cache_aside(const Path& file, SiteId site) {
  const Path aside = Path(file) += "." + hex_of(site);
  spdlog::error("{} is another site's table of names, and is now {}; learning this site's",
                file.string(), aside.filename().string());
  if (::rename(anchored(file).c_str(), anchored(aside).c_str()) != 0)
    return fail_errno("cannot move {}", file.string());
  return sync_folder(file.parent_path());
}

Saver::Saver(io::Loop& loop, const Table& table, Duration delay, Cached::Save save)
    : loop_(loop),
      table_(table),
      delay_(delay),
      save_(std::move(save)),
      worker_(loop.make_worker("names-cache", 1)) {}

void Saver::save_soon() {
  unsaved_ = true;
  if (timer_) return;
  timer_ = loop_.after(std::max(delay_, rested_at_ - loop_.now()), [this] {
    rested_at_ = loop_.now() + std::min<Duration>(rest_per_row * table_.rows().size(), rest_max);
    unsaved_ = false;
    worker_->compute(
        [this, entries = table_.entries()]() mutable { return save_(std::move(entries)); },
        [this](const Result<>& saved) {
          timer_ = {};
          if (unsaved_) save_soon();
          if (!saved) spdlog::warn("{}", saved.error().message);
        });
  });
}

}  // namespace perdure::names
