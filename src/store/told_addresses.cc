#include "store/told_addresses.h"

#include <spdlog/spdlog.h>

#include "store/name_files.h"

namespace perdure::store {
namespace {

/// The node's number, "=" and its address follow.
constexpr std::string_view prefix = "address-";

}  // namespace

ToldAddresses::ToldAddresses(io::Loop& loop, io::Disk& disk, std::span<const std::string> files)
    : loop_(loop), disk_(disk) {
  for (const std::string& name : names_after(prefix, files)) {
    const std::size_t equals = name.find('=');
    const auto node = number_in(name.substr(0, equals));
    const auto address = io::Address::parse(name.substr(equals + 1));
    if (node && address) saved_.emplace(*node, *address);
  }
}

void ToldAddresses::recall(NodeId node, std::map<NodeId, io::Address>& known) {
  const auto saved = saved_.find(node);
  if (saved != saved_.end() && known.insert(*saved).second) in_doubt_.insert(node);
}

void ToldAddresses::note(NodeId node, const io::Address& address) {
  settle(node);
  if (!worker_) worker_ = loop_.make_worker("addresses", 1);
  worker_->compute(
      [&disk = disk_, node, text = address.text()] {
        return keep_names(disk, fmt::format("{}{}=", prefix, node.value()), {text});
      },
      [](const Result<>& saved) {
        if (!saved) spdlog::warn("cannot note a node's address: {}", saved.error().message);
      });
}

}  // namespace perdure::store
