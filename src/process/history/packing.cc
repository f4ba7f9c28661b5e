#include "process/history/packing.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/invariant.h"
#include "base/thread_cache.h"
#include "io/errands.h"

namespace perdure::process {
namespace {

using Word = std::uint32_t;

/// Greater than any size, with which the first format began.
constexpr Word lz4_format = 0x7000'0002;
constexpr Word zstd_format = 0x7000'0003;
constexpr std::size_t block_bytes = 64 << 10;
constexpr std::size_t headers_max = 1024;
constexpr std::size_t block_bound =
    std::max<std::size_t>(LZ4_COMPRESSBOUND(block_bytes), ZSTD_COMPRESSBOUND(block_bytes));

constexpr std::size_t sampled_bytes_min = 768 << 10;
constexpr std::size_t samples = 8;
constexpr std::size_t sample_bytes = 4 << 10;

struct FreeContext {
  void operator()(ZSTD_CCtx* context) const { ZSTD_freeCCtx(context); }
  void operator()(ZSTD_DCtx* context) const { ZSTD_freeDCtx(context); }
};

template <typename Context>
Context* own_context(Context* (*create)()) {
  thread_local ThreadCache<std::unique_ptr<Context, FreeContext>> context;
  if (!*context) context->reset(create());
  return context->get();
}

/// `out` has room for `block_bound`.
std::size_t compress(Word format, std::string_view block, char* out) {
  if (format == lz4_format) {
    const int length =
        LZ4_compress_default(block.data(), out, static_cast<int>(block.size()), block_bound);
    INVARIANT(length > 0);
    return length;
  }
  const std::size_t length = ZSTD_compressCCtx(own_context(ZSTD_createCCtx), out, block_bound,
                                               block.data(), block.size(), 1);
  INVARIANT(ZSTD_isError(length) == 0);
  return length;
}

/// False unless that fills `out` exactly.
bool decompress(Word format, std::string_view block, std::span<char> out) {
  if (format == lz4_format) {
    return LZ4_decompress_safe(block.data(), out.data(), static_cast<int>(block.size()),
                               static_cast<int>(out.size())) == std::ssize(out);
  }
  return ZSTD_decompressDCtx(own_context(ZSTD_createDCtx), out.data(), out.size(), block.data(),
                             block.size()) == out.size();
}

constexpr std::size_t blocks_in(std::size_t size) { return (size + block_bytes - 1) / block_bytes; }
constexpr std::size_t header_bytes(std::size_t size) {
  return (2 + blocks_in(size)) * sizeof(Word);
}

std::unexpected<Error> damaged(BlobId id) {
  return fail(EIO, "blob {} cannot be decompressed", id.hex());
}

/// A view of the start of a packed blob.
class Header {
 public:
  static Result<Header> parse(BlobId id, std::string_view bytes) {
    const Header header(bytes);
    if (bytes.size() < header_bytes(0)) return damaged(id);
    if (header.format() != lz4_format && header.format() != zstd_format) {
      return fail(ENOTSUP, "blob {} is in another format; run the Perdure that wrote it", id.hex());
    }
    if (header.size() > store::blob_bytes_max || bytes.size() < header_bytes(header.size())) {
      return damaged(id);
    }
    return header;
  }

  [[nodiscard]] Word format() const { return word(0); }
  [[nodiscard]] std::size_t size() const { return word(1); }
  /// Within the packed blob. The last block ends where one more would start.
  [[nodiscard]] std::size_t start_of(std::size_t block) const {
    return block == 0 ? header_bytes(size()) : word(1 + block);
  }

 private:
  explicit Header(std::string_view bytes) : bytes_(bytes) {}

  [[nodiscard]] Word word(std::size_t index) const {
    Word value = 0;
    std::memcpy(&value, &bytes_[index * sizeof value], sizeof value);
    return value;
  }

  std::string_view bytes_;
};

/// `packed` begins with block `first`.
Result<std::string> unpack(BlobId id, Header header, std::size_t first, std::size_t last,
                           std::string_view packed) {
  const std::size_t size = std::min(header.size(), last * block_bytes) - first * block_bytes;
  std::string bytes;
  bytes.resize_and_overwrite(size, [&](char*, std::size_t) { return size; });
  for (std::size_t block = first; block < last; ++block) {
    const std::size_t done = (block - first) * block_bytes;
    const std::size_t length = header.start_of(block + 1) - header.start_of(block);
    const std::span<char> wanted(&bytes[done], std::min(block_bytes, size - done));
    if (length > packed.size() || !decompress(header.format(), packed.substr(0, length), wanted)) {
      return damaged(id);
    }
    packed.remove_prefix(length);
  }
  return bytes;
}

std::string pack(std::string_view bytes, Word format) {
  std::vector<Word> header{format, static_cast<Word>(bytes.size())};
  const std::size_t start = header_bytes(bytes.size());
  std::string packed;
  // The spare room is never touched, and goes as soon as the store has the blob.
  packed.resize_and_overwrite(
      start + blocks_in(bytes.size()) * block_bound, [&](char* out, std::size_t) {
        std::size_t end = start;
        for (std::size_t done = 0; done < bytes.size(); done += block_bytes)
          header.push_back(end += compress(format, bytes.substr(done, block_bytes), out + end));
        std::memcpy(out, header.data(), start);
        return end;
      });
  return packed;
}

/// Zstandard takes about twice the time, so it must save a fifth on some samples.
Word choose_format(std::string_view bytes, std::size_t all_bytes) {
  if (std::max(bytes.size(), all_bytes) < sampled_bytes_min) return lz4_format;
  std::string sample;
  for (std::size_t part = 0; part < samples; ++part)
    sample += bytes.substr((2 * part + 1) * bytes.size() / (2 * samples), sample_bytes);
  return 5 * pack(sample, zstd_format).size() <= 4 * pack(sample, lz4_format).size() ? zstd_format
                                                                                     : lz4_format;
}

/// Consecutive blocks of one blob.
struct Stretch {
  BlobId id;
  std::size_t first = 0;
  std::size_t last = 0;
  std::vector<std::size_t> origins;
};

/// The fewest that hold all the origins, and no other blocks.
std::vector<Stretch> stretches_of(std::span<const store::BlobPart> origins) {
  std::vector<std::size_t> order(origins.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](std::size_t i) { return std::pair(origins[i].id, origins[i].offset); });
  std::vector<Stretch> stretches;
  for (const std::size_t i : order) {
    const auto& [id, offset, size] = origins[i];
    const std::size_t first = offset / block_bytes;
    if (stretches.empty() || stretches.back().id != id || stretches.back().last < first) {
      stretches.push_back({id, first});
    }
    stretches.back().last = std::max(stretches.back().last, blocks_in(offset + size));
    stretches.back().origins.push_back(i);
  }
  return stretches;
}

}  // namespace

