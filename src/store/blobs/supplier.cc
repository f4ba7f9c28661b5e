#include "store/blobs/supplier.h"

#include "store/wire.pb.h"

namespace perdure::store {
namespace {

constexpr std::size_t chunk_bytes = 256 << 10;

}  // namespace

Supplier::Supplier(io::Port& port, Shelf& shelf)
    : shelf_(shelf),
      service_(port.serve(std::string(blob_service_name),
                          [this](std::unique_ptr<io::Link> link) { accept(std::move(link)); })) {}

void Supplier::accept(std::unique_ptr<io::Link> link) {
  const std::uint64_t number = ++accepted_;
  link->start({
      .on_message = [this, number](std::string_view message) { on_request(number, message); },
      .on_close = [this, number](const Error&) { customers_.erase(number); },
      .on_drained = [this, number] { send_chunks(number); },
  });
  customers_[number].link = std::move(link);
}

void Supplier::on_request(std::uint64_t number, std::string_view message) {
  Customer& customer = customers_.at(number);
  wire::BlobRequest request;
  const bool parsed = request.ParseFromArray(message.data(), static_cast<int>(message.size()));
  const auto id = BlobId::parse(request.id());
  if (!parsed || !id || customer.requests.size() >= blob_requests_max) {
    customers_.erase(number);
    return;
  }
  customer.requests.push_back(*id);
  if (customer.requests.size() == 1) load(number);
}

void Supplier::load(std::uint64_t number) {
  shelf_.load(customers_.at(number).requests.front(), lifetime_.guard([this, number](Bytes bytes) {
    const auto found = customers_.find(number);
    if (found == customers_.end()) return;
    if (bytes) {
      found->second.bytes = std::move(bytes);
      return send_chunks(number);
    }
    wire::BlobChunk chunk;
    chunk.set_lacking(true);
    found->second.link->send(chunk.SerializeAsString());
    finish_request(number);
  }));
}

void Supplier::send_chunks(std::uint64_t number) {
  Customer& customer = customers_.at(number);
  while (customer.bytes && customer.link->backlog_bytes() < chunk_bytes) {
    wire::BlobChunk chunk;
    chunk.set_size(customer.bytes->size());
    chunk.set_bytes(customer.bytes->substr(customer.sent_bytes, chunk_bytes));
    customer.link->send(chunk.SerializeAsString());
    customer.sent_bytes += chunk.bytes().size();
    if (customer.sent_bytes == chunk.size()) finish_request(number);
  }
}

void Supplier::finish_request(std::uint64_t number) {
  Customer& customer = customers_.at(number);
  customer.bytes.reset();
  customer.sent_bytes = 0;
  customer.requests.pop_front();
  if (!customer.requests.empty()) load(number);
}

}  // namespace perdure::store
