#include "process/pins/stored_file.h"

#include <thread>

#include "base/file.h"
#include "io/errands.h"
#include "process/history/file_chunks.h"

namespace perdure::process {
namespace {

constexpr Duration retry_delay = 20ms;
constexpr int tries_max = 100;

}  // namespace

Result<std::string> StoredFile::read_part(std::uint64_t offset, std::size_t size) const {
  if (const auto spool = spool_.load()) return read_at(spool->get(), offset, size);
  const store::BlobPart part{chunk_at(id_, offset), offset % file_chunk_bytes, size};
  return std::move(store_.read_blob_parts({&part, 1}, store::Urgency::urgent).front());
}

void StoredFile::read(std::uint64_t offset, std::size_t size, Done done) {
  io::start_errand([file = shared_from_this(), offset, size, done = std::move(done)]() mutable {
    Result<std::string> bytes = file->read_part(offset, size);
    for (int tries = 1; !bytes && tries < tries_max; ++tries) {
      std::this_thread::sleep_for(retry_delay);
      bytes = file->read_part(offset, size);
    }
    done(std::move(bytes));
  });
}

}  // namespace perdure::process
