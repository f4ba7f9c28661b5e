#include "site/context.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "control/etcd/etcd_store.h"
#include "control/local_store.h"
#include "host/private_links.h"
#include "io/multiplexer.h"
#include "io/priority.h"
#include "net/key_file.h"
#include "net/network.h"
#include "site/config/passwords.h"
#include "site/config/site_watch.h"
#include "site/diagnosis/last_words.h"
#include "site/identity/manifest.h"
#include "site/identity/mount_watch.h"
#include "site/identity/part_folder.h"
#include "site/lifecycle/launch.h"
#include "site/lifecycle/precedence.h"
#include "site/viewers.h"

namespace perdure::site {
namespace {

void raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // Once there are threads, each doubling of the table stops their opens for an RCU grace period.
  const Fd high(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, std::min<rlim_t>(limit.rlim_cur, 4096) - 1));
}

/// A part that was just killed gives up its folder a moment before its port.
Result<std::unique_ptr<io::Port>> listen_patiently(const Context& context, const io::Address& at) {
  const Instant deadline = context.loop->now() + 500ms;
  for (;;) {
    auto port = context.network->listen(at);
    if (port || port.error().code != EADDRINUSE || context.loop->now() > deadline) return port;
    context.run_for(5ms);
  }
}

Result<Context> open_with_any_key(Site site, net::KeyRing::Rereads rereads) {
  raise_open_file_limit();
  const net::KeyRing keys = TRY(net::KeyRing::open(site.key_file, rereads));
  Context context{.site = std::move(site), .keys = keys};
  context.loop = std::make_unique<net::Loop>();
  context.transport = net::make_network(*context.loop, context.keys, viewer_rules());
  context.network = io::accept_trunks(*context.loop, *context.transport);
  return context;
}

}  // namespace

Result<> check_may_change(const Site& site) {
  const Result<net::KeySet> keys = net::read_keys(site.key_file);
  if (!keys || !keys->is_viewer) return {};
  return fail(EPERM, "{} is a viewer key, which can only look; this needs the site's own key",
              site.key_file.string());
}

Result<Context> Context::open(Site site, net::KeyRing::Rereads rereads) {
  Context context = TRY(open_with_any_key(std::move(site), rereads));
  if (context.keys.held().is_viewer) TRY(check_may_change(context.site));
  return context;
}

Result<Context> Context::open_to_look(Site site) {
  return open_with_any_key(std::move(site), net::KeyRing::Rereads::before_dials);
}

std::unique_ptr<control::Store> Context::control_store() const {
  std::vector<io::Address> members = site.addresses_of(Kind::etcd);
  if (members.empty()) return control::open_local_store(*loop, site.control_folder());
  auto find_moves = [watch = SiteWatch(site.file)]() mutable {
    return watch.look().value_or(Site()).addresses_of(Kind::etcd);
  };
  return control::open_etcd_store(*loop, keys, std::move(members), std::move(find_moves));
}

std::unique_ptr<PartService> Context::serve_as(const std::string& name, io::Port& port) const {
  return std::make_unique<PartService>(
      *loop, port, PartService::Options{.name = name, .key_file = site.key_file, .keys = keys});
}

void Context::run_for(Duration duration) const {
  const Hold timer = loop->after(duration, [this] { loop->stop(); });
  loop->run();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): both are moved.
Result<PartContext> PartContext::open(Site site, Part part) {
  log_how_it_ends();
  TRY(check_may_change(site));
  TRY(check_user(site, part));
  // A part must start on a full disk.
  if (const auto hidden = host::make_private(part.machine->dir, part.dir()); !hidden) {
    spdlog::warn("{}", hidden.error().message);
  }
  // A server that needs a password refuses to use it from such a file.
  if (const auto closed = guard_passwords(site); !closed)
    spdlog::warn("{}", closed.error().message);
  Fd lock = TRY(lock_folder(part));
  end_announcement();
  TRY(check_folder(site, part));
  // A member of etcd forks its keeper, and then becomes etcd.
  if (part.kind != Kind::etcd) TRY(exit_if_folder_goes(site, part));
  PartContext context{TRY(Context::open(std::move(site), net::KeyRing::Rereads::never))};
  context.part = std::move(part);
  context.lock = std::move(lock);

  const Part& self = context.part;
  if (self.kind != Kind::etcd) context.watchdog = Watchdog::for_part(*context.loop);
  std::string address = self.kind == Kind::etcd ? self.address.text() : "";
  if (self.kind != Kind::etcd) {
    auto port = listen_patiently(context, self.address);
    if (!port) {
      return fail(port.error().code, "{}; check the host and port of {} in {}",
                  port.error().message, self.machine->name, context.site.file.string());
    }
    context.port = std::move(*port);
    context.service = context.serve_as(self.name, *context.port);
    address = context.port->address().text();
  }
  TRY(publish(self, address));
  context.orderly_ending = Hold([] { record_ending(Ending::stopped); });
  return context;
}

void PartContext::run() const {
  const Hold on_terminate = loop->on_signal(SIGTERM, [this] { loop->stop(); });
  const Hold on_interrupt = loop->on_signal(SIGINT, [this] { loop->stop(); });
  io::take_short_slices();
  allow_real_time(*loop, site, part.machine->host);
  loop->run();
}

}  // namespace perdure::site
