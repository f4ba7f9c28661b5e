#include "site/viewers.h"

#include <gmock/gmock.h>

#include "calls/protocol.h"
#include "remote/names.h"
#include "remote/remote.pb.h"
#include "site/config/site_file.h"
#include "site/part_service.h"
#include "store/admin.pb.h"
#include "store/backup/backup_service.h"
#include "tests/base/scratch_folder.h"
#include "volumes/layout.h"
#include "volumes/volumes.pb.h"

namespace perdure::site {
namespace {

using ::testing::HasSubstr;

struct Viewers : ::testing::Test {
  /// Whether a part's service gets this message from one who holds `shown`.
  bool gets_through(const net::Key& shown, std::string_view service, const std::string& message) {
    net::Loop loop;
    const auto part = net::make_network(loop, {key}, viewer_rules());
    const auto port = part->listen({"127.0.0.1", 0}).value();
    bool has_arrived = false;
    std::unique_ptr<io::Link> accepted;
    const Hold serving = port->serve(std::string(service), [&](std::unique_ptr<io::Link> link) {
      (accepted = std::move(link))->start({.on_message = [&](std::string_view) {
        has_arrived = true;
        loop.stop();
      }});
    });
    const auto caller = net::make_network(loop, {shown});
    const auto link = caller->dial(port->address(), service);
    link->start({.on_close = [&](const Error& error) {
      EXPECT_THAT(error.message, HasSubstr("can only look"));
      loop.stop();
    }});
    link->send(message);
    loop.run();
    return has_arrived;
  }

  bool may_send(std::string_view service, const google::protobuf::MessageLite& message) {
    EXPECT_TRUE(gets_through(key, service, message.SerializeAsString()));
    return gets_through(key.viewer(), service, message.SerializeAsString());
  }

  net::Key key{std::string(net::Key::secret_bytes, 'k')};
};

TEST_F(Viewers, CanDescribeAProcessButNotChangeFeedOrDumpIt) {
  remote::Request request;
  request.set_command(remote::Request::DESCRIBE);
  EXPECT_TRUE(may_send(remote::service, request));
  request.set_command(remote::Request::KILL);
  EXPECT_FALSE(may_send(remote::service, request));
  request.mutable_follow()->set_feeds(true);
  EXPECT_FALSE(may_send(remote::service, request));
  request.mutable_image();
  EXPECT_FALSE(may_send(remote::service, request));
  request.mutable_spawn();
  EXPECT_FALSE(may_send(remote::service, request));
}

TEST_F(Viewers, CanSurveyShardsVolumesAndPartsButGiveNoOrder) {
  store::AdminRequest to_store;
  volumes::Request to_volumes;
  PartRequest to_part;
  to_volumes.set_kind(volumes::Request::LIST);
  EXPECT_TRUE(may_send("store.admin/2", to_store));
  EXPECT_TRUE(may_send(volumes::service_name, to_volumes));
  EXPECT_TRUE(may_send(part_service, to_part));

  to_store.set_quiesce(true);
  to_volumes.set_kind(volumes::Request::RETIRE);
  to_part.set_key_in_use(key.id());
  EXPECT_FALSE(may_send("store.admin/2", to_store));
  EXPECT_FALSE(may_send(volumes::service_name, to_volumes));
  EXPECT_FALSE(may_send(part_service, to_part));
}

TEST_F(Viewers, ReachNoOtherService) {
  EXPECT_FALSE(may_send(calls::service_name, PartRequest()));
  EXPECT_FALSE(may_send(store::backup_service_name, PartRequest()));
}

TEST_F(Viewers, GetNoPasswordWithTheSitesFile) {
  const testing::ScratchFolder scratch;
  const Result<Site> site = parse_site(R"(version = 1
key = "key"

[[machine]]
name = "a"
rack = "r"
host = "127.0.0.1"
port = 11000
dir = "data"
parts = ["node-0", "names-0", "coordinator-0", "ledger-0", "proxy-0"]

[proxies]
proxy-0 = "host=localhost sslkey=/key sslpassword=sesame"

[postgres]
ledger-0 = "postgresql://me:sesame@localhost/books"
)",
                                       scratch.path() / "site.toml");

  ASSERT_TRUE(make_viewer_folder(site.value(), key, scratch.path() / "viewer"));

  EXPECT_FALSE(read_file(scratch.path() / "viewer/site.toml").value().contains("sesame"));
  EXPECT_EQ(read_site(scratch.path() / "viewer/site.toml").value().parts.size(), 5);
}

}  // namespace
}  // namespace perdure::site
