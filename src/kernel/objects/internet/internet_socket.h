#pragma once

#include <memory>
#include <optional>

#include "files/saving.h"
#include "kernel/objects/internet/address.h"
#include "kernel/objects/internet/line.h"
#include "kernel/objects/socket.h"

namespace perdure::kernel {

class UnixSocket;

/// A TCP or UDP socket. It leads out through a Line, unless it listens or connects to a listener of
/// its own image: see loopback.h. A listener on the published port also accepts Lines.
class InternetSocket final : public Socket {
 public:
  /// `flags` may hold O_NONBLOCK.
  static Result<std::shared_ptr<InternetSocket>> make(const Syscall& call, int family, int type,
                                                      int protocol, int flags);
  static void add_kind(files::Restorer& restorer, System& system);

  InternetSocket(System& system, SavedInternetSocket state, int flags)
      : Socket(flags), system_(system), state_(std::move(state)) {}
  ~InternetSocket() override;

  [[nodiscard]] int family() const override { return state_.family(); }
  [[nodiscard]] int type() const override { return state_.type(); }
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
  [[nodiscard]] const UnixEndpoint* inner_end() const override {
    return inner_ ? inner_->inner_end() : nullptr;
  }

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  Result<files::Status> stat(files::Memo& memo) override;
  int poll() override;
  [[nodiscard]] std::optional<std::uint64_t> edges(int events) const override;
  [[nodiscard]] bool has_arrival() const override;
  Result<std::uint64_t> bytes_ready(files::Memo& memo) override;
  [[nodiscard]] std::uint64_t changes() const override;
  [[nodiscard]] std::string name() const override;
  [[nodiscard]] bool is_outward() const override { return true; }
  [[nodiscard]] std::string_view kind() const override { return "internet-socket"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  [[nodiscard]] bool is_stream() const { return type() == SOCK_STREAM; }
  [[nodiscard]] bool is_connected_inside() const { return inner_ && inner_->peer_address(); }
  [[nodiscard]] bool is_listening() const;
  [[nodiscard]] bool is_on(int level, int name) const;
  /// IP_RECVERR or its like is on. There is no queue for those errors.
  [[nodiscard]] bool wants_queued_errors() const;
  /// Which of the image's own addresses a program means by this one. Empty if none.
  [[nodiscard]] std::optional<InternetAddress> inside(const Syscall& call,
                                                      const InternetAddress& given) const;
  Result<> bind_inside(const Syscall& call, const InternetAddress& own);
  Result<> connect_inside(const Syscall& call, const InternetAddress& peer);
  Result<> connect_to_server(const Syscall& call, const InternetAddress& peer,
                             const std::string& server);
  Result<> connect_outside(const Syscall& call, const InternetAddress& peer);
  /// Whether `incoming_` is connected. If not, a published listener goes on waiting for a caller.
  bool has_caller();
  Result<std::unique_ptr<Line>> take_caller();
  std::unique_ptr<Line> take_incoming();
  void stop_publishing();
  Result<> aim_datagrams(const Syscall& call, std::string_view address);
  Result<> open_line(const Syscall& call, std::string_view peer);
  void drop_line();
  /// Before a datagram is sent.
  Result<> revive_line();
  Result<std::size_t> send_to_peer(files::Memo& memo, std::string_view bytes, bool has_more);
  [[nodiscard]] UnixSocket& stand_in() const;
  /// A wait becomes EAGAIN under O_NONBLOCK.
  template <typename T>
  Result<T> if_ready(Result<T> result) const;

  System& system_;
  SavedInternetSocket state_;
  /// At most one of these two is set.
  std::unique_ptr<Line> line_;
  std::shared_ptr<Socket> inner_;
  /// A published listener's next connection from outside.
  std::unique_ptr<Line> incoming_;
};

}  // namespace perdure::kernel
