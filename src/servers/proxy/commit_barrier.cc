#include "servers/proxy/commit_barrier.h"

#include <boost/algorithm/hex.hpp>

#include "base/random.h"

namespace perdure::servers::proxy {
namespace {

/// The last digit of a lock's key.
enum class Lock : char { barrier = '0', consent = '1' };

std::string call(const char* function, const std::string& key, Lock lock) {
  return fmt::format("pg_catalog.{}(x'{}{}'::bigint)", function, key, std::to_underlying(lock));
}

}  // namespace

CommitBarrier::CommitBarrier(std::unique_ptr<Backend> holder)
    : holder_(std::move(holder)), key_(boost::algorithm::hex_lower(random_bytes(7))) {}

Result<CommitBarrier> CommitBarrier::raise(std::unique_ptr<Backend> holder) {
  CommitBarrier barrier(std::move(holder));
  TRY(barrier.holder_->run_all(
      {{"SET statement_timeout = 0"},
       {"SELECT " + call("pg_advisory_lock", barrier.key_, Lock::barrier)}}));
  return barrier;
}

// A CASE fixes the order of its calls.
Command CommitBarrier::declaration() const {
  return {fmt::format(R"(
      DECLARE "perdure:barrier" NO SCROLL CURSOR WITH HOLD FOR SELECT CASE
        WHEN pg_catalog.set_config('lock_timeout', '0', true) IS NULL THEN 0
        WHEN {} IS NULL THEN 0
        ELSE 1 / (NOT {})::int END)",
                      call("pg_advisory_xact_lock_shared", key_, Lock::barrier),
                      call("pg_try_advisory_xact_lock_shared", key_, Lock::consent))};
}

Command CommitBarrier::closing() { return {R"(CLOSE "perdure:barrier")"}; }

Result<> CommitBarrier::attend(const Backend& committer, const std::function<Result<>()>& confirm) {
  const auto run = [&](const std::vector<Command>& commands) {
    Result<std::vector<Rows>> results = holder_->run_all(commands);
    if (!results && results.error().code != ECANCELED)
      results = fail(broken, "the second connection of a commit has failed");
    return results;
  };
  const Command is_reached{
      "SELECT WHERE pg_catalog.pg_backend_pid() = ANY (pg_catalog.pg_blocking_pids($1))",
      {std::to_string(committer.pid())}};
  if (TRY(run({is_reached}))[0].empty()) return {};
  TRY(confirm());
  TRY(run({{"SELECT " + call("pg_advisory_lock", key_, Lock::consent)},
           {"SELECT " + call("pg_advisory_unlock", key_, Lock::barrier)}}));
  return {};
}

}  // namespace perdure::servers::proxy
