#include "site/config/layout.h"

#include <fcntl.h>
#include <sys/file.h>

#include <span>

#include "base/presence.h"
#include "coordinator/placement.h"
#include "site/config/ports.h"
#include "site/config/site_file.h"
#include "site/identity/site_disk.h"
#include "site/lifecycle/intent.h"

namespace perdure::site {
namespace {

constexpr const char* loopback = "127.0.0.1";
/// Five outlive the loss of two racks, and two more can then take their places.
constexpr int etcd_members_max = 5;
constexpr int etcd_reserve_max = 2;

}  // namespace

Site lay_out(const Shape& shape, const Path& file, std::uint16_t first_port) {
  Site site{.file = file,
            .key_file = file.parent_path() / "key",
            .audit = shape.audit,
            .personal = shape.personal,
            .shard_count = shape.nodes * coordinator::shards_per_node,
            .pinned = shape.pinned};
  const int machines = shape.is_one_machine ? 1 : shape.nodes;
  int next_machine = 0;
  const auto deal = [&](Kind kind, int count) {
    for (int number = 0; number < count; ++number) {
      site.parts.push_back(
          {.name = fmt::format("{}-{}", name_of(kind), number),
           .kind = kind,
           .machine = std::make_shared<Machine>(site.machines[next_machine++ % machines]),
           .root = shape.personal && kind == Kind::storage ? "/" : "",
           .database = kind == Kind::ledger  ? shape.postgres
                       : kind == Kind::queue ? shape.redis
                                             : "",
           .upstream = kind == Kind::proxy ? shape.proxy : ""});
    }
  };

  for (int number = 0; number < machines; ++number) {
    site.machines.push_back(
        {.name = fmt::format("machine-{}", number),
         .rack = fmt::format("rack-{}", number % shape.racks),
         .host = loopback,
         .port = static_cast<std::uint16_t>(first_port + number * ports_per_slot),
         .dir = file.parent_path()});
  }
  deal(Kind::node, shape.nodes);
  deal(Kind::storage, shape.storage);
  deal(Kind::queue, shape.queue);
  deal(Kind::ledger, shape.ledger);
  deal(Kind::proxy, shape.proxy.empty() ? 0 : 1);
  deal(Kind::gateway, shape.gateway);
  int port =
      shape.gateway_port != 0 ? shape.gateway_port : first_port + shape.nodes * ports_per_slot;
  for (Part& gateway : std::span(site.parts).last(shape.gateway)) {
    gateway.entrance =
        std::make_shared<Entrance>(io::Address{loopback, static_cast<std::uint16_t>(port)});
    port += ports_per_gateway;
  }
  // The first machines are in different racks. Two members of etcd would be no safer than one.
  const int copies = std::min(machines, 3);
  const bool has_five = std::min(shape.racks, shape.nodes) >= etcd_members_max;
  const int voters = has_five ? etcd_members_max : copies == 3 ? 3 : copies - 1;
  const int reserve =
      has_five ? std::min({shape.racks - voters, shape.nodes - voters, etcd_reserve_max}) : 0;
  site.etcd_reserve = reserve;
  for (const auto& [kind, count] :
       {std::pair(Kind::names, copies), std::pair(Kind::coordinator, copies),
        std::pair(Kind::etcd, voters + reserve)}) {
    next_machine = 0;
    deal(kind, count);
  }
  return site;
}

Result<Site> read_or_make_site(const Path& file, const Shape& shape) {
  if (TRY(is_present(file))) return read_whole_site(file);
  TRY(check_is_restored(file.parent_path()));
  TRY(check_disk_is_mounted(file));
  TRY(make_folders(file.parent_path()));
  const Fd folder = TRY(open_file(file.parent_path(), O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(::flock(folder.get(), LOCK_EX)) != 0) {
    return fail_errno("cannot lock {}", file.parent_path().string());
  }
  if (!TRY(is_present(file))) {
    const std::uint16_t first_port = TRY(find_free_ports(
        loopback, shape.nodes * ports_per_slot + shape.gateway * ports_per_gateway));
    const bool may_hold_passwords = !shape.postgres.empty() || !shape.redis.empty();
    TRY(replace_file(file, format_site(lay_out(shape, file, first_port)),
                     may_hold_passwords ? 0600 : 0644));
  }
  return read_site(file);
}

}  // namespace perdure::site
