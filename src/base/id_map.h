#pragma once

#include <boost/container/devector.hpp>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

namespace perdure {

/// Sorted, in one block of memory, and cheap to change near either end. That suits IDs which are
/// issued in order and mostly end in order. Any change may move the other entries.
template <typename Key, typename Value>
using IdMap = boost::container::flat_map<Key, Value, std::less<>,
                                         boost::container::devector<std::pair<Key, Value>>>;
template <typename Key>
using IdSet = boost::container::flat_set<Key, std::less<>, boost::container::devector<Key>>;

}  // namespace perdure
