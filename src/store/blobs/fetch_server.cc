#include "store/blobs/fetch_server.h"

#include "store/blobs/blobs.pb.h"

namespace perdure::store {
namespace {

/// For one customer, a load ends with the blob that passes this, and starts once less is unsent.
/// Like a write, it is kept short for the log's sake.
constexpr std::size_t load_bytes = 2 * write_bytes_max;

}  // namespace

FetchServer::FetchServer(io::Port& port, BlobStore& blob_store)
    : blob_store_(blob_store),
      service_(port.serve(std::string(fetch_service_name),
                          [this](std::unique_ptr<io::Link> link) { accept(std::move(link)); })) {}

void FetchServer::accept(std::unique_ptr<io::Link> link) {
  const std::uint64_t number = ++accepted_;
  link->mark_as_bulk();
  link->start({
      .on_message = [this, number](std::string_view message) { on_request(number, message); },
      .on_close = [this, number](const Error&) { customers_.erase(number); },
      .on_drained =
          [this, number] {
            customers_.at(number).sender->on_drained();
            serve(number);
          },
  });
  customers_[number].sender.emplace(blob_store_.scheduler().sends(), *link);
  customers_[number].link = std::move(link);
}

void FetchServer::on_request(std::uint64_t number, std::string_view message) {
  Customer& customer = customers_.at(number);
  wire::BlobRequest request;
  const bool parsed = request.ParseFromArray(message.data(), static_cast<int>(message.size()));
  const auto id = BlobId::parse(request.id());
  if (!parsed || !id || customer.requests.size() >= blob_requests_max) {
    customers_.erase(number);
    return;
  }
  customer.requests.push_back(*id);
  serve(number);
}

void FetchServer::serve(std::uint64_t number) {
  Customer& customer = customers_.at(number);
  if (customer.is_loading || customer.sender->unsent_bytes() >= load_bytes) return;
  std::vector<BlobId> ids;
  for (std::size_t bytes = 0; bytes < load_bytes && !customer.requests.empty();) {
    ids.push_back(customer.requests.front());
    customer.requests.pop_front();
    bytes += blob_store_.size_of(ids.back());
  }
  if (ids.empty()) return;
  customer.is_loading = true;
  blob_store_.load(ids, lifetime_.guard(std::bind_front(&FetchServer::on_loaded, this, number)));
}

void FetchServer::on_loaded(std::uint64_t number, std::vector<Blob> blobs) {
  const auto found = customers_.find(number);
  if (found == customers_.end()) return;
  for (Blob& blob : blobs) found->second.sender->add({std::move(blob)});
  found->second.is_loading = false;
  serve(number);
}

}  // namespace perdure::store
