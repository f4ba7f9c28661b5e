#include "net/tls.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>

#include "base/random.h"

namespace perdure::net {
namespace {

/// A TlsStream, and at the other end of its socket a client that leaves everything to OpenSSL.
class AgainstOpenSsl : public ::testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    near = Fd(ends[0]);
    far = Fd(ends[1]);
    stream.emplace(context, near.get(), Side::server);
    SSL_CTX_set_keylog_callback(plain_context.get(), nullptr);
    peer.reset(SSL_new(plain_context.get()));
    SSL_set_fd(peer.get(), far.get());
    for (int flight = 0; flight < 2; ++flight) {
      SSL_connect(peer.get());
      ASSERT_EQ(read(), "");
      ASSERT_TRUE(stream->flush());
    }
    ASSERT_TRUE(stream->established());
  }

  Result<std::string> read() {
    ByteQueue text;
    TRY(stream->read(text));
    return std::string(text.view());
  }

  /// What the peer would send, taken off the socket.
  std::string intercept(std::string_view text) {
    SSL_write(peer.get(), text.data(), static_cast<int>(text.size()));
    std::string record(1000, '\0');
    record.resize(::read(near.get(), record.data(), record.size()));
    return record;
  }

  const Keys keys{Key(std::string(Key::secret_bytes, 'a'))};
  static constexpr int records_per_key = 300;
  const TlsContext context{keys, records_per_key};
  const TlsContext plain_context{keys};
  Fd near;
  Fd far;
  std::optional<TlsStream> stream;
  std::unique_ptr<SSL, void (*)(SSL*)> peer{nullptr, SSL_free};
};

TEST_F(AgainstOpenSsl, RecordsOfEverySizePassBothWays) {
  // More than 256 of them, so that the nonce carries.
  for (std::size_t size = 1; size < 50'000; size += size / 40 + 1) {
    const std::string sent = random_bytes(size);
    ASSERT_EQ(SSL_write(peer.get(), sent.data(), static_cast<int>(size)), size);
    ASSERT_TRUE(read() == sent);

    stream->write(sent);
    ASSERT_TRUE(stream->flush());
    std::string received(size, '\0');
    for (std::size_t done = 0, got = 0; done < size; done += got) {
      ASSERT_EQ(SSL_read_ex(peer.get(), &received[done], size - done, &got), 1);
    }
    ASSERT_TRUE(received == sent);
  }
}

TEST_F(AgainstOpenSsl, NoKeySealsMoreRecordsThanItsLimit) {
  static int updates = 0;
  updates = 0;
  SSL_set_msg_callback(
      peer.get(), [](int, int, int type, const void* message, std::size_t, SSL*, void*) {
        if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE)
          ++updates;
      });
  const std::string proof = stream->own_proof(keys.front());

  for (int count = 0; count <= 3 * records_per_key; ++count) {
    stream->write("x");
    ASSERT_TRUE(stream->flush());
    char received = 0;
    ASSERT_EQ(SSL_read(peer.get(), &received, 1), 1);
    ASSERT_EQ(received, 'x');
  }

  EXPECT_EQ(updates, 3);
  EXPECT_EQ(stream->own_proof(keys.front()), proof);
}

TEST_F(AgainstOpenSsl, ThePeersKeyUpdatesAreFollowed) {
  const std::string proof = stream->peers_proof(keys.front());
  for (const char* word : {"pay", " 5 ", "now"}) {
    ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    ASSERT_EQ(SSL_write(peer.get(), word, 3), 3);
  }

  EXPECT_EQ(read(), "pay 5 now");
  EXPECT_EQ(stream->peers_proof(keys.front()), proof);
}

TEST_F(AgainstOpenSsl, ARecordMayArriveAByteAtATime) {
  std::string received;
  for (const char byte : intercept("pay 5")) {
    EXPECT_EQ(received, "");
    ASSERT_TRUE(write_all(far.get(), {&byte, 1}));
    received = read().value();
  }

  EXPECT_EQ(received, "pay 5");
}

TEST_F(AgainstOpenSsl, AChangedRecordEndsTheStream) {
  std::string record = intercept("pay 5");
  record[9] ^= 1;
  ASSERT_TRUE(write_all(far.get(), record));

  EXPECT_EQ(read().error().code, ECONNRESET);
}

TEST_F(AgainstOpenSsl, ARepeatedRecordEndsTheStream) {
  const std::string record = intercept("pay 5");
  ASSERT_TRUE(write_all(far.get(), record));
  ASSERT_EQ(read(), "pay 5");
  ASSERT_TRUE(write_all(far.get(), record));

  EXPECT_EQ(read().error().code, ECONNRESET);
}

TEST_F(AgainstOpenSsl, AnAlertIsNotTakenForData) {
  SSL_shutdown(peer.get());

  EXPECT_EQ(read().error().code, ECONNRESET);
}

}  // namespace
}  // namespace perdure::net
