#include "store/wal/files.h"

#include <algorithm>
#include <charconv>

#include "store/wal/frame.h"

namespace perdure::store {
namespace {

constexpr std::size_t spare_files_max = 3;

}  // namespace

std::optional<WalFileName> WalFileName::parse(const std::string& text) {
  constexpr std::string_view prefix = "log-";
  if (!text.starts_with(prefix)) return std::nullopt;
  WalFileName name;
  const char* const end = text.data() + text.size();
  const char* const dash = std::from_chars(text.data() + prefix.size(), end, name.series).ptr;
  if (dash != end) std::from_chars(dash + 1, end, name.number);
  return name.text() == text ? std::optional(name) : std::nullopt;
}

std::string WalFileName::text() const { return fmt::format("log-{}-{}", series, number); }

WalWriter::WalWriter(io::Disk& disk, NodeId node, std::uint64_t file_bytes, WalLayout layout)
    : disk_(disk), node_(node), file_bytes_(file_bytes), layout_(std::move(layout)) {}

Result<WalWriter::Usage> WalWriter::write(disk::Batch& batch, std::uint64_t salt) {
  std::erase_if(layout_.spare, [&](const WalFile& file) {
    if (file.rotten) remove(file);
    return file.rotten;
  });
  const auto& live = layout_.live;
  batch.set_oldest_generation(live.empty() ? 0 : live.front().header.generation());
  const std::string payload = batch.SerializeAsString();
  const bool fits = open_ && offset_ + frame_bytes(payload.size()) <= file_bytes_;
  const Result<> written = fits ? append(payload) : begin_file(batch.number(), payload, salt);
  if (!written) {
    open_.reset();
    return std::unexpected(written.error());
  }
  retire_files(batch.oldest_needed());

  Usage usage{.files = live.size()};
  for (const WalFile& file : live) usage.bytes += file.bytes;
  if (live.size() > 1) usage.oldest_file_end = live[1].header.first_batch();
  return usage;
}

bool WalWriter::condemn(std::uint64_t generation) {
  const auto mark = [&](auto& files) {
    const auto found = std::ranges::find(files, generation,
                                         [](const auto& file) { return file.header.generation(); });
    if (found != files.end()) found->rotten = true;
    return found != files.end();
  };
  if (!mark(layout_.live) && !mark(layout_.spare)) return false;
  open_.reset();
  return true;
}

Result<> WalWriter::append(std::string_view payload) {
  const std::string frame = make_frame(payload, layout_.live.back().header.salt(), offset_);
  TRY(open_->write(offset_, frame));
  offset_ += frame.size();
  return open_->sync();
}

Result<> WalWriter::begin_file(std::uint64_t first_batch, std::string_view payload,
                               std::uint64_t salt) {
  const bool is_new = layout_.spare.empty();
  WalFile file = is_new ? WalFile{.name = layout_.next_name} : layout_.spare.back();
  if (is_new) {
    ++layout_.next_name.number;
  } else {
    layout_.spare.pop_back();
  }
  file.header.set_format(wal_format);
  file.header.set_node(node_.value());
  file.header.set_generation(++layout_.last_generation);
  file.header.set_first_batch(first_batch);
  file.header.set_salt(salt);

  Result<> filled = fill(file, is_new, payload);
  if (filled) {
    layout_.live.push_back(std::move(file));
  } else {
    std::ignore = disk_.remove(file.name.text());
  }
  return filled;
}

Result<> WalWriter::fill(WalFile& file, bool is_new, std::string_view payload) {
  open_ = TRY(is_new ? disk_.create(file.name.text()) : disk_.open(file.name.text()));
  const std::string frames = make_frame(file.header.SerializeAsString(), 0, 0) +
                             make_frame(payload, file.header.salt(), sector_bytes);
  offset_ = frames.size();
  if (file.bytes < file_bytes_) TRY(open_->reserve(file_bytes_));
  file.bytes = std::max({file.bytes, file_bytes_, offset_});
  TRY(open_->write(0, frames));
  TRY(open_->sync());
  // Even a spare's name may not be durable, if it was created just before a crash.
  return disk_.sync();
}

void WalWriter::remove(const WalFile& file) {
  std::ignore = disk_.remove(file.name.text());
  // If a power cut brought it back, the next start would take the whole log for damaged.
  if (file.rotten) std::ignore = disk_.sync();
}

void WalWriter::retire_files(std::uint64_t oldest_needed) {
  auto& live = layout_.live;
  for (; live.size() > 1 && live[1].header.first_batch() <= oldest_needed; live.pop_front()) {
    if (layout_.spare.size() < spare_files_max && live.front().bytes <= file_bytes_ &&
        !live.front().rotten) {
      layout_.spare.push_back(live.front());
    } else {
      remove(live.front());
    }
  }
}

}  // namespace perdure::store
