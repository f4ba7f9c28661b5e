#pragma once

#include <deque>
#include <string>

#include "servers/proxy/prepared.h"

namespace perdure::servers::proxy {

/// The messages that have gone to PostgreSQL and have no answer yet. It passes their answers on.
class Pipeline {
 public:
  /// What a message does to a table of statements or portals. It is undone unless that succeeds.
  struct Change {
    Plans* table = nullptr;
    std::string name;
    /// Null to remove it.
    PlanRef plan;
  };

  /// `reword` is given each ErrorResponse before it is told. `check_rest` is called if a redo ends
  /// amid a statement's rows, the rest of which would come from a later snapshot.
  Pipeline(Backend& backend, Client& client, Prepared& prepared,
           std::function<std::string(std::string_view)> reword,
           std::function<Result<>()> check_rest)
      : backend_(backend),
        client_(client),
        prepared_(prepared),
        reword_(std::move(reword)),
        check_rest_(std::move(check_rest)) {}

  /// The messages that follow are for this statement.
  void turn_to(const Statement& statement) {
    controls_transaction_ = statement.kind > Statement::Kind::needs_block;
  }

  /// If `is_quiet`, its notices are dropped.
  void send(Message message, Change change, bool is_quiet = false);
  void send(Message message) { send(message, {}); }
  /// The client is told only an error.
  void send_own(std::string_view message, Change change);
  /// Begins a transaction block, and tells the client nothing. If that fails, so does what follows.
  void begin();
  [[nodiscard]] std::size_t size() const { return sent_.size(); }

  /// Passes on all answers, and gives false if one is an error. After an error, a Query or a Sync,
  /// the backend's status is up to date. With `last_reply`, a last CommandComplete goes there
  /// instead.
  Result<bool> collect(std::string* last_reply = nullptr);

 private:
  struct Sent {
    char type = 0;
    bool is_own = false;
    bool is_quiet = false;
    bool controls_transaction = false;
    /// Its plan is the one that was replaced.
    Change undo;
    /// A Parse, if it is that or the proxy's own Describe after it.
    std::string message;
  };

  Result<Message> next_answer();
  Result<> on_error(Message error);
  void on_answered();
  Result<> copy_in();

  Backend& backend_;
  Client& client_;
  Prepared& prepared_;
  std::function<std::string(std::string_view)> reword_;
  std::function<Result<>()> check_rest_;
  std::deque<Sent> sent_;
  bool controls_transaction_ = false;
};

}  // namespace perdure::servers::proxy
