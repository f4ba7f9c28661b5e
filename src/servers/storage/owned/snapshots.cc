#include "servers/storage/owned/snapshots.h"

#include <algorithm>

#include "servers/storage/owned/volume.h"

namespace perdure::servers::storage::owned {
namespace {

constexpr std::int64_t block_bytes = 64 << 10;
/// A write may save its blocks in each.
constexpr std::size_t versions_max = 16;

}  // namespace

Snapshots::Snapshots(kit::sqlite::Database& database, Volume& volume)
    : database_(database), volume_(volume) {
  database_.on_undo([this] { bases_.reset(); });
}

const std::set<std::uint64_t>& Snapshots::bases() {
  if (!bases_) {
    std::set<std::uint64_t> found;
    database_.each<std::uint64_t>("SELECT base FROM snapshots",
                                  [&](std::uint64_t base) { found.insert(base); });
    bases_ = std::move(found);
  }
  return *bases_;
}

bool Snapshots::has_any(const Attributes& file) { return bases().contains(file.object); }

std::optional<std::uint64_t> Snapshots::base_of(ObjectId id, const Attributes& node) {
  if (node.links > 0 || bases().empty()) return std::nullopt;
  return database_.value<std::uint64_t>("SELECT base FROM snapshots WHERE node = ?", id);
}

std::vector<std::tuple<ObjectId>> Snapshots::snapshots_of(const Attributes& file) {
  return database_.rows<ObjectId>("SELECT node FROM snapshots WHERE base = ?", file.object);
}

std::set<std::int64_t> Snapshots::saved_blocks(ObjectId snapshot, std::int64_t from,
                                               std::int64_t to) {
  std::set<std::int64_t> starts;
  database_.each<std::int64_t>(
      "SELECT start FROM saved_blocks WHERE node = ? AND start > ? AND start < ?",
      [&](std::int64_t start) { starts.insert(start); }, snapshot, from - block_bytes, to);
  return starts;
}

Result<Node> Snapshots::take(const Node& file, std::int64_t now_ns) {
  if (base_of(file.id, file)) return file;
  const auto current = database_.value<ObjectId>(
      "SELECT node FROM snapshots WHERE base = ? AND is_current", file.object);
  if (current) return volume_.find(*current);
  if (snapshots_of(file).size() >= versions_max)
    return fail(EAGAIN, "{} versions of the file are mapped", versions_max);

  Node snapshot = volume_.make(S_IFREG | S_IRUSR, now_ns);
  if (file.size <= Contents::small_bytes_max) {
    TRY(volume_.contents().write(snapshot, 0, TRY(read(file, 0, file.size))));
  } else {
    database_.defer("INSERT INTO snapshots VALUES (?, ?, 1, 0)", snapshot.id, file.object);
    bases_.reset();
  }
  snapshot.size = file.size;
  volume_.nodes().save(snapshot.id, snapshot);
  return snapshot;
}

Result<std::string> Snapshots::read(const Node& node, std::int64_t offset, std::int64_t count_max) {
  Contents& contents = volume_.contents();
  const std::optional<std::uint64_t> base = base_of(node.id, node);
  if (!base) return contents.read(node, offset, count_max);
  std::string bytes = TRY(contents.read({.object = *base, .size = node.size}, offset, count_max));
  if (bytes.empty()) return bytes;
  const std::int64_t end = offset + std::ssize(bytes);
  for (const std::int64_t start : saved_blocks(node.id, offset, end)) {
    const std::int64_t from = std::max(start, offset);
    const std::int64_t count = std::min(start + block_bytes, end) - from;
    bytes.replace(from - offset, count, TRY(contents.read(node, from, count)));
  }
  return bytes;
}

Result<> Snapshots::before_change(const Attributes& file, std::int64_t offset, std::int64_t count) {
  if (!has_any(file)) return {};
  Contents& contents = volume_.contents();
  for (const auto& [id] : snapshots_of(file)) {
    const Node snapshot = TRY(volume_.find(id));
    const std::int64_t end = std::min(offset + count, snapshot.size);
    if (offset >= end) continue;
    const std::set<std::int64_t> saved = saved_blocks(id, offset, end);
    for (std::int64_t start = offset - offset % block_bytes; start < end; start += block_bytes) {
      if (saved.contains(start)) continue;
      const Attributes base{.object = file.object, .size = snapshot.size};
      TRY(contents.write(snapshot, start, TRY(contents.read(base, start, block_bytes))));
      database_.defer("INSERT INTO saved_blocks VALUES (?, ?)", id, start);
    }
  }
  database_.defer("UPDATE snapshots SET is_current = 0 WHERE base = ?", file.object);
  return {};
}

Result<> Snapshots::resize(Attributes& file, std::int64_t size) {
  Contents& contents = volume_.contents();
  const std::int64_t cut = std::max<std::int64_t>(file.size - size, 0);
  if (has_any(file) && cut > 0 && size <= saved_bytes_max) {
    const std::string left = TRY(contents.read(file, 0, size));
    leave_base(file);
    file.object = volume_.nodes().draw_number();
    return contents.write({.object = file.object}, 0, left);
  }
  if (has_any(file) && cut > saved_bytes_max)
    return fail(ETXTBSY, "a process maps this file; write a new one, and rename that");
  TRY(before_change(file, size, cut));
  return contents.resize(file, size);
}

void Snapshots::leave_base(const Attributes& file) {
  database_.defer("UPDATE snapshots SET is_current = 0, has_lost_file = 1 WHERE base = ?",
                  file.object);
}

void Snapshots::remove(ObjectId id, const Attributes& node) {
  if (has_any(node)) return leave_base(node);
  volume_.contents().remove(node);
  const std::optional<std::uint64_t> object = base_of(id, node);
  if (!object) return;
  const bool has_lost_file =
      database_.value<int>("SELECT has_lost_file FROM snapshots WHERE node = ?", id) == 1;
  database_.defer("DELETE FROM snapshots WHERE node = ?", id);
  database_.defer("DELETE FROM saved_blocks WHERE node = ?", id);
  bases_.reset();
  const Attributes base{.object = *object, .size = node.size};
  if (has_lost_file && !has_any(base)) volume_.contents().remove(base);
}

}  // namespace perdure::servers::storage::owned
