#include "kit/copies/gathering.h"

#include "io/progress.h"
#include "kit/copies/seeding.h"
#include "kit/sqlite/record.h"

namespace perdure::kit::copies {
namespace {

constexpr std::size_t reply_bytes = 1 << 20;

class Gatherer {
 public:
  Gatherer(io::Loop& loop, io::Network& network, Gathering what)
      : loop_(loop), network_(network), what_(std::move(what)) {
    starting_ = loop_.after({}, [this] { ask_next_peer(); });
  }

 private:
  void ask_next_peer() {
    link_.reset();
    silence_.stop();
    if (what_.peers.empty()) return std::exchange(what_.on_done, nullptr)(std::move(records_));
    link_ = network_.dial(what_.peers.back(), service_name);
    what_.peers.pop_back();
    link_->start({.on_message = std::bind_front(&Gatherer::on_reply, this),
                  .on_close = [this](const Error&) { pass_over_peer(); },
                  .on_progress = silence_.listener()});
    ask(what_.after);
  }

  void pass_over_peer() {
    records_.may_lack_some = true;
    ask_next_peer();
  }

  void ask(std::uint64_t after) {
    SeedRequest request;
    request.set_volume(what_.volume.bytes());
    request.set_spooled_after(after);
    link_->send(request.SerializeAsString());
    silence_.start();
  }

  void on_reply(std::string_view bytes) {
    SeedReply reply;
    if (!reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || reply.has_refusal())
      return pass_over_peer();
    records_.may_lack_some |= reply.has_unread_spool();
    if (reply.spooled().empty()) return ask_next_peer();
    for (const std::string& record : reply.spooled()) records_.add(record);
    const auto last = sqlite::Record::decode(*reply.spooled().rbegin());
    last ? ask(last->stamp.index) : pass_over_peer();
  }

  io::Loop& loop_;
  io::Network& network_;
  Gathering what_;
  SpooledRecords records_;
  io::SilenceLimit silence_{loop_, peer_patience, [this] { pass_over_peer(); }};
  std::unique_ptr<io::Link> link_;
  Hold starting_;
};

}  // namespace

Hold gather(io::Loop& loop, io::Network& network, Gathering what) {
  return Hold([gatherer = std::make_unique<Gatherer>(loop, network, std::move(what))] {});
}

SeedReply serve_spooled(const Folder& folder, std::uint64_t after) {
  SpooledRecords records(reply_bytes);
  records.read(folder, after);
  SeedReply reply;
  for (const std::string_view record : records.all()) reply.add_spooled(std::string(record));
  reply.set_has_unread_spool(records.may_lack_some);
  return reply;
}

}  // namespace perdure::kit::copies