bool can_be_built(const PackedBlob& blob) {
  const Result<Header> header = Header::parse(blob.id, *blob.bytes);
  return header && header->format() == lz4_format;
}

Result<store::Bytes> build_blob(std::span<const store::BlobPart> origins,
                                const store::ReadParts& read) {
  const std::vector<Stretch> stretches = stretches_of(origins);
  std::vector<store::BlobPart> parts;
  for (const Stretch& stretch : stretches) {
    if (parts.empty() || parts.back().id != stretch.id) {
      parts.push_back({stretch.id, 0, header_bytes(store::blob_bytes_max)});
    }
  }
  const std::vector<Result<std::string>> starts = read(parts);
  std::map<BlobId, Header> headers;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (!starts[i]) return std::unexpected(starts[i].error());
    headers.emplace(parts[i].id, TRY(Header::parse(parts[i].id, *starts[i])));
  }

  parts.clear();
  for (const auto& [id, first, last, unused] : stretches) {
    const Header header = headers.at(id);
    if (last > blocks_in(header.size())) return damaged(id);
    parts.push_back({id, header.start_of(first), header.start_of(last) - header.start_of(first)});
  }
  std::vector<Result<std::string>> packed = read(parts);

  std::vector<std::size_t> places{0};
  for (const store::BlobPart& origin : origins) places.push_back(places.back() + origin.size);
  std::string bytes;
  bytes.resize_and_overwrite(places.back(), [&](char*, std::size_t) { return places.back(); });
  for (std::size_t i = 0; i < stretches.size(); ++i) {
    const auto& [id, first, last, held] = stretches[i];
    const std::string blocks =
        TRY(unpack(id, headers.at(id), first, last, TRY(std::move(packed[i]))));
    for (const std::size_t number : held) {
      const std::size_t offset = origins[number].offset - first * block_bytes;
      if (offset + origins[number].size > blocks.size()) return damaged(id);
      blocks.copy(&bytes[places[number]], origins[number].size, offset);
    }
  }
  return std::make_shared<const std::string>(pack(bytes, lz4_format));
}

PackedBlob pack_blob(BlobId id, std::string_view bytes, std::size_t all_bytes) {
  return {id, std::make_shared<const std::string>(pack(bytes, choose_format(bytes, all_bytes)))};
}

Result<std::string> unpack_blob(BlobId id, std::string_view packed) {
  const Header header = TRY(Header::parse(id, packed));
  return unpack(id, header, 0, blocks_in(header.size()), packed.substr(header.start_of(0)));
}

Result<std::string> read_packed_blob(store::Store& store, BlobId id) {
  return unpack_blob(id, TRY(io::run_errand([&store, id] { return store.read_blob(id); })));
}

Result<std::string> PackedParts::read(BlobId id, std::size_t offset, std::size_t size,
                                      bool is_urgent) {
  return io::run_errand([=, this] {
    Result<std::string> bytes = try_to_read(
        id, offset, size, is_urgent ? store::Urgency::urgent : store::Urgency::background);
    if (!bytes) {
      const std::scoped_lock lock(mutex_);
      failed_.insert(id);
    }
    return bytes;
  });
}

bool PackedParts::has_failed_on(BlobId id) {
  const std::scoped_lock lock(mutex_);
  return failed_.contains(id);
}

Result<std::string> PackedParts::try_to_read(BlobId id, std::size_t offset, std::size_t size,
                                             store::Urgency urgency) {
  std::unique_lock lock(mutex_);
  std::string start = headers_.contains(id) ? headers_.at(id) : std::string();
  lock.unlock();
  const bool is_new = start.empty();
  if (is_new) start = TRY(read_stored({id, 0, header_bytes(store::blob_bytes_max)}, urgency));
  const Header header = TRY(Header::parse(id, start));
  if (offset + size > header.size()) return damaged(id);
  if (is_new) {
    const std::scoped_lock relock(mutex_);
    if (headers_.size() == headers_max) headers_.clear();
    headers_.emplace(id, start.substr(0, header.start_of(0)));
  }

  const std::size_t first = offset / block_bytes;
  const std::size_t last = blocks_in(offset + size);
  const store::BlobPart part{id, header.start_of(first),
                             header.start_of(last) - header.start_of(first)};
  std::string bytes = TRY(unpack(id, header, first, last, TRY(read_stored(part, urgency))));
  bytes.erase(0, offset % block_bytes).resize(size);
  return bytes;
}

Result<std::string> PackedParts::read_stored(store::BlobPart part, store::Urgency urgency) {
  return std::move(store_.read_blob_parts({&part, 1}, urgency).front());
}

}  // namespace perdure::process
