#pragma once

#include "servers/proxy/keeper.h"
#include "servers/proxy/pipeline.h"

namespace perdure::servers::proxy {

/// Serves a client's messages as PostgreSQL would, but so that only the Keeper ever commits. What
/// would run in an implicit transaction runs in a block of the relay's own, its **wrapper**.
class Relay {
 public:
  Relay(Backend& backend, Client& client, Keeper& keeper);

  /// From where a rebuild has left the client. It ends only in a failure.
  Result<> serve();

 private:
  Result<> give_up_transaction();
  Result<> go_on_from_baseline();
  Result<> begin_like(const std::string& begin);
  Result<> check_redo();
  Result<> handle(Message message);

  Result<> on_query(Message message);
  /// These give false if the client has been told an error. `next` is the baseline after a commit.
  Result<bool> check_string(const std::string& sql, const std::vector<Statement>& parts);
  Result<bool> run_part(const Statement& statement, Message message, std::string_view sql,
                        const Baseline& next);
  Result<bool> run(const Statement& statement, Message message, std::string_view sql,
                   const Baseline& next, std::string* last_reply);
  Result<bool> admit(const Statement& statement, Traits traits);
  Result<bool> check_name(std::string_view name);
  Result<bool> before_use(const std::string& statement);
  Result<bool> commit(std::string reply, const Baseline& next, bool chains = false);
  Result<bool> collect(std::string* last_reply = nullptr);
  /// Fails the statement, and with it the transaction.
  Result<bool> refuse(const std::string& error);

  Result<> on_parse(Message message);
  Result<> on_bind(Message message);
  Result<> on_describe(Message message);
  Result<> on_close(Message message);
  Result<> on_execute(Message message);
  Result<> on_sync(Message message);
  Result<> say_ready();

  void wrap();
  Result<> fail_transaction();
  Result<> roll_back();
  [[nodiscard]] std::string reword(std::string_view error);
  [[nodiscard]] Baseline here(bool owes_ready) const;
  [[nodiscard]] Status status() const;
  [[nodiscard]] bool is_skipping() const { return client_.place().phase() == Mark::SKIPPING; }
  void note_status();

  Backend& backend_;
  Client& client_;
  Keeper& keeper_;
  Pipeline pipeline_;
  Plans portals_;
  bool is_wrapped_ = false;
  /// The open transaction could not be redone. An empty one stands for it, in which all but
  /// SAVEPOINT and ROLLBACK fails. Drivers do not allow for a SAVEPOINT that fails.
  bool is_lost_ = false;
  /// The redo has passed a point at which the client had results of its open transaction.
  bool must_check_redo_ = false;
  /// The unnamed portal was last run by the redo.
  bool has_redone_portal_ = false;
  /// `Place.begin` may be out of date.
  bool has_new_modes_ = false;
  /// Of the Query that is running: the parts to pass over, and the characters before this one.
  std::uint32_t parts_done_ = 0;
  std::size_t characters_before_ = 0;
  Backend::Parameters told_parameters_;
};

}  // namespace perdure::servers::proxy
