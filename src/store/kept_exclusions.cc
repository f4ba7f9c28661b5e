#include "store/kept_exclusions.h"

#include <spdlog/spdlog.h>

#include "store/name_files.h"

namespace perdure::store {
namespace {

constexpr const char* drained_prefix = "drained-node-";
constexpr const char* retired_prefix = "retired-node-";
/// Then NUMBER=AILMENT.
constexpr const char* quarantined_prefix = "quarantined-node-";
constexpr const char* version_prefix = "exclusions-";

Exclusions exclusions_among(std::span<const std::string> files) {
  Exclusions exclusions;
  for (const auto& [prefix, nodes] : {std::pair(drained_prefix, &exclusions.drained),
                                      std::pair(retired_prefix, &exclusions.retired)}) {
    for (const std::string& name : names_after(prefix, files)) {
      if (const auto number = number_in(name)) nodes->emplace(*number);
    }
  }
  for (const std::string& name : names_after(quarantined_prefix, files)) {
    const std::size_t equals = name.find('=');
    const auto number = number_in(name.substr(0, equals));
    Ailment ailment{};
    if (number && Ailment_Parse(name.substr(equals + 1), &ailment)) {
      exclusions.quarantined[NodeId{*number}] = ailment;
    }
  }
  for (const std::string& name : names_after(version_prefix, files)) {
    exclusions.version = std::max(exclusions.version, number_in(name).value_or(0));
  }
  return exclusions;
}

Result<> save(io::Disk& disk, const Exclusions& exclusions) {
  for (const auto& [prefix, nodes] : {std::pair(drained_prefix, &exclusions.drained),
                                      std::pair(retired_prefix, &exclusions.retired)}) {
    std::set<std::string> names;
    for (const NodeId node : *nodes) names.insert(std::to_string(node.value()));
    TRY(keep_names(disk, prefix, names));
  }
  std::set<std::string> sick;
  for (const auto& [node, ailment] : exclusions.quarantined) {
    sick.insert(fmt::format("{}={}", node.value(), Ailment_Name(ailment)));
  }
  TRY(keep_names(disk, quarantined_prefix, sick));
  // Last, so that it never vouches for older lists.
  return keep_names(disk, version_prefix, {std::to_string(exclusions.version)});
}

std::set<NodeId> drained_by(const Exclusions& exclusions) {
  std::set<NodeId> nodes = exclusions.drained;
  for (const auto& [node, ailment] : exclusions.quarantined) nodes.insert(node);
  return nodes;
}

}  // namespace

KeptExclusions::KeptExclusions(io::Loop& loop, io::Disk& disk, std::span<const std::string> files)
    : loop_(loop),
      disk_(disk),
      exclusions_(exclusions_among(files)),
      drained_(drained_by(exclusions_)),
      saved_version_(exclusions_.version) {}

bool KeptExclusions::take(const AdminRequest& request) {
  if (!request.has_drained() || request.exclusions_version() < exclusions_.version) return false;
  const auto& drained = request.drained().nodes();
  Exclusions exclusions{request.exclusions_version(),
                        std::set<NodeId>(drained.begin(), drained.end()),
                        std::set<NodeId>(request.retired().begin(), request.retired().end()),
                        quarantine_in(request.quarantined())};
  if (exclusions == exclusions_) return false;
  exclusions_ = std::move(exclusions);
  drained_ = drained_by(exclusions_);
  if (!worker_) worker_ = loop_.make_worker("exclusions", 1);
  worker_->compute([&disk = disk_, exclusions = exclusions_] { return save(disk, exclusions); },
                   [this, version = exclusions_.version](const Result<>& saved) {
                     // A drain must be possible because of a failing disk, too.
                     saved_version_ = version;
                     if (saved) return;
                     spdlog::warn("cannot note which nodes are drained or retired: {}",
                                  saved.error().message);
                   });
  return true;
}

void KeptExclusions::describe(AdminReply& reply) const {
  for (const NodeId node : exclusions_.drained) reply.add_drained(node.value());
  for (const NodeId node : exclusions_.retired) reply.add_retired(node.value());
  *reply.mutable_quarantined() = field_of(exclusions_.quarantined);
  reply.set_exclusions_version(exclusions_.version);
  reply.set_is_saving_exclusions(saved_version_ != exclusions_.version);
}

}  // namespace perdure::store
