#pragma once

#include <memory>

#include "control/store.h"
#include "net/key_ring.h"
#include "net/loop.h"
#include "site/diagnosis/watchdog.h"
#include "site/part_service.h"
#include "site/site.h"

namespace perdure::site {

/// Fails if the site's key file holds only a viewer key.
Result<> check_may_change(const Site& site);

/// What a command needs in order to talk to a site. Destroy it after all that uses it.
struct Context {
  Site site;
  net::KeyRing keys;
  std::unique_ptr<net::Loop> loop;
  /// The second adds trunks to the first.
  std::unique_ptr<io::Network> transport;
  std::unique_ptr<io::Network> network;

  /// Reads the key, and raises the limit on open files. It refuses a viewer key.
  static Result<Context> open(Site site,
                              net::KeyRing::Rereads rereads = net::KeyRing::Rereads::before_dials);
  /// The same for a command that only looks, which a viewer key may give.
  static Result<Context> open_to_look(Site site);

  /// The site's etcd, or a folder beside site.toml if it has none.
  [[nodiscard]] std::unique_ptr<control::Store> control_store() const;

  /// Answers part.proto on `port`, as the part `name`.
  [[nodiscard]] std::unique_ptr<PartService> serve_as(const std::string& name,
                                                      io::Port& port) const;

  void run_for(Duration duration) const;

  /// Calls `begin` with a callback, and runs the loop until that has been given its result.
  template <typename T>
  Result<T> wait_for(auto begin) const {
    Result<T> outcome;
    begin([&](Result<T> result) {
      outcome = std::move(result);
      loop->stop();
    });
    loop->run();
    return outcome;
  }
};

/// The same for a part that runs in the foreground. It holds the lock on the part's folder.
struct PartContext : Context {
  Part part;
  Fd lock;
  /// The lock goes before the process does, which must not pass for a kill meanwhile.
  Hold orderly_ending;
  /// Null for etcd.
  std::unique_ptr<Watchdog> watchdog;
  /// Already listening, and named in part.json. Null for etcd.
  std::unique_ptr<io::Port> port;
  std::unique_ptr<PartService> service;

  /// Makes the part's folder, and fails if another process runs on it, or it is not the part's own.
  static Result<PartContext> open(Site site, Part part);

  /// Runs the loop until it is stopped, which SIGTERM and SIGINT also do.
  void run() const;
};

}  // namespace perdure::site
