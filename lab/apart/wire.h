#pragma once

// A member sends the judge a Report several times a second, and waits for its Receipt.

#include <string>
#include <vector>

#include "base/time.h"
#include "lab/record/recorder.h"

namespace perdure::lab {

/// Of the file that may come with a report.
inline constexpr std::size_t piece_bytes_max = 1 << 20;
/// After this long without a word, either side takes the other for gone.
inline constexpr Duration silence_max = 60s;

struct Report {
  /// Series::terms. They are the secret of its Seal, and are not sent.
  std::string terms;
  int host = 0;
  double spins_per_ms = 0;
  Progress progress;
  /// The stages that it has reached since its last report.
  std::vector<std::string> reached;
  /// How many beginnings it has heard of.
  std::size_t heard = 0;
  /// Why it is giving up, if it is.
  std::string trouble;
  /// A piece of a file of its record, by its path below the judge's folder.
  std::string file;
  std::uint64_t offset = 0;
  std::string piece;
};

struct Receipt {
  Time now = 0;
  /// Stages that it has not heard of, with when each begins.
  std::vector<std::pair<std::string, Time>> begun;
  /// Only in a connection's first: all that this host has reached before.
  std::vector<std::string> reached;
  /// Why the series cannot go on, if it cannot.
  std::string trouble;
};

/// Makes a TCP socket block, for up to `silence_max`.
void set_up_socket(int socket);

/// Proves that each of a connection's reports is from somebody who knows the terms, and is no copy.
class Seal {
 public:
  /// A connection begins with these two, by the judge and by the member.
  static Result<Seal> offer(int socket, std::string terms);
  static Result<Seal> accept(int socket, std::string terms);

  /// Of the next report, given as it is sent.
  const std::string& proof_of(std::string_view bytes);

 private:
  Seal(std::string terms, std::string challenge)
      : terms_(std::move(terms)), last_(std::move(challenge)) {}

  std::string terms_;
  std::string last_;
};

Result<> send_report(int socket, const Report& report, Seal& seal);
/// EACCES if its proof is wrong.
Result<Report> receive_report(int socket, Seal& seal);
Result<> send_receipt(int socket, const Receipt& receipt);
Result<Receipt> receive_receipt(int socket);

}  // namespace perdure::lab
