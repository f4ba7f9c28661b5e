#include "lab/apart/wire.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/hmac.h>
#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/invariant.h"
#include "base/random.h"

namespace perdure::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Progress, started_ones, running, drained_ones, outcomes, timed,
                                   slow)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, host, spins_per_ms, progress, reached, heard, trouble,
                                   file, offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Receipt, now, begun, reached, trouble)

namespace {

constexpr std::size_t proof_bytes = 32;

/// A message is this, its JSON, and then its piece of a file.
struct Header {
  static constexpr std::uint32_t this_version = 3;

  std::uint32_t version = this_version;
  std::uint32_t json_bytes = 0;
  std::uint32_t piece_bytes = 0;
};

Result<> receive_exactly(int socket, void* into, std::size_t size) {
  for (auto* next = static_cast<char*>(into); size > 0;) {
    const ssize_t got = TEMP_FAILURE_RETRY(::recv(socket, next, size, MSG_WAITALL));
    if (got < 0) return fail_errno("the connection broke");
    if (got == 0) return fail(ECONNRESET, "the connection was closed");
    next += got;
    size -= got;
  }
  return {};
}

Result<std::string> receive_text(int socket, std::size_t size) {
  if (size > piece_bytes_max) return fail(EMSGSIZE, "a message is too long");
  std::string text(size, '\0');
  TRY(receive_exactly(socket, text.data(), size));
  return text;
}

struct Frame {
  [[nodiscard]] std::string bytes() const {
    const Header header{.json_bytes = static_cast<std::uint32_t>(json.size()),
                        .piece_bytes = static_cast<std::uint32_t>(piece.size())};
    return std::string(reinterpret_cast<const char*>(&header), sizeof header) + json + piece;
  }

  std::string json;
  std::string piece;
};

Result<Frame> receive_frame(int socket) {
  Header header;
  TRY(receive_exactly(socket, &header, sizeof header));
  if (header.version != Header::this_version) {
    return fail(EPROTO, "the other side is not this version of perdure-lab");
  }
  Frame frame;
  frame.json = TRY(receive_text(socket, header.json_bytes));
  frame.piece = TRY(receive_text(socket, header.piece_bytes));
  return frame;
}

Result<> send_all(int socket, std::string_view left) {
  while (!left.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(::send(socket, left.data(), left.size(), MSG_NOSIGNAL));
    if (sent < 0) return fail_errno("the connection broke");
    left.remove_prefix(sent);
  }
  return {};
}

std::string encode(const nlohmann::json& message) {
  return message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename Message>
Result<Message> decode(const std::string& json) {
  try {
    return nlohmann::json::parse(json).get<Message>();
  } catch (const nlohmann::json::exception& problem) {
    return fail(EBADMSG, "a message makes no sense: {}", problem.what());
  }
}

}  // namespace

void set_up_socket(int socket) {
  const int on = 1;
  const timeval limit{.tv_sec = silence_max / 1s};
  ::fcntl(socket, F_SETFL, 0);
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
}

Result<Seal> Seal::offer(int socket, std::string terms) {
  std::string challenge = random_bytes(proof_bytes);
  TRY(send_all(socket, Frame{.piece = challenge}.bytes()));
  return Seal(std::move(terms), std::move(challenge));
}

Result<Seal> Seal::accept(int socket, std::string terms) {
  Frame challenge = TRY(receive_frame(socket));
  return Seal(std::move(terms), std::move(challenge.piece));
}

const std::string& Seal::proof_of(std::string_view bytes) {
  const std::string chained = last_.append(bytes);
  last_.resize(proof_bytes);
  INVARIANT(HMAC(EVP_sha256(), terms_.data(), terms_.size(),
                 reinterpret_cast<const unsigned char*>(chained.data()), chained.size(),
                 reinterpret_cast<unsigned char*>(last_.data()), nullptr));
  return last_;
}

Result<> send_report(int socket, const Report& report, Seal& seal) {
  const std::string bytes = Frame{encode(report), report.piece}.bytes();
  return send_all(socket, bytes + seal.proof_of(bytes));
}

Result<Report> receive_report(int socket, Seal& seal) {
  Frame frame = TRY(receive_frame(socket));
  const std::string proof = TRY(receive_text(socket, proof_bytes));
  if (CRYPTO_memcmp(proof.data(), seal.proof_of(frame.bytes()).data(), proof_bytes) != 0)
    return fail(EACCES);
  Report report = TRY(decode<Report>(frame.json));
  report.piece = std::move(frame.piece);
  return report;
}

Result<> send_receipt(int socket, const Receipt& receipt) {
  return send_all(socket, Frame{encode(receipt)}.bytes());
}

Result<Receipt> receive_receipt(int socket) {
  return decode<Receipt>(TRY(receive_frame(socket)).json);
}

}  // namespace perdure::lab
