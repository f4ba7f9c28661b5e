#pragma once

#include <functional>
#include <map>
#include <string>

#include "files/vfs.h"
#include "kernel/objects/internet/internet.pb.h"
#include "kernel/objects/unix_network.h"
#include "outside/outside.h"

namespace perdure::kernel {

/// Whether the process with this ID has a descriptor of that socket.
using HoldsSocket = std::function<bool(int process, const UnixEndpoint& socket)>;

/// The program's end of calls/conversation.proto. The program holds one end of a loopback
/// connection, and this holds the other, so all of it lies in the image.
class Conversation {
 public:
  Conversation(outside::Outside& outside, UnixNetwork& network, files::Vfs& vfs,
               const HoldsSocket& holds_socket, SavedConversation state);
  Result<> restore(files::Restorer& restorer);

  /// Acts on an answer, and starts the next call. True if the program's socket has changed.
  bool advance();
  /// `advance` has an answer or a resume to act on.
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] bool is_over() const { return state_.endpoint() == 0; }
  [[nodiscard]] bool is_busy() const { return has_call() || memo_.has_calls(); }
  /// The program has ended with a failure, so its last requests need not finish.
  void abandon();
  /// The same for a child process, if its end has left a request that was sent under a file
  /// lock. That request may be stuck for good, and must not keep the lock from passing on.
  void on_child_failed();
  /// Null once the program has closed it.
  [[nodiscard]] UnixEndpoint* programs_end() const { return network_.find(own_end().state.peer()); }
  [[nodiscard]] bool is_closed() const { return programs_end() == nullptr; }
  /// Whoever sent the latest bytes can no longer read the answer. Others may still have the socket.
  [[nodiscard]] bool is_left() const;
  /// The program has left it with a request under file locks that may yet commit, which their next
  /// holder must not miss.
  [[nodiscard]] bool has_stray_commit() const;
  /// Whether it has carried any of the program's bytes, either way, since this was last asked.
  bool take_use() { return std::exchange(was_used_, false); }
  void on_use_of_another() { state_.set_others_uses(state_.others_uses() + 1); }
  [[nodiscard]] bool awaits_program() const {
    return !has_call() && state_.wish() == calls::Update::ROOM;
  }
  [[nodiscard]] SavedConversation save(files::Saver& saver) const;

 private:
  [[nodiscard]] bool has_call() const { return state_.call() != 0; }
  [[nodiscard]] bool must_finish() const;
  [[nodiscard]] bool has_unanswered_request() const;
  [[nodiscard]] bool has_unsent_request() const;
  void note_locks();
  /// Whether a commit now would be under file locks.
  [[nodiscard]] bool is_under_locks() const;
  /// Once the program has closed its end.
  Result<> linger();
  Result<> take_answer();
  Result<> take_piece(const calls::Outcome& outcome);
  /// Starts the next call, if one is due.
  Result<> speak();
  /// False if the server is to wait.
  bool make_prompt();
  /// Its request was sent under a file lock that has since been lost, or ended with the program.
  [[nodiscard]] bool has_outlived_a_lock() const;
  Result<> start(SavedConversation::Step step, const Result<CallId>& call);
  void start_over();
  bool deliver();
  [[nodiscard]] bool has_run_out() const;
  void close_handles();
  void end();

  [[nodiscard]] UnixEndpoint& own_end() const { return *network_.find(state_.endpoint()); }

  outside::Outside& outside_;
  UnixNetwork& network_;
  files::Vfs& vfs_;
  const HoldsSocket& holds_socket_;
  files::Memo memo_{outside_};
  SavedConversation state_;
  std::map<std::string, std::string> notes_;
  /// Never true between two calls of Conversations::advance.
  bool was_used_ = false;
};

}  // namespace perdure::kernel
