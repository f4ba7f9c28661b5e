#pragma once

#include <deque>
#include <map>

#include "io/network.h"
#include "store/blobs/shelf.h"

namespace perdure::store {

inline constexpr std::string_view blob_service_name = "store.blobs/1";
/// How many requests one link may have unanswered.
inline constexpr std::size_t blob_requests_max = 8;

/// Sends blobs to the nodes that ask for them, a chunk at a time, so that a big one holds up
/// neither the loop nor memory.
class Supplier {
 public:
  Supplier(io::Port& port, Shelf& shelf);

 private:
  struct Customer {
    std::unique_ptr<io::Link> link;
    /// The first is being loaded or sent.
    std::deque<BlobId> requests;
    Bytes bytes;
    std::size_t sent_bytes = 0;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_request(std::uint64_t number, std::string_view message);
  void load(std::uint64_t number);
  void send_chunks(std::uint64_t number);
  void finish_request(std::uint64_t number);

  Shelf& shelf_;
  std::uint64_t accepted_ = 0;
  std::map<std::uint64_t, Customer> customers_;
  Lifetime lifetime_;
  Hold service_;
};

}  // namespace perdure::store
