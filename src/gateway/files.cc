#include <fcntl.h>
#include <sys/stat.h>

#include "gateway/handlers.h"

namespace perdure::gateway {
namespace {

using calls::Capability;
using calls::make_operation;
using calls::Outcome;

constexpr std::int64_t length_max = 16 << 20;
constexpr std::int64_t piece_bytes = 1 << 20;
constexpr std::int64_t offset_max = INT64_MAX - length_max;

struct Download {
  RequestPtr request;
  std::int64_t offset = 0;
  /// Negative for all that follows.
  std::int64_t length = 0;
  Capability file = {};
  std::shared_ptr<const HandleId> handle = {};
  std::int64_t file_bytes = 0;
  std::string bytes = {};
};

void finish(Download& download) {
  download.request->respond({.body = std::move(download.bytes),
                             .type = "application/octet-stream",
                             .headers = {{"File-Size", std::to_string(download.file_bytes)}}});
}

void read_on(const std::shared_ptr<Download>& download) {
  const std::int64_t done = std::ssize(download->bytes);
  if (done >= download->length) return finish(*download);
  download->request->upstream->read(
      *download->handle, download->file,
      make_operation(PERDURE_OP_READ,
                     {download->offset + done, std::min(piece_bytes, download->length - done)}),
      or_refuse(download->request, [download](const Outcome& piece) {
        download->file_bytes = piece.numbers(0);
        if (piece.strings(0).empty()) return finish(*download);
        download->bytes += piece.strings(0);
        read_on(download);
      }));
}

Result<> begin(const std::shared_ptr<Download>& download, const Result<Outcome>& opened) {
  if (!opened && opened.error().code == ELOOP) {
    return fail(ENOENT, "that path has a symbolic link, which is not followed");
  }
  if (!opened && opened.error().code == ENXIO) return fail(ENOENT, "that is not a plain file");
  if (!opened) return std::unexpected(opened.error());
  download->file = opened->opened();
  download->handle = download->request->upstream->adopt(download->file);
  if (!S_ISREG(opened->numbers(1))) return fail(ENOENT, "that is not a plain file");
  download->file_bytes = opened->numbers(3);
  const std::int64_t left = std::max<std::int64_t>(download->file_bytes - download->offset, 0);
  download->length = download->length < 0 ? left : std::min(left, download->length);
  if (download->length > length_max) {
    return fail(EMSGSIZE,
                "the file has {} bytes, and an answer at most {}; use 'offset' and 'length'",
                download->file_bytes, length_max);
  }
  TRY(download->request->reserve(download->length));
  read_on(download);
  return {};
}

}  // namespace

// The server follows no link, so a path stays under the folder with which it begins.
Result<> get_file(const RequestPtr& request) {
  std::string path;
  for (const std::string& name : std::span(request->names).subspan(1)) {
    if (name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
      return fail(EINVAL, "a file's path has no '.' or '..', and no encoded slash or zero");
    }
    path += '/' + name;
  }
  const Bearer& bearer = *request->bearer;
  if (!bearer.grants.has_all_of(request->server()) &&
      !has_folder_for(bearer.token, request->server(), path)) {
    return fail(EACCES, "the token '{}' may not read that folder", bearer.token.name());
  }
  const auto download =
      std::make_shared<Download>(request, TRY(request->number("offset", offset_max)),
                                 TRY(request->number("length", length_max, -1)));
  TRY(request->connect_unchecked());
  const auto on_opened = [download](const Result<Outcome>& opened) {
    const Result<> begun = begin(download, opened);
    if (!begun) download->request->respond(refusal(begun.error()));
  };
  request->upstream->open_root(
      "storage", or_refuse(request, [=](const Capability& root) {
        request->upstream->call(
            root, make_operation(PERDURE_OP_OPEN, {O_RDONLY, 0}, {path.substr(1)}), on_opened);
      }));
  return {};
}

}  // namespace perdure::gateway
