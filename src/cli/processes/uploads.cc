#include "cli/processes/uploads.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "process/pins/pins.h"
#include "remote/names.h"

namespace perdure::cli {
namespace {

using remote::Request;

constexpr std::size_t upload_piece_bytes = 4 << 20;
/// Each node's copy of a piece is in memory until it has answered.
constexpr std::size_t upload_bytes_in_flight_max = 128 << 20;
constexpr int upload_rounds_max = 6;

/// Sends a file to the node that owns each of these names.
Result<> upload(Fleet& fleet, int file, const std::vector<std::string>& names) {
  for (std::uint64_t offset = 0;; offset += upload_piece_bytes) {
    const std::string piece = TRY(read_at(file, offset, upload_piece_bytes));
    const bool is_last = piece.size() < upload_piece_bytes;
    const auto make = [&](std::size_t place) {
      Request request = request_for(names[place]);
      Request::Upload& part = *request.mutable_upload();
      part.set_offset(offset);
      part.set_bytes(piece);
      part.set_last(is_last);
      return request;
    };
    Result<> sent;
    const auto take = [&](std::size_t, const Result<remote::Reply>& reply) {
      if (sent && !reply) sent = std::unexpected(reply.error());
    };
    fleet.ask_in_turn(names.size(), make, take, upload_bytes_in_flight_max / (piece.size() + 1));
    TRY(sent);
    if (is_last) return {};
  }
}

Result<> upload(Fleet& fleet, const Program& program, const std::vector<std::string>& names,
                int round) {
  for (const Fd* file : {&program.file, &program.input}) {
    if (*file) TRY(upload(fleet, file->get(), names));
  }
  // A node that lacks only those must not be sent a large archive again.
  const bool is_small = program.spec.bundles().archive_size() < process::lazy_bytes_min;
  if (program.bundles && (is_small || round > 0)) TRY(upload(fleet, TRY(program.bundles()), names));
  return {};
}

}  // namespace

std::vector<Result<remote::Reply>> ask_with_program(Fleet& fleet, const Program& program,
                                                    const std::vector<Request>& requests) {
  std::vector<Result<remote::Reply>> replies(requests.size());
  std::vector<std::size_t> open(requests.size());
  std::iota(open.begin(), open.end(), 0);
  Result<> uploaded;
  for (int round = 0; round < upload_rounds_max && uploaded; ++round) {
    std::vector<std::size_t> again;
    std::set<ShardId> lacking;
    std::set<std::uint64_t> nodes;
    std::vector<std::string> one_for_each_node;
    const auto shard_at = [&](std::size_t i) {
      return remote::shard_of(requests[open[i]].name(), fleet.shard_count());
    };
    // Until the upload, the rest of a shard's requests would get the same answer.
    const auto make = [&](std::size_t i) -> std::optional<Request> {
      if (!lacking.contains(shard_at(i))) return requests[open[i]];
      again.push_back(open[i]);
      return std::nullopt;
    };
    const auto take = [&](std::size_t i, Result<remote::Reply> answer) {
      const Result<remote::Reply>& reply = replies[open[i]] = std::move(answer);
      if (!reply || !reply->needs_executable()) return;
      lacking.insert(shard_at(i));
      if (nodes.insert(reply->node()).second) one_for_each_node.push_back(requests[open[i]].name());
      again.push_back(open[i]);
    };
    fleet.ask_in_turn(open.size(), make, take);
    std::ranges::sort(again);
    if (again.empty()) return replies;
    uploaded = upload(fleet, program, one_for_each_node, round);
    open = std::move(again);
  }
  if (uploaded) {
    uploaded = fail(EIO, "{} kept changing while it was uploaded", program.spec.executable_path());
  }
  for (const std::size_t place : open) replies[place] = std::unexpected(uploaded.error());
  return replies;
}

}  // namespace perdure::cli
