#include "cli/processes/uploads.h"

#include <numeric>
#include <set>

#include "process/pins/pins.h"

namespace perdure::cli {
namespace {

using remote::Request;

constexpr std::size_t upload_piece_bytes = 4 << 20;
constexpr int upload_rounds_max = 6;

/// Sends a file to the node that owns each of these names.
Result<> upload(Fleet& fleet, int file, const std::vector<std::string>& names) {
  for (std::uint64_t offset = 0;; offset += upload_piece_bytes) {
    const std::string piece = TRY(read_at(file, offset, upload_piece_bytes));
    const bool is_last = piece.size() < upload_piece_bytes;
    std::vector<Request> requests;
    for (const std::string& name : names) {
      Request::Upload& part = *requests.emplace_back(request_for(name)).mutable_upload();
      part.set_offset(offset);
      part.set_bytes(piece);
      part.set_last(is_last);
    }
    for (auto& reply : fleet.ask_all(std::move(requests))) TRY(std::move(reply));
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
    std::vector<Request> asked;
    asked.reserve(open.size());
    for (const std::size_t place : open) asked.push_back(requests[place]);
    auto answers = fleet.ask_all(std::move(asked));
    std::vector<std::size_t> again;
    std::set<std::uint64_t> nodes;
    std::vector<std::string> one_for_each_node;
    for (std::size_t i = 0; i < answers.size(); ++i) {
      const Result<remote::Reply>& reply = replies[open[i]] = std::move(answers[i]);
      if (!reply || !reply->needs_executable()) continue;
      if (nodes.insert(reply->node()).second) one_for_each_node.push_back(requests[open[i]].name());
      again.push_back(open[i]);
    }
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
