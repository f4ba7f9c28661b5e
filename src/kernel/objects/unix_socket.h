#pragma once

#include <memory>
#include <utility>

#include "kernel/objects/socket.h"
#include "kernel/objects/unix_network.h"

namespace perdure::kernel {

class System;

/// An AF_UNIX socket of any of the three types. It reaches only the image's own sockets: its names
/// are abstract ones, or files in /tmp and its like.
class UnixSocket final : public Socket {
 public:
  using Pair = std::pair<std::shared_ptr<UnixSocket>, std::shared_ptr<UnixSocket>>;

  /// `flags` may hold O_NONBLOCK.
  [[nodiscard]] static std::shared_ptr<UnixSocket> make(const Syscall& call, int type, int flags);
  [[nodiscard]] static Pair make_pair(const Syscall& call, int type, int flags);
  static void add_kind(files::Restorer& restorer, System& system);

  UnixSocket(System& system, UnixEndpoint& endpoint, int flags);
  ~UnixSocket() override { network_.close(id_); }

  /// Has the peer get ECONNRESET, once this socket is closed.
  void reset_peer();
  /// Like `write`, but as UnixNetwork::cork has it.
  Result<std::size_t> write_corked(const files::Memo& memo, std::string_view bytes);
  void uncork();

  [[nodiscard]] int family() const override { return AF_UNIX; }
  [[nodiscard]] int type() const override { return state().type(); }
  Result<> bind(const Syscall& call, std::string_view address) override;
  Result<> listen(const Syscall& call, int backlog) override;
  Result<> connect(const Syscall& call, std::string_view address) override;
  Result<std::shared_ptr<Socket>> accept(const Syscall& call, int flags) override;
  Result<> shut_down(const Syscall& call, bool input, bool output) override;
  [[nodiscard]] std::string own_address() const override;
  [[nodiscard]] Result<std::string> peer_address() const override;
  Result<std::size_t> send(const Syscall& call, const Message& message) override;
  Result<Message> receive(const Syscall& call, std::size_t size, bool peek) override;
  Result<std::string> option(int level, int name) override;
  Result<> set_option(const Syscall& call, int level, int name, std::string_view value) override;
  [[nodiscard]] const UnixEndpoint* inner_end() const override { return &endpoint_; }

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  Result<files::Status> stat(files::Memo& memo) override;
  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int events) const override;
  Result<std::uint64_t> bytes_ready(files::Memo& memo) override;
  [[nodiscard]] std::uint64_t changes() const override;
  [[nodiscard]] std::string name() const override;
  [[nodiscard]] std::string_view kind() const override { return "unix-socket"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  [[nodiscard]] SavedUnixEndpoint& state() const { return endpoint_.state; }
  [[nodiscard]] UnixEndpoint* peer() const { return network_.find(state().peer()); }
  /// A datagram socket that is connected takes messages from its peer alone.
  Result<> check_is_heard_by(const UnixEndpoint& target) const;
  [[nodiscard]] Result<UnixEndpoint*> look_up(const Syscall& call, std::string_view address) const;
  /// TCP's first write after a reset fails with that error, and so raises no SIGPIPE.
  Result<> report_reset(const files::Memo& memo);
  Result<std::size_t> send_to_peer(Message message, bool is_corked = false);
  Result<std::size_t> send_to(UnixEndpoint& target, Message message, bool is_corked = false);
  Result<Message> next_message(std::size_t size, bool peek);
  [[nodiscard]] int take_error();

  System& system_;
  UnixNetwork& network_;
  UnixEndpoint& endpoint_;
  /// The endpoint goes first when the whole image is destroyed.
  std::uint64_t id_;
};

}  // namespace perdure::kernel
