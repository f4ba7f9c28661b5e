#pragma once

#include "store/blobs/types.h"

/// A *recipe* stands for a blob that was made of other blobs' contents. A replica that has those
/// builds the blob for itself, and is not sent it.
namespace perdure::store {

/// An encoded wire::Recipe.
[[nodiscard]] std::string make_recipe(std::span<const BlobPart> origins, std::string_view bytes);
/// Blocks. It fails unless the outcome is the very blob that the recipe was made for.
[[nodiscard]] Result<Bytes> follow_recipe(const std::string& recipe, const BuildBlob& build,
                                          const ReadParts& read);

}  // namespace perdure::store
