#include "net/tls.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>

#include "base/random.h"

namespace perdure::net {
namespace {

const Keys keys{Key(std::string(Key::secret_bytes, 'a'))};

std::pair<Fd, Fd> socket_pair() {
  std::array<int, 2> ends{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  return {Fd(ends[0]), Fd(ends[1])};
}

/// A peer that leaves everything to OpenSSL, with the settings of releases up to 0.3.1.
class OpenSslPeer {
 public:
  OpenSslPeer(int socket, Side side, std::string identity, std::string secret)
      : identity_(std::move(identity)), secret_(std::move(secret)) {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(context, "X25519");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_psk_use_session_callback(
        context, [](SSL* ssl, const EVP_MD*, const unsigned char** identity, std::size_t* size,
                    SSL_SESSION** session) {
          *identity = reinterpret_cast<const unsigned char*>(of(ssl).identity_.data());
          *size = of(ssl).identity_.size();
          *session = of(ssl).make_session();
          return 1;
        });
    SSL_CTX_set_psk_find_session_callback(
        context, [](SSL* ssl, const unsigned char* id, std::size_t size, SSL_SESSION** session) {
          const bool is_known = of(ssl).identity_ == std::string(id, id + size);
          *session = is_known ? of(ssl).make_session() : nullptr;
          return 1;
        });
    ssl_.reset(SSL_new(context));
    SSL_CTX_free(context);
    SSL_set_app_data(get(), this);
    SSL_set_fd(get(), socket);
    side == Side::client ? SSL_set_connect_state(get()) : SSL_set_accept_state(get());
  }

  [[nodiscard]] SSL* get() const { return ssl_.get(); }

 private:
  static OpenSslPeer& of(SSL* ssl) { return *static_cast<OpenSslPeer*>(SSL_get_app_data(ssl)); }

  [[nodiscard]] SSL_SESSION* make_session() const {
    constexpr std::array<unsigned char, 2> cipher{0x13, 0x01};
    SSL_SESSION* session = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(session, reinterpret_cast<const unsigned char*>(secret_.data()),
                                secret_.size());
    SSL_SESSION_set_cipher(session, SSL_CIPHER_find(get(), cipher.data()));
    SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
    return session;
  }

  std::string identity_;
  std::string secret_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_{nullptr, SSL_free};
};

/// A TlsStream on the side that is the parameter, and OpenSSL at the other end of its socket.
class AgainstOpenSsl : public ::testing::TestWithParam<Side> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(shake_hands(keys.front().id(), keys.front().derive("link secret/1")));
    ASSERT_TRUE(stream->established());
    ASSERT_EQ(SSL_is_init_finished(peer->get()), 1);
  }

  Result<> shake_hands(std::string identity, std::string secret) {
    std::tie(near, far) = socket_pair();
    stream.emplace(context, near.get(), GetParam());
    peer.emplace(far.get(), GetParam() == Side::client ? Side::server : Side::client,
                 std::move(identity), std::move(secret));
    for (int flight = 0; flight < 2; ++flight) {
      TRY(stream->flush());
      SSL_do_handshake(peer->get());
      EXPECT_EQ(TRY(read()), "");
    }
    return {};
  }

  Result<std::string> read() {
    ByteQueue text;
    TRY(stream->read(text));
    return std::string(text.view());
  }

  /// What the peer would send, taken off the socket.
  std::string intercept(std::string_view text) {
    SSL_write(peer->get(), text.data(), static_cast<int>(text.size()));
    std::string record(1000, '\0');
    record.resize(::read(near.get(), record.data(), record.size()));
    return record;
  }

