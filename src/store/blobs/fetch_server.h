#pragma once

#include <deque>
#include <map>

#include "store/blobs/blob_store.h"
#include "store/blobs/transfer.h"

namespace perdure::store {

inline constexpr std::string_view fetch_service_name = "store.fetch/2";
/// How many requests one link may have unanswered.
inline constexpr std::size_t blob_requests_max = 32;

/// Sends blobs to the nodes that ask for them. It reads the next few while it sends.
class FetchServer {
 public:
  FetchServer(io::Port& port, BlobStore& blob_store);

 private:
  struct Customer {
    std::unique_ptr<io::Link> link;
    std::deque<BlobId> requests;
    bool is_loading = false;
    std::optional<BlobSender> sender;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_request(std::uint64_t number, std::string_view message);
  void serve(std::uint64_t number);
  void on_loaded(std::uint64_t number, std::vector<Blob> blobs);

  BlobStore& blob_store_;
  std::uint64_t accepted_ = 0;
  std::map<std::uint64_t, Customer> customers_;
  Lifetime lifetime_;
  Hold service_;
};

}  // namespace perdure::store
