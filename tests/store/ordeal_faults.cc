// What an Ordeal can do to its site.

#include <ranges>

#include "tests/store/blobs_on_disk.h"
#include "tests/store/ordeal.h"

namespace perdure::store::testing {

std::span<const Ordeal::Fault> Ordeal::faults() const {
  static constexpr auto all = std::to_array<Fault>({
      {"start a stopped node", &Ordeal::start},
      {"heal the network", &Ordeal::heal},
      {"kill", &Ordeal::kill},
      {"cut power", &Ordeal::cut_power},
      {"lose a machine", &Ordeal::lose_machine},
      {"crash in mid-write", &Ordeal::crash_during_io},
      {"cut the site's power", &Ordeal::cut_all_power},
      {"pause", &Ordeal::pause},
      {"step the clock", &Ordeal::step_clock},
      {"isolate", &Ordeal::isolate},
      {"cut one way", &Ordeal::cut_one_way},
      {"delay one way", &Ordeal::delay_one_way},
      {"slow the disk", &Ordeal::slow_disk},
      {"fill or free the disk", &Ordeal::fill_disk},
      {"leave little room on the disk", &Ordeal::crowd_disk},
      {"write a secret", &Ordeal::tell_secret},
      {"fail syncs", &Ordeal::fail_syncs},
      {"wipe the disk", &Ordeal::wipe_disk},
      {"roll the disk back", &Ordeal::roll_back_disk},
      {"rot the log of a stopped node", &Ordeal::rot_log_while_off},
      {"rot the log of a running node", &Ordeal::rot_log},
      {"damage two disks at once", &Ordeal::damage_two_disks},
      {"fail reads during a start", &Ordeal::start_unable_to_read},
      {"rot a blob", &Ordeal::rot_blob},
      {"change members", &Ordeal::change_members},
      {"change members", &Ordeal::change_members},
      {"hand over", &Ordeal::hand_over},
      {"retire or reinstate a node", &Ordeal::retire},
      {"kill or stall a coordinator", &Ordeal::upset_coordinator},
      {"stop, wipe or roll back the control store", &Ordeal::upset_control_store},
      {"mend everything", &Ordeal::mend},
      {"lose two members", &Ordeal::lose_two_members},
      {"cut two members off", &Ordeal::cut_off_two_members},
      {"swap the members that use the spares for the other two", &Ordeal::swap_halves},
  });
  return std::span(all).first(all.size() - (has_spares_ ? 0 : 3));
}

bool Ordeal::start(std::size_t node) {
  if (site_.machine(node).running()) return false;
  site_.start(node);
  if (node == damaged_) rotten_logs_.clear();
  if (const auto& refusal = site_.node(node).refusal())
    site_.violations.push_back(refusal->message);
  return true;
}

void Ordeal::maybe_start_soon(std::size_t node) {
  if (chance_.percent(20)) return;
  const Duration delay = chance_.between({}, chance_.percent(50) ? 10ms : 1500ms);
  site_.world.clock.after(delay, [this, node] { start(node); });
}

bool Ordeal::heal(std::size_t /*node*/) {
  site_.world.fabric.heal();
  return true;
}

bool Ordeal::kill(std::size_t node) {
  const bool ran = site_.machine(node).running();
  site_.machine(node).kill();
  maybe_start_soon(node);
  return ran;
}

bool Ordeal::lose_machine(std::size_t node) {
  const bool ran = site_.machine(node).running();
  site_.machine(node).cut_power();
  return ran;
}

bool Ordeal::cut_power(std::size_t node) {
  maybe_start_soon(node);
  return lose_machine(node);
}

bool Ordeal::crash_during_io(std::size_t node) {
  if (!site_.machine(node).running()) return false;
  site_.machine(node).crash_during_io(chance_.below(12), chance_.percent(60));
  maybe_start_soon(node);
  return true;
}

bool Ordeal::cut_all_power(std::size_t /*node*/) {
  for (std::size_t node = 0; node < nodes(); ++node) cut_power(node);
  return true;
}

bool Ordeal::pause(std::size_t node) {
  if (!site_.machine(node).running()) return false;
  site_.machine(node).loop().pause(chance_.between({}, 2s));
  return true;
}

bool Ordeal::step_clock(std::size_t node) {
  if (!site_.machine(node).running()) return false;
  site_.machine(node).loop().step_wall_time(chance_.between({}, 2h) - 1h);
  return true;
}

bool Ordeal::isolate(std::size_t node) {
  site_.world.fabric.isolate(site_.machine(node).host());
  return true;
}

bool Ordeal::cut_one_way(std::size_t node) {
  site_.world.fabric.cut(site_.machine(node).host(), any_host());
  return true;
}

bool Ordeal::delay_one_way(std::size_t node) {
  const std::string& to = any_host();
  site_.world.fabric.delay(site_.machine(node).host(), to, chance_.between({}, 550ms));
  return true;
}

bool Ordeal::slow_disk(std::size_t node) {
  site_.machine(node).set_job_latency({100us, chance_.between(1ms, 200ms)});
  site_.machine(node).set_disk_speed(chance_.percent(50) ? 0 : (100 + chance_.below(2000)) << 10);
  site_.machine(node).set_disk_stall(chance_.percent(50) ? 0ms : chance_.between(50ms, 600ms));
  return true;
}

bool Ordeal::fill_disk(std::size_t node) {
  site_.machine(node).disk().set_full(chance_.percent(60));
  return true;
}

bool Ordeal::crowd_disk(std::size_t node) {
  sim::Disk& disk = site_.machine(node).disk();
  disk.set_size(disk.used_bytes() + chance_.below(8 * site_.shape().log_file_bytes));
  return true;
}

bool Ordeal::tell_secret(std::size_t /*node*/) {
  const auto owner = site_.owner_of(ShardId{0});
  if (!owner || std::exchange(has_told_secret_, true)) return false;
  site_.node(*owner).append_secret(ShardId{0});
  return true;
}

bool Ordeal::fail_syncs(std::size_t node) {
  site_.machine(node).disk().fail_syncs(1 + chance_.below(2));
  return true;
}

void Ordeal::back_up(std::size_t node) { backups_[node] = site_.machine(node).disk().image(); }

std::set<BlobId> Ordeal::untrimmed_blobs() {
  std::set<BlobId> ids;
  for (std::size_t shard = 0; shard < site_.shape().shards; ++shard) {
    ids.merge(site_.history(ShardId{shard}).untrimmed_blobs());
  }
  return ids;
}

/// Only what is synced counts, as a power cut may bring the rest back.
bool Ordeal::has_rot(std::size_t node) {
  sim::Disk synced(chance_);
  synced.restore(site_.machine(node).disk().image());
  const auto is_anywhere = [&](BlobId id) {
    return std::ranges::any_of(std::views::iota(0UZ, nodes()), [&](std::size_t other) {
      return pack_on(site_.machine(other).disk())->find(id).has_value();
    });
  };
  const auto is_unmended = [&](const auto& blob) {
    // A blob whose last copy has rotted still blocks a log, until its record is given up.
    return blob.first == node && !read_blob_on(synced, blob.second) &&
           (is_anywhere(blob.second) || untrimmed_blobs().contains(blob.second));
  };
  const auto is_left = [&](const std::string& name) { return synced.open(name).has_value(); };
  return std::ranges::any_of(site_.rotten, is_unmended) ||
         std::ranges::any_of(rotten_logs_, is_left);
}

bool Ordeal::lacks_tombstone(std::size_t node, const ShardConfig& config) {
  return has_left(config, NodeId{node}) &&
         std::ranges::none_of(site_.node(node).store().status(), [&](const ShardStatus& status) {
           return status.removed() && same_config(status.config(), config);
         });
}

bool Ordeal::is_repaired(std::size_t node) {
  // Only an owner is sure to know which shards the node belongs to.
  const auto is_sure = [&](const coordinator::ShardView& shard) {
    if (shard.replicas.contains(NodeId{node})) return true;
    return shard.owner && !shard.status.changing() && shard.status.ailing().empty() &&
           std::ranges::count(shard.status.unready_spares(), node) == 0 &&
           !lacks_tombstone(node, shard.config());
  };
  return site_.is_proven(node) && std::ranges::all_of(site_.survey().shards, is_sure) &&
         !has_rot(node);
}

bool Ordeal::may_damage(std::size_t node) {
  if (also_damaged_ && !(is_repaired(*also_damaged_) && is_repaired(*damaged_))) return false;
  also_damaged_.reset();
  if (nodes() == 1 || (damaged_ && damaged_ != node && !is_repaired(*damaged_))) return false;
  if (damaged_ != node) rotten_logs_.clear();
  damaged_ = node;
  return true;
}

bool Ordeal::wipe_disk(std::size_t node) {
  if (!may_damage(node)) return false;
  cut_power(node);
  site_.machine(node).disk().restore({});
  return true;
}

bool Ordeal::roll_back_disk(std::size_t node) {
  if (backups_[node].empty() || !may_damage(node)) return false;
  cut_power(node);
  site_.machine(node).disk().restore(backups_[node]);
  return true;
}

bool Ordeal::rot_log_while_off(std::size_t node) {
  if (!may_damage(node)) return false;
  cut_power(node);
  return rot_log(node);
}

bool Ordeal::rot_log(std::size_t node) {
  if (!may_damage(node)) return false;
  sim::Disk& disk = site_.machine(node).disk();
  bool struck = false;
  for (const auto& [name, bytes] : disk.image()) {
    if (!name.starts_with("log-") || bytes.empty() || !disk.open(name) || !chance_.percent(40))
      continue;
    disk.flip_bit(name, chance_.below(bytes.size() / 512 + 1) * 512 + chance_.below(24));
    rotten_logs_.insert(name);
    struck = true;
  }
  return struck;
}

bool Ordeal::damage_two_disks(std::size_t node) {
  const auto has_four = [](const auto& replica) {
    const ShardConfig& config = replica.second.config();
    return config.members_size() == members_max && config.next().empty();
  };
  const auto can_spare_two = [&](const coordinator::ShardView& shard) {
    return std::ranges::all_of(shard.replicas, has_four);
  };
  const coordinator::Survey survey = site_.survey();
  if (survey.answered.size() < std::max(nodes(), members_max) ||
      !std::ranges::all_of(survey.shards, can_spare_two) || (damaged_ && !is_repaired(*damaged_)) ||
      !may_damage(node)) {
    return false;
  }
  also_damaged_ = (node + 1 + chance_.below(nodes() - 1)) % nodes();
  if (chance_.percent(50)) cut_all_power(node);
  for (const std::size_t each : {node, *also_damaged_}) {
    cut_power(each);
    chance_.percent(25) ? site_.machine(each).disk().restore({}) : blot_log(each);
  }
  return true;
}

/// Files of the log lose their beginning or their end to zeros, or go missing.
void Ordeal::blot_log(std::size_t node) {
  sim::Disk::Image image = site_.machine(node).disk().image();
  std::erase_if(image, [&](const auto& file) {
    return file.first.starts_with("log-") && chance_.percent(15);
  });
  for (auto& [name, bytes] : image) {
    if (!name.starts_with("log-") || chance_.percent(40)) continue;
    const auto cut =
        bytes.begin() + static_cast<std::ptrdiff_t>(chance_.below(bytes.size() / 512 + 1) * 512);
    chance_.percent(30) ? std::fill(bytes.begin(), cut, 0) : std::fill(cut, bytes.end(), 0);
  }
  site_.machine(node).disk().restore(image);
}

bool Ordeal::start_unable_to_read(std::size_t node) {
  if (!may_damage(node)) return false;
  lose_machine(node);
  sim::Disk& disk = site_.machine(node).disk();
  for (const auto& [name, bytes] : disk.image()) {
    if (!name.starts_with("log-") || chance_.percent(50)) continue;
    disk.fail_reads(name, chance_.below(bytes.size() + 1) / 2);
  }
  start(node);
  disk.mend_reads();
  return true;
}

bool Ordeal::rot_blob(std::size_t node) {
  sim::Disk& disk = site_.machine(node).disk();
  std::vector<Placement> blobs = pack_on(disk)->list();
  if (blobs.empty() || !may_damage(node)) return false;
  const BlobId id = blobs[chance_.below(blobs.size())].id;
  site_.rotten.emplace(node, id);
  const auto rot = chance_.percent(75) ? rot_blob_on : rot_index_entry_on;
  const std::uint64_t offset = chance_.next();
  rot(disk, id, offset);

  // The index still lists many blobs that have been removed, whose damage nobody would meet.
  const std::set<BlobId> needed = untrimmed_blobs();
  if (needed.contains(id)) return true;
  blobs = pack_on(disk)->list();
  std::erase_if(blobs, [&](const Placement& blob) { return !needed.contains(blob.id); });
  if (blobs.empty()) return true;
  const BlobId other = blobs[offset % blobs.size()].id;
  site_.rotten.emplace(node, other);
  rot(disk, other, offset);
  return true;
}

std::optional<coordinator::ShardView> Ordeal::any_owned_shard() {
  coordinator::ShardView shard = site_.survey().shards.at(chance_.below(site_.shape().shards));
  return shard.owner ? std::optional(shard) : std::nullopt;
}

/// Asks for changes that the coordinator would not, and at moments that it would not choose. It
/// leaves two members at least, as the disk of a lone one is believed.
bool Ordeal::change_members(std::size_t node) {
  const auto shard = any_owned_shard();
  if (!shard) return false;
  Nodes members = coordinator::members_of(shard->config());
  NodeId& chosen = members[chance_.below(members.size())];
  const auto found = std::ranges::find(members, NodeId{node});
  if (found == members.end() && members.size() < members_max && chance_.percent(50)) {
    members.emplace_back(node);
  } else if (found == members.end()) {
    chosen = NodeId{node};
  } else if (members.size() > 2 && chance_.percent(60)) {
    members.erase(found);
  } else {
    std::swap(chosen, *found);
  }
  AdminRequest request;
  ShardConfig& wanted = *request.add_propose() = shard->config();
  wanted.clear_members();
  for (const NodeId member : members) wanted.add_members(member.value());
  site_.ask(shard->owner->value(), request);
  return true;
}

Nodes Ordeal::two_members() {
  const auto shard = any_owned_shard();
  if (!shard || shard->config().spares().empty()) return {};
  Nodes members = coordinator::members_of(shard->config());
  while (members.size() > 2) {
    members = coordinator::without(members, members[chance_.below(members.size())]);
  }
  return members;
}

bool Ordeal::lose_two_members(std::size_t /*node*/) {
  const Nodes victims = two_members();
  for (const NodeId node : victims) lose_machine(node.value());
  wait_up_to(3s);
  return !victims.empty();
}

/// They go on running and reach each other, so both halves seek the spares.
bool Ordeal::cut_off_two_members(std::size_t /*node*/) {
  const Nodes victims = two_members();
  const std::uint64_t cut_percent = chance_.percent(50) ? 100 : 60;
  for (std::size_t other = 0; other < nodes(); ++other) {
    if (std::ranges::count(victims, NodeId{other}) > 0 || !chance_.percent(cut_percent)) continue;
    for (const NodeId node : victims) {
      site_.world.fabric.cut(site_.machine(node.value()).host(), site_.machine(other).host());
      site_.world.fabric.cut(site_.machine(other).host(), site_.machine(node.value()).host());
    }
  }
  wait_up_to(3s);
  return !victims.empty();
}

/// One of those that are lost may return with an old or empty disk.
bool Ordeal::swap_halves(std::size_t /*node*/) {
  const auto shard = any_owned_shard();
  if (!shard || !shard->status.needs_spares()) return false;
  site_.world.fabric.heal();
  Nodes holders = named_nodes(shard->config());
  for (const NodeId node : holders) {
    if (shard->is_ailing(node)) {
      start(node.value());
    } else if (chance_.percent(is_spare(shard->config(), node) ? 60 : 90)) {
      lose_machine(node.value());
    }
  }
  std::erase_if(holders, [&](NodeId node) { return shard->is_ailing(node); });
  const std::size_t victim = holders[chance_.below(holders.size())].value();
  chance_.percent(70) ? roll_back_disk(victim) : wipe_disk(victim);
  wait_up_to(5s);
  return true;
}

bool Ordeal::hand_over(std::size_t node) {
  const auto shard = any_owned_shard();
  if (!shard) return false;
  AdminRequest request;
  HandOver& wish = *request.add_hand_over();
  wish.set_shard(shard->config().shard());
  wish.set_heir(node);
  site_.ask(shard->owner->value(), request);
  return true;
}

bool Ordeal::retire(std::size_t node) {
  std::set<NodeId> retired = site_.retired();
  if (retired.erase(NodeId{node}) == 0) {
    if (retired.size() + 3 > nodes()) return false;
    retired.emplace(node);
  }
  site_.set_retired(retired);
  return true;
}

bool Ordeal::upset_coordinator(std::size_t node) {
  site_.start_stopped_coordinators();
  sim::Machine& host = site_.coordinator_host(node % 2);
  chance_.percent(50) ? host.kill() : host.loop().pause(chance_.between({}, 8s));
  return true;
}

bool Ordeal::upset_control_store(std::size_t /*node*/) {
  const std::uint64_t choice = chance_.below(3);
  site_.control.available = choice != 0;
  if (choice == 1) site_.control.items.clear();
  if (choice == 2) site_.control.items = control_snapshot_;
  return true;
}

bool Ordeal::mend(std::size_t /*node*/) {
  site_.world.fabric.heal();
  site_.control.available = true;
  site_.start_stopped_coordinators();
  for (std::size_t node = 0; node < nodes(); ++node) {
    sim::Machine& machine = site_.machine(node);
    machine.set_job_latency({100us, 1ms});
    machine.set_disk_speed(0);
    machine.set_disk_stall({});
    machine.disk().set_full(false);
    machine.disk().set_size(1ULL << 40);
    machine.disk().fail_syncs(0);
    start(node);
  }
  return true;
}

}  // namespace perdure::store::testing
