#pragma once

#include <deque>
#include <functional>
#include <map>

#include "io/network.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// Serves "store.admin/2": hands over each link's requests one at a time, and sends the replies.
class AdminService {
 public:
  using Respond = std::function<void(const AdminReply&)>;
  /// It responds once, after it has returned.
  using Handler = std::function<void(const AdminRequest&, Respond)>;

  /// `on_stop_abandoned` runs when the last link that had asked for a planned stop has closed.
  AdminService(io::Port& port, Handler handler, std::function<void()> on_stop_abandoned);

  [[nodiscard]] io::Port& port() const { return port_; }

 private:
  struct Client {
    std::unique_ptr<io::Link> link;
    /// The first is being handled.
    std::deque<AdminRequest> requests;
    bool wants_stop = false;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_request(std::uint64_t number, std::string_view message);
  void handle_first(std::uint64_t number);
  void drop(std::uint64_t number);

  io::Port& port_;
  Handler handler_;
  std::function<void()> on_stop_abandoned_;
  std::uint64_t accepted_ = 0;
  std::string notes_;
  std::map<std::uint64_t, Client> clients_;
  Hold service_;
};

}  // namespace perdure::store
