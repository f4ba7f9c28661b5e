#include "kit/copies/losses.h"

#include <sstream>

#include "base/presence.h"

namespace perdure::kit::copies {
namespace {

Path file_in(const Folder& folder) { return folder.path() / Losses::file_name; }

}  // namespace

Result<Losses> Losses::read(const Folder& folder) {
  return parse(TRY(read_if_present(file_in(folder))).value_or(""));
}

Losses Losses::of(const Folder& folder) { return read(folder).value_or(Losses()); }

Losses Losses::parse(const std::string& text) {
  Losses losses;
  std::istringstream lines(text);
  Block first;
  for (std::uint64_t length = 0; lines >> first.object >> first.number >> length;) {
    losses.runs_.emplace(first, length);
  }
  return losses;
}

bool Losses::has(Block block) const {
  const auto next = runs_.upper_bound(block);
  if (next == runs_.begin()) return false;
  const auto& [first, length] = *std::prev(next);
  return first.object == block.object && block.number - first.number < length;
}

bool Losses::has_all_of(const Losses& other) const {
  return std::ranges::all_of(other.blocks(), std::bind_front(&Losses::has, this));
}

std::vector<Block> Losses::blocks() const {
  std::vector<Block> blocks;
  for (const auto& [first, length] : runs_) {
    for (std::uint64_t step = 0; step < length; ++step) {
      blocks.push_back({first.object, first.number + step});
    }
  }
  return blocks;
}

void Losses::add(Block block) {
  if (has(block)) return;
  if (block.number > 0 && has({block.object, block.number - 1})) {
    ++std::prev(runs_.upper_bound(block))->second;
  } else {
    runs_[block] = 1;
  }
}

bool Losses::remove(Block first, std::uint64_t end) {
  if (first.number >= end) return false;
  bool had_any = false;
  auto run = runs_.upper_bound(first);
  if (has(first)) --run;
  for (; run != runs_.end() && run->first < Block{first.object, end}; had_any = true) {
    const auto [start, length] = *run;
    run = runs_.erase(run);
    if (start < first) runs_[start] = first.number - start.number;
    if (start.number + length > end) runs_[{first.object, end}] = start.number + length - end;
  }
  return had_any;
}

std::string Losses::text() const {
  std::string text;
  for (const auto& [first, length] : runs_) {
    text += fmt::format("{} {} {}\n", first.object, first.number, length);
  }
  return text;
}

std::string Losses::summary() const {
  if (runs_.empty()) return "";
  std::uint64_t blocks = 0;
  for (const auto& [first, length] : runs_) blocks += length;
  return fmt::format("{} KiB of its files are damaged in every copy, and reading them gives EIO",
                     4 * blocks);
}

Result<> Losses::save(const Folder& folder) const {
  const Result<Losses> saved = read(folder);
  return saved && saved->runs_ == runs_ ? Result<>() : replace_file(file_in(folder), text());
}

}  // namespace perdure::kit::copies
