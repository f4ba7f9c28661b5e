#include "lab/workload/heap.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/hash.h"

namespace perdure::lab {
namespace {

constexpr std::size_t page_kib = Heap::page_bytes / 1024;

char* first_page(char* storage) {
  return storage + (-reinterpret_cast<std::uintptr_t>(storage) % Heap::page_bytes);
}

}  // namespace

Heap::Heap(const ProcessPlan& plan, Chance& chance)
    : pages_(std::max<std::size_t>(1, std::llround(chance.draw(plan.heap_kib) / page_kib))),
      random_bytes_(std::clamp<std::size_t>(std::ceil(page_bytes / plan.heap_compressibility),
                                            sizeof(std::uint64_t), page_bytes)),
      storage_(std::make_unique_for_overwrite<char[]>((pages_ + 1) * page_bytes)),
      first_(first_page(storage_.get())) {
  const std::size_t runs = (pages_ + run_pages - 1) / run_pages;
  std::size_t wanted = std::max<std::size_t>(1, std::llround(runs * plan.working_set_share));
  bool working = false;
  for (std::size_t page = 0; page < pages_; ++page) {
    if (page % run_pages == 0) {
      working = chance.below(runs - page / run_pages) < wanted;
      if (working) --wanted;
    }
    fill(page, chance);
    (working ? working_tally_ : idle_tally_) += digest(page);
    if (working) working_pages_.push_back(page);
  }
}

void Heap::rewrite(std::size_t pages, Chance& chance) {
  for (std::size_t i = 0; i < pages; ++i) {
    const std::size_t page = working_pages_[chance.below(working_pages_.size())];
    working_tally_ -= digest(page);
    fill(page, chance);
    working_tally_ += digest(page);
  }
}

Heap::Reading Heap::read_working_set() const {
  std::uint64_t sum = 0;
  for (const std::size_t page : working_pages_) sum += digest(page);
  return {sum - working_tally_, static_cast<std::uint32_t>(working_pages_.size() * page_kib)};
}

Heap::Reading Heap::read_everything() const {
  std::uint64_t sum = 0;
  for (std::size_t page = 0; page < pages_; ++page) sum += digest(page);
  return {sum - working_tally_ - idle_tally_, static_cast<std::uint32_t>(pages_ * page_kib)};
}

std::uint64_t Heap::digest(std::size_t page) const {
  // The page's number goes in, so that two pages cannot change places unnoticed.
  return hash64(page, hash64({first_ + page * page_bytes, page_bytes}));
}

void Heap::fill(std::size_t page, Chance& chance) {
  const std::span<char> whole = bytes().subspan(page * page_bytes, page_bytes);
  chance.fill(whole.first(random_bytes_));
  std::ranges::fill(whole.subspan(random_bytes_), '\0');
}

}  // namespace perdure::lab