  static constexpr int records_per_key = 300;
  const TlsContext context{keys, records_per_key};
  Fd near;
  Fd far;
  std::optional<TlsStream> stream;
  std::optional<OpenSslPeer> peer;
};

INSTANTIATE_TEST_SUITE_P(Sides, AgainstOpenSsl, ::testing::Values(Side::client, Side::server));

TEST_P(AgainstOpenSsl, APeerWithAnotherKeyIsRefusedWhateverItCallsIt) {
  const Key other(std::string(Key::secret_bytes, 'b'));
  for (const std::string& identity : {other.id(), keys.front().id()}) {
    EXPECT_EQ(shake_hands(identity, other.derive("link secret/1")).error().code, EACCES);
    EXPECT_FALSE(stream->established());
  }
}

TEST_P(AgainstOpenSsl, RecordsOfEverySizePassBothWays) {
  // More than 256 of them, so that the nonce carries.
  for (std::size_t size = 1; size < 50'000; size += size / 40 + 1) {
    const std::string sent = random_bytes(size);
    ASSERT_EQ(SSL_write(peer->get(), sent.data(), static_cast<int>(size)), size);
    ASSERT_TRUE(read() == sent);

    stream->write(sent);
    ASSERT_TRUE(stream->flush());
    std::string received(size, '\0');
    for (std::size_t done = 0, got = 0; done < size; done += got) {
      ASSERT_EQ(SSL_read_ex(peer->get(), &received[done], size - done, &got), 1);
    }
    ASSERT_TRUE(received == sent);
  }
}

TEST_P(AgainstOpenSsl, NoKeySealsMoreRecordsThanItsLimit) {
  static int updates = 0;
  updates = 0;
  SSL_set_msg_callback(
      peer->get(), [](int, int, int type, const void* message, std::size_t, SSL*, void*) {
        if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE)
          ++updates;
      });
  const std::string proof = stream->own_proof(keys.front());

  for (int count = 0; count <= 3 * records_per_key; ++count) {
    stream->write("x");
    ASSERT_TRUE(stream->flush());
    char received = 0;
    ASSERT_EQ(SSL_read(peer->get(), &received, 1), 1);
    ASSERT_EQ(received, 'x');
  }

  EXPECT_EQ(updates, 3);
  EXPECT_EQ(stream->own_proof(keys.front()), proof);
}

