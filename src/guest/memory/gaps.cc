#include "guest/memory/gaps.h"

#include <algorithm>
#include <ext/pb_ds/assoc_container.hpp>
#include <ext/pb_ds/tree_policy.hpp>

namespace perdure::guest {
namespace {

using image::Address;
using image::Range;

struct ByEnd {
  bool operator()(Range one, Range other) const { return one.end < other.end; }
};

/// Keeps in each node the size of the largest gap at or under it.
template <typename ConstNode, typename Node, typename Compare, typename Allocator>
struct LargestGap {
  using metadata_type = std::uint64_t;  // NOLINT(readability-identifier-naming)

  void operator()(Node node, ConstNode none) const {
    std::uint64_t largest = (*node)->size();
    for (const Node child : {node.get_l_child(), node.get_r_child()}) {
      if (child != none) largest = std::max(largest, child.get_metadata());
    }
    const_cast<std::uint64_t&>(node.get_metadata()) = largest;
  }
};

}  // namespace

struct Gaps::Tree
    : __gnu_pbds::tree<Range, __gnu_pbds::null_type, ByEnd, __gnu_pbds::rb_tree_tag, LargestGap> {
  [[nodiscard]] std::optional<Address> search(node_const_iterator node, std::uint64_t size,
                                              Range bounds) const {
    if (node == node_end() || node.get_metadata() < size) return std::nullopt;
    const Range gap = **node;
    if (gap.end < bounds.end) {
      if (const auto higher = search(node.get_r_child(), size, bounds)) return higher;
    }
    const Range part{std::max(gap.start, bounds.start), std::min(gap.end, bounds.end)};
    if (part.start < part.end && part.size() >= size) return part.end - size;
    return gap.start > bounds.start ? search(node.get_l_child(), size, bounds) : std::nullopt;
  }
};

Gaps::Gaps() : tree_(std::make_unique<Tree>()) { tree_->insert({0, UINT64_MAX}); }
Gaps::Gaps(const Gaps& other) : tree_(std::make_unique<Tree>(*other.tree_)) {}
Gaps::~Gaps() = default;

Gaps& Gaps::operator=(const Gaps& other) {
  if (this != &other) *tree_ = *other.tree_;
  return *this;
}

void Gaps::fill(Range range) {
  for (auto next = tree_->upper_bound({.end = range.start});
       next != tree_->end() && next->start < range.end;) {
    const Range gap = *next;
    next = tree_->erase(next);
    if (gap.start < range.start) tree_->insert({gap.start, range.start});
    if (gap.end > range.end) tree_->insert({range.end, gap.end});
  }
}

void Gaps::free(Range range) {
  for (auto next = tree_->lower_bound({.end = range.start});
       next != tree_->end() && next->start <= range.end; next = tree_->erase(next)) {
    range = {std::min(range.start, next->start), std::max(range.end, next->end)};
  }
  tree_->insert(range);
}

std::optional<Address> Gaps::find(std::uint64_t size, Range bounds) const {
  return tree_->search(tree_->node_begin(), size, bounds);
}

}  // namespace perdure::guest
