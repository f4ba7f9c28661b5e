#pragma once

#include <functional>
#include <memory>

#include "servers/proxy/backend.h"

namespace perdure::servers::proxy {

/// Stops a COMMIT after its last deferred trigger, which is when PostgreSQL runs the query of a
/// cursor WITH HOLD. That query waits for an advisory lock of a second connection. It fails the
/// COMMIT unless that connection has by then taken another one, so a proxy that dies commits
/// nothing.
class CommitBarrier {
 public:
  /// `holder` is that connection, with no transaction.
  static Result<CommitBarrier> raise(std::unique_ptr<Backend> holder);

  /// These two go before and after the COMMIT.
  [[nodiscard]] Command declaration() const;
  [[nodiscard]] static Command closing();

  /// For as long as the COMMIT runs. Once that has reached the barrier, it passes if `confirm`
  /// succeeds. This fails as `broken` if the second connection has.
  Result<> attend(const Backend& committer, const std::function<Result<>()>& confirm);

 private:
  explicit CommitBarrier(std::unique_ptr<Backend> holder);

  std::unique_ptr<Backend> holder_;
  /// Random hexadecimal digits, with which the keys of both locks start.
  std::string key_;
};

}  // namespace perdure::servers::proxy