TEST_P(AgainstOpenSsl, ThePeersKeyUpdatesAreFollowed) {
  const std::string proof = stream->peers_proof(keys.front());
  for (const char* word : {"pay", " 5 ", "now"}) {
    ASSERT_EQ(SSL_key_update(peer->get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    ASSERT_EQ(SSL_write(peer->get(), word, 3), 3);
  }

  EXPECT_EQ(read(), "pay 5 now");
  EXPECT_EQ(stream->peers_proof(keys.front()), proof);
}

TEST_P(AgainstOpenSsl, ARecordMayArriveAByteAtATime) {
  std::string received;
  for (const char byte : intercept("pay 5")) {
    EXPECT_EQ(received, "");
    ASSERT_TRUE(write_all(far.get(), {&byte, 1}));
    received = read().value();
  }

  EXPECT_EQ(received, "pay 5");
}

TEST_P(AgainstOpenSsl, AChangedRecordEndsTheStream) {
  std::string record = intercept("pay 5");
  record[9] ^= 1;
  ASSERT_TRUE(write_all(far.get(), record));

  EXPECT_EQ(read().error().code, ECONNRESET);
}

TEST_P(AgainstOpenSsl, ARepeatedRecordEndsTheStream) {
  const std::string record = intercept("pay 5");
  ASSERT_TRUE(write_all(far.get(), record));
  ASSERT_EQ(read(), "pay 5");
  ASSERT_TRUE(write_all(far.get(), record));

  EXPECT_EQ(read().error().code, ECONNRESET);
}

TEST_P(AgainstOpenSsl, AnAlertIsNotTakenForData) {
  SSL_shutdown(peer->get());

  EXPECT_EQ(read().error().code, ECONNRESET);
}

/// Two streams, whose flights the test carries.
struct Ends {
  struct End {
    End(const TlsContext& context, Side side) : stream(context, sockets.first.get(), side) {}

    std::string flight() {
      EXPECT_TRUE(stream.flush());
      std::string bytes(1000, '\0');
      bytes.resize(std::max<ssize_t>(::read(sockets.second.get(), bytes.data(), bytes.size()), 0));
      return bytes;
    }
    bool take(std::string_view bytes) {
      ByteQueue text;
      return write_all(sockets.second.get(), bytes) && stream.read(text);
    }

    std::pair<Fd, Fd> sockets = socket_pair();
    TlsStream stream;
  };

  explicit Ends(const TlsContext& context)
      : client(context, Side::client), server(context, Side::server) {}

  End& sender_of(int flight) { return flight == 1 ? server : client; }
  End& receiver_of(int flight) { return flight == 1 ? client : server; }

  End client;
  End server;
};

TEST(Handshake, ItsFlightsMayArriveAByteAtATime) {
  const TlsContext context(keys);
  Ends ends(context);
  for (int flight = 0; flight < 3; ++flight) {
    for (const char byte : ends.sender_of(flight).flight()) {
      ASSERT_FALSE(ends.server.stream.established());
      ASSERT_TRUE(ends.receiver_of(flight).take({&byte, 1}));
    }
  }

  EXPECT_TRUE(ends.server.stream.established());
  EXPECT_EQ(ends.client.stream.own_proof(keys[0]), ends.server.stream.peers_proof(keys[0]));
}

TEST(Handshake, NoChangedBitGetsThrough) {
  const TlsContext context(keys);
  // That of a hello's record. RFC 8446 has it ignored.
  constexpr std::size_t minor_version = 2;
  for (int spoilt = 0; spoilt < 3; ++spoilt) {
    for (std::size_t bit = 0, bits = 1; bit < bits; ++bit) {
      if (spoilt < 2 && bit / 8 == minor_version) continue;
      Ends ends(context);
      for (int flight = 0; flight < 3; ++flight) {
        std::string bytes = ends.sender_of(flight).flight();
        if (flight == spoilt) {
          bits = 8 * bytes.size();
          bytes.at(bit / 8) ^= static_cast<char>(1 << bit % 8);
        }
        if (!ends.receiver_of(flight).take(bytes)) break;
      }
      ASSERT_FALSE(ends.server.stream.established()) << spoilt << ", " << bit;
      ASSERT_EQ(ends.client.stream.established(), spoilt == 2) << spoilt << ", " << bit;
    }
  }
}

TEST(Handshake, ARecordingIsOfNoUseThoughTheKeySharesAreTheSame) {
  const TlsContext context(keys);
  // This one keeps the share.
  const Ends overlapping(context);
  Ends first(context);
  std::array<std::string, 3> flights;
  for (int flight = 0; flight < 3; ++flight) {
    flights.at(flight) = first.sender_of(flight).flight();
    ASSERT_TRUE(first.receiver_of(flight).take(flights.at(flight)));
  }

  Ends second(context);
  EXPECT_FALSE(second.client.take(flights[1]));
  EXPECT_TRUE(second.server.take(flights[0]));
  EXPECT_FALSE(second.server.take(flights[2]));
  EXPECT_FALSE(second.server.stream.established());
}

TEST(KeyShares, OneServesOnlyHandshakesThatOverlapAndForASecond) {
  KeyShares shares;
  const Instant start;
  auto first = shares.take(start);
  EXPECT_EQ(shares.take(start + 999ms), first);

  auto second = shares.take(start + 1s);
  EXPECT_NE(second->public_half(), first->public_half());

  const std::string half = second->public_half();
  const std::weak_ptr erased = std::exchange(second, nullptr);
  EXPECT_TRUE(erased.expired());
  EXPECT_NE(shares.take(start + 1s)->public_half(), half);
}

TEST(KeyShares, AHalfOfSmallOrderIsRefusedAndSpoilsNoLaterExchange) {
  const KeyShare own;
  const KeyShare other;

  EXPECT_FALSE(own.agree(std::string(KeyShare::public_bytes, '\0')));
  EXPECT_FALSE(own.agree("short"));
  EXPECT_TRUE(
      own.agree(other.public_half()).value().equals(other.agree(own.public_half()).value()));
}

}  // namespace
}  // namespace perdure::net
