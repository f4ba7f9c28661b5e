#pragma once

#include "files/saving.h"
#include "kernel/objects/objects.pb.h"
#include "kernel/objects/socket.h"

namespace perdure::kernel {

/// A NETLINK_ROUTE socket. It answers requests for the lists of interfaces.h, and nothing ever
/// changes in those.
class RouteSocket final : public Socket {
 public:
  static void add_kind(files::Restorer& restorer);
  static Result<std::shared_ptr<Socket>> make(const Syscall& call, int type, int protocol,
                                              int flags);

  RouteSocket(SavedRouteSocket state, int flags);

  [[nodiscard]] int family() const override { return AF_NETLINK; }
  [[nodiscard]] int type() const override { return state_.type(); }

  Result<> bind(const Syscall& call, std::string_view address) override;
  Result<> listen(const Syscall&, int /*backlog*/) override { return fail(EOPNOTSUPP); }
  Result<> connect(const Syscall&, std::string_view /*address*/) override { return {}; }
  Result<std::shared_ptr<Socket>> accept(const Syscall&, int /*flags*/) override {
    return fail(EOPNOTSUPP);
  }
  Result<> shut_down(const Syscall&, bool /*input*/, bool /*output*/) override {
    return fail(EOPNOTSUPP);
  }
  [[nodiscard]] std::string own_address() const override;
  [[nodiscard]] Result<std::string> peer_address() const override;

  Result<std::size_t> send(const Syscall& call, const Message& message) override;
  Result<Message> receive(const Syscall& call, std::size_t size, bool peek) override;
  Result<std::string> option(int /*level*/, int /*name*/) override { return fail(ENOPROTOOPT); }
  Result<> set_option(const Syscall& call, int level, int name, std::string_view value) override;

  Result<std::string> read(files::Memo& memo, std::size_t size, files::Offset at) override;
  Result<std::size_t> write(files::Memo& memo, std::string_view bytes, files::Offset at) override;
  int poll() override;
  [[nodiscard]] std::uint64_t changes() const override { return state_.changes(); }
  [[nodiscard]] std::string_view kind() const override { return "route-socket"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  /// False if the reply is a refusal.
  Result<bool> answer(std::string_view request);
  Result<std::string> take_reply(bool peek);

  SavedRouteSocket state_;
};

}  // namespace perdure::kernel
