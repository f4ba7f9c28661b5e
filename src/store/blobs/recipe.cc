#include "store/blobs/recipe.h"

#include <map>

#include "base/bulk_hash.h"
#include "store/blobs/blobs.pb.h"

namespace perdure::store {

std::string make_recipe(std::span<const BlobPart> origins, std::string_view bytes) {
  wire::Recipe recipe;
  std::map<BlobId, int> numbers;
  for (const BlobPart& origin : origins) {
    const auto [number, is_new] = numbers.emplace(origin.id, recipe.sources_size());
    if (is_new) recipe.add_sources(origin.id.bytes());
    wire::Recipe::Part& part = *recipe.add_parts();
    part.set_source(number->second);
    part.set_offset(origin.offset);
    part.set_size(origin.size);
  }
  const auto [high, low] = bulk_hash128(bytes);
  recipe.set_hash_high(high);
  recipe.set_hash_low(low);
  return recipe.SerializeAsString();
}

Result<Bytes> follow_recipe(const std::string& recipe, const BuildBlob& build,
                            const ReadParts& read) {
  wire::Recipe parsed;
  if (!parsed.ParseFromString(recipe)) return fail(EBADMSG);
  std::vector<BlobPart> origins;
  std::size_t size = 0;
  for (const wire::Recipe::Part& part : parsed.parts()) {
    if (std::cmp_greater_equal(part.source(), parsed.sources_size())) return fail(EBADMSG);
    const auto id = BlobId::parse(parsed.sources(static_cast<int>(part.source())));
    size += part.size();
    if (!id || size > blob_bytes_max) return fail(EBADMSG);
    origins.push_back({*id, part.offset(), part.size()});
  }
  Bytes bytes = TRY(build(origins, read));
  if (bulk_hash128(*bytes) != std::pair(parsed.hash_high(), parsed.hash_low())) {
    return fail(EIO, "it has come out differently here");
  }
  return bytes;
}

}  // namespace perdure::store
