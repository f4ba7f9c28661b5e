#include "backup/receipt.h"

#include "backup/rebuilding.h"
#include "serving/volume_requests.h"

namespace perdure::backup {
namespace {

/// A server's nonce is random.
constexpr std::uint64_t receipt_nonce = 0x6261'636b'7570;
constexpr Duration shard_patience = 10s;

}  // namespace

bool is_receipt(const volumes::Volume& volume) {
  return volume.position().nonce() == receipt_nonce;
}

Result<> leave_receipt(const site::Context& context, const Archive& archive, Manifest& manifest) {
  Receipt& receipt = *manifest.mutable_receipt() = archive.last().receipt();
  // Backups into a copy of the folder must not vouch for those in the original.
  if (receipt.folder() != archive.folder()) {
    receipt.set_folder(archive.folder());
    receipt.set_volume(VolumeId::random().bytes());
  }
  // The clock keeps it above the numbers of backups that failed after this step.
  receipt.set_number(std::max<std::uint64_t>(receipt.number() + 1, manifest.cut_wall_ns()));
  names::Position position;
  position.set_incarnation(1);
  position.set_nonce(receipt_nonce);
  position.set_commit(receipt.number());
  const site::Part nobody;
  const serving::VolumeRequests shard(context, nobody, VolumeId::parse(receipt.volume()).value(),
                                      serving::wait_up_to(shard_patience));
  Result<> logged = shard.advance(position);
  if (!logged) logged.error().code = EAGAIN;
  return logged;
}

Result<> check_has_receipt(const Archive& archive, const Manifest& next) {
  if (!archive.last().has_receipt()) return {};
  const Receipt& receipt = archive.last().receipt();
  for (const SavedLog& log : next.logs()) {
    if (!is_volume_shard(log)) continue;
    volumes::Contents contents = TRY(read_volumes(archive, log));
    if (contents.volumes[receipt.volume()].position().commit() >= receipt.number()) return {};
  }
  return fail(EEXIST,
              "the backup in that folder may have work that the site has lost, since the site went "
              "back after it was taken. So it is left as it is; name another folder");
}

}  // namespace perdure::backup
