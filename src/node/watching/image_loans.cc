#include "node/watching/image_loans.h"

#include "node/watching/process_status.h"

namespace perdure::node {
namespace {

/// The shard's log grows for as long as a loan lasts.
constexpr Duration idle_max = 10s;
constexpr Duration loan_max = 10min;

}  // namespace

void ImageLoans::serve(const remote::ImageRequest& request, const Process& process,
                       Responder responder) {
  if (request.ticket() == 0) return lend(process, std::move(responder));
  const std::optional<BlobId> blob = BlobId::parse(request.blob());
  if (!blob || !loans_.contains(request.ticket())) {
    return responder.refuse({ESTALE,
                             "the process moved, or its checkpoint was read too slowly; try again, "
                             "if need be after `perdure pause`"});
  }
  extend(request.ticket());
  facilities_.reader.compute([&store = facilities_.store, blob] { return store.read_blob(*blob); },
                             [responder = std::move(responder)](Result<std::string> bytes) mutable {
                               if (!bytes) return responder.refuse(bytes.error());
                               remote::Reply reply;
                               reply.mutable_image()->set_bytes(std::move(*bytes));
                               responder.reply(std::move(reply));
                             });
}

void ImageLoans::lend(const Process& process, Responder responder) {
  const std::uint64_t ticket = facilities_.loop.random() | 1U;
  loans_[ticket] = {shard_.keep_from(process.history().oldest()),
                    facilities_.loop.now() + loan_max};
  extend(ticket);
  remote::Reply reply;
  *reply.mutable_process() = describe(process);
  reply.mutable_image()->set_ticket(ticket);
  reply.mutable_image()->set_bytes(process.history().checkpoint().SerializeAsString());
  shard_.log().when_confirmed(
      [responder = std::move(responder), reply = std::move(reply)]() mutable {
        responder.reply(std::move(reply));
      });
}

void ImageLoans::extend(std::uint64_t ticket) {
  Loan& loan = loans_.at(ticket);
  loan.idle = facilities_.loop.after(std::min(idle_max, loan.ends_by - facilities_.loop.now()),
                                     [this, ticket] { loans_.erase(ticket); });
}

}  // namespace perdure::node
