#include "kit/sqlite/seal_table.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/anchor.h"
#include "base/bulk_hash.h"

namespace perdure::kit::sqlite {
namespace {

/// The changes may take this much more than the whole table, before the file starts over.
constexpr std::uint64_t slack_bytes = 64 << 10;

/// Of a record. A later format must use other kinds.
struct Header {
  static constexpr std::uint32_t whole = 1;
  static constexpr std::uint32_t changes = 2;

  /// Of all that follows it.
  std::uint64_t checksum = 0;
  std::uint64_t hash = 0;
  std::uint32_t count = 0;
  std::uint32_t kind = 0;
  std::uint64_t previous_hash = 0;
  std::uint64_t size = 0;
};

std::uint64_t checksum_of(std::string_view record) {
  return bulk_hash64(record.substr(sizeof Header::checksum));
}

std::string encode(Header header, std::span<const std::byte> body) {
  header.size = body.size();
  std::string record(reinterpret_cast<const char*>(&header), sizeof header);
  record.append(reinterpret_cast<const char*>(body.data()), body.size());
  header.checksum = checksum_of(record);
  std::memcpy(record.data(), &header, sizeof header);
  return record;
}

template <typename Item>
std::vector<Item> items_in(std::string_view record) {
  std::vector<Item> items((record.size() - sizeof(Header)) / sizeof(Item));
  record.copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(Item), sizeof(Header));
  return items;
}

struct stat status_of(const Fd& file) {
  struct stat status{};
  ::fstat(file.get(), &status);
  return status;
}

}  // namespace

bool SealTable::is_file_current() const { return status_of(file_).st_nlink > 0; }

void SealTable::close() {
  file_ = {};
  end_ = 0;
  seals_.clear();
  reached_.reset();
}

void SealTable::seek(Commit commit) {
  const bool is_in_step = reached_ == std::exchange(sought_, commit);
  const auto finds_it = [&] {
    while (reached_ != commit && read_record()) {
    }
    return reached_ == commit;
  };
  if (is_in_step && is_file_current() && finds_it()) return;
  close();
  file_ = open_file(path_, O_RDWR).value_or(Fd());
  finds_it();
}

bool SealTable::read_record() {
  Header header;
  read_at(file_.get(), end_, sizeof header)
      .value_or("")
      .copy(reinterpret_cast<char*>(&header), sizeof header);
  const bool follows =
      reached_ ? header.kind == Header::changes && header.previous_hash == reached_->hash
               : header.kind == Header::whole;
  if (!follows || std::cmp_greater(header.size, status_of(file_).st_size)) return false;
  const auto record = read_at(file_.get(), end_, sizeof header + header.size);
  if (!record || record->size() < sizeof header || checksum_of(*record) != header.checksum)
    return false;
  if (header.kind == Header::whole) {
    seals_ = items_in<std::uint32_t>(*record);
  } else {
    apply(items_in<Change>(*record));
  }
  reached_ = {header.hash, header.count};
  end_ += record->size();
  return true;
}

void SealTable::apply(std::span<const Change> changes) {
  for (const auto [page, seal] : changes) {
    if (page >= seals_.size()) seals_.resize(page + 1);
    seals_[page] = seal;
  }
}

bool SealTable::allows(Change found) const {
  return reached_ != sought_ || found.page >= seals_.size() || seals_[found.page] == 0 ||
         seals_[found.page] == found.seal;
}

void SealTable::prepare(std::optional<Commit> next, std::span<const Change> changes) {
  if (!next || next == sought_) return remove();
  if (reached_ != sought_) return;
  if (!is_file_current() || end_ > 2 * std::span(seals_).size_bytes() + slack_bytes) {
    // With no room for that, it goes on in the old file.
    if (!write_whole(sought_) && !is_file_current()) return remove();
  }
  const Header header{.hash = next->hash,
                      .count = next->count,
                      .kind = Header::changes,
                      .previous_hash = sought_.hash};
  if (!write_at(file_.get(), end_, encode(header, std::as_bytes(changes)))) remove();
}

// Another commit may come to have the same first page, so a power cut must not bring this one back.
void SealTable::retract() {
  if (std::cmp_less_equal(status_of(file_).st_size, end_)) return;
  if (::ftruncate(file_.get(), static_cast<off_t>(end_)) != 0) return remove();
  sync();
}

void SealTable::rebuild(std::span<const Change> changes) {
  apply(changes);
  if (!write_whole(sought_)) remove();
}

Result<> SealTable::write_whole(Commit commit) {
  const std::string record =
      encode({.hash = commit.hash, .count = commit.count, .kind = Header::whole},
             std::as_bytes(std::span(seals_)));
  TRY(replace_file(path_, record));
  file_ = TRY(open_file(path_, O_RDWR));
  end_ = record.size();
  reached_ = commit;
  return {};
}

void SealTable::sync() {
  // Another connection may have replaced the file that this one has open.
  const auto file = open_file(path_, O_RDONLY);
  if (file && ::fdatasync(file->get()) != 0) remove();
}

void SealTable::remove() {
  close();
  if (::unlink(anchored(path_).c_str()) == 0) std::ignore = sync_folder(path_.parent_path());
}

}  // namespace perdure::kit::sqlite
