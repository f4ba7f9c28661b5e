#include "node/spec_check.h"

#include <algorithm>
#include <csignal>

#include "base/hash.h"
#include "node/restart_policy.h"
#include "outside/grants.h"
#include "outside/uploads.h"
#include "process/history/limits.h"
#include "process/targets/published_port.h"
#include "remote/names.h"

namespace perdure::node {
namespace {

constexpr std::size_t spec_bytes_max = 2 << 20;
constexpr Duration interval_min = 10ms;
constexpr Duration interval_max = 24h;

/// Not those that only a pattern matches.
Result<std::vector<std::string>> servers_named_in(const outside::Spec& spec) {
  std::vector<std::string> named;
  for (const outside::Mount& mount : spec.mounts()) named.push_back(mount.server());
  for (const std::string& grant : spec.grants()) {
    std::string servers = TRY(outside::Grant::parse(grant)).servers;
    if (servers.find_first_of("*?[") == std::string::npos) named.push_back(std::move(servers));
  }
  return named;
}

Result<> check_server(const std::string& server, const process::Facilities& facilities) {
  if (facilities.may_exist(server)) return {};
  return fail(ENOENT, "no server is named {}; `perdure status` lists them", server);
}

std::unexpected<Error> malformed(const std::string& name) {
  return fail(EINVAL, "the request to start {} is malformed", name);
}

/// In any order.
std::uint64_t hash_of_given(const remote::Request::Spawn& spawn) {
  std::uint64_t hash = 0;
  for (const std::string& variable : spawn.given_variables()) hash += hash64(variable);
  return hash;
}

/// Up to release 0.4.0, argv[0] stayed as it was typed. A path through a link is another matter,
/// since the program may then find other files.
bool names_program_in_short(const outside::Spec& earlier, const outside::Spec& now) {
  if (earlier.arguments().empty() || now.arguments().empty()) return false;
  const Path typed = earlier.arguments(0);
  return typed.is_relative() && now.arguments(0) == now.executable_path() &&
         typed.filename() == Path(now.executable_path()).filename();
}

bool is_same_run(const process::History& earlier, const remote::Request::Spawn& spawn) {
  outside::Spec one = earlier.spec();
  outside::Spec other = spawn.spec();
  if (earlier.launch().has_given_variables() &&
      earlier.launch().given_variables() != hash_of_given(spawn))
    return false;
  for (const std::string& variable : spawn.given_variables()) {
    if (std::ranges::count(one.environment(), variable) == 0) return false;
  }
  if (names_program_in_short(one, other)) other.set_arguments(0, one.arguments(0));
  if (spawn.keeps_disk_limit()) other.set_disk_bytes_max(one.disk_bytes_max());
  // The command checks an input that is fed, since only it can read its own.
  const bool is_fed = one.has_input() && !one.has_stored_input();
  if (other.has_stored_input() && !is_fed &&
      outside::stored_input(one) != outside::stored_input(other)) {
    return false;
  }
  // Release 0.1.0 did not add these to a personal site's processes.
  const auto is_added = [&](const outside::Mount& mount) {
    return std::ranges::any_of(spawn.spec().mounts(), [&](const outside::Mount& added) {
      return added.has_private_temporaries() && added.path() == mount.path() &&
             added.server() == mount.server() && added.folder() == mount.folder();
    });
  };
  for (outside::Spec* spec : {&one, &other}) {
    auto& mounts = *spec->mutable_mounts();
    mounts.erase(std::ranges::remove_if(mounts, is_added).begin(), mounts.end());
    spec->clear_environment();
    spec->clear_umask();
    spec->clear_circumstances();
    spec->clear_has_input();
    spec->clear_stored_input();
    spec->clear_input_is_typed();
    spec->clear_input_source();
  }
  return one.SerializeAsString() == other.SerializeAsString();
}

}  // namespace

Result<> check_spawn(const remote::Request& request, const process::Facilities& facilities) {
  const outside::Spec& spec = request.spawn().spec();
  TRY(remote::check_process_name(request.name()));
  if (spec.name() != request.name() || !ProcessId::parse(request.spawn().process()))
    return malformed(request.name());
  return check_spec(spec, facilities);
}

Result<> check_spec(const outside::Spec& spec, const process::Facilities& facilities) {
  if (!FileId::parse(spec.executable()) || spec.uid() == 0) return malformed(spec.name());
  if (spec.has_bundles() && spec.bundles().version() != outside::bundles_version) {
    return fail(ENOTSUP, "the bundles are in format {}, but this node reads format {}",
                spec.bundles().version(), outside::bundles_version);
  }
  if (spec.ByteSizeLong() > spec_bytes_max) {
    return fail(E2BIG, "the arguments and environment are over {} MiB", spec_bytes_max >> 20);
  }
  if (const Duration interval(spec.checkpoint_interval_ns());
      interval < interval_min || interval > interval_max) {
    return fail(EINVAL, "--checkpoint-every must be between 0.01 and 86400 seconds");
  }
  for (const std::string& server : TRY(servers_named_in(spec)))
    TRY(check_server(server, facilities));
  return process::PublishedPort::check(facilities, spec);
}

Result<> check_servers_serve(const outside::Spec& spec, const process::Facilities& facilities) {
  for (const std::string& server : TRY(servers_named_in(spec))) {
    TRY(check_server(server, facilities));
    if (facilities.client.state_of(server).is_retired)
      return fail(ENOENT, "{} has been retired, so every call to it would fail", server);
  }
  return {};
}

process::Base first_base_for(const remote::Request::Spawn& spawn, const process::History* earlier) {
  process::Base base = process::first_base(spawn.spec());
  process::Launch& launch = *base.mutable_launch();
  launch.set_given_variables(hash_of_given(spawn));
  if (!spawn.replace()) return base;
  launch.set_is_unacknowledged(spawn.telling() != remote::Request::Spawn::UNSAID);
  launch.set_is_followed(spawn.telling() == remote::Request::Spawn::FOLLOWS);
  if (earlier == nullptr) return base;
  outside::Retention retention = earlier->retention_in_force();
  if (spawn.keeps_disk_limit()) {
    base.mutable_spec()->set_disk_bytes_max(retention.has_disk_bytes_max()
                                                ? retention.disk_bytes_max()
                                                : earlier->spec().disk_bytes_max());
  }
  retention.clear_disk_bytes_max();
  retention.MergeFrom(spawn.spec().retention());
  if (retention.ByteSizeLong() == 0) return base;
  *base.mutable_retention() = retention;
  *base.mutable_commanded_retention() =
      process::without(earlier->commanded_retention(), spawn.spec().retention());
  base.mutable_commanded_retention()->clear_disk_bytes_max();
  return base;
}

bool is_repeat(const remote::Request::Spawn& spawn, const process::History& earlier) {
  using process::Standing;
  const Standing& standing = earlier.standing();
  const bool has_ended = standing.state() >= Standing::ENDED;
  if (!spawn.replace()) return !has_ended && is_same_run(earlier, spawn);
  // To replace one of these is the way to mend it.
  if (standing.state() == Standing::PARKED || signal_of(standing) == SIGKILL) return false;
  const outside::Circumstances& then = earlier.spec().circumstances();
  const outside::Circumstances& now = spawn.spec().circumstances();
  if (then.has_scripts_digest() && now.has_scripts_digest() &&
      then.scripts_digest() != now.scripts_digest()) {
    return false;
  }
  const process::Launch& launch = earlier.launch();
  const bool may_repeat = launch.is_followed() ? spawn.telling() == remote::Request::Spawn::FOLLOWS
                                               : spawn.telling() != remote::Request::Spawn::UNSAID;
  return may_repeat && launch.is_unacknowledged() && is_same_run(earlier, spawn);
}

}  // namespace perdure::node
