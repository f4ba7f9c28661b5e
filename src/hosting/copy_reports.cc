#include "hosting/copy_reports.h"

#include <algorithm>

namespace perdure::hosting {

using volumes::CopyState;

void CopyReports::update(const std::map<NodeId, store::Bytes>& notes) {
  std::erase_if(members_, [&](const auto& member) { return !notes.contains(member.first); });
  for (const auto& [node, bytes] : notes) {
    Member& member = members_[node];
    if (std::exchange(member.note, bytes) == bytes) continue;
    member.copies.clear();
    volumes::MemberNote note;
    if (!note.ParseFromString(*bytes)) continue;
    member.lacks_inodes = note.lacks_inodes();
    for (CopyState& copy : *note.mutable_copies()) {
      if (const auto volume = VolumeId::parse(copy.volume())) {
        member.copies.emplace(*volume, std::move(copy));
      }
    }
  }
}

const CopyState& CopyReports::of(NodeId node, VolumeId volume) const {
  const auto member = members_.find(node);
  if (member == members_.end()) return CopyState::default_instance();
  const auto copy = member->second.copies.find(volume);
  return copy == member->second.copies.end() ? CopyState::default_instance() : copy->second;
}

bool CopyReports::can_serve(NodeId node, VolumeId volume, const CommittedLog& log) const {
  const LoggedVolume* logged = log.find(volume);
  const CopyState& copy = of(node, volume);
  return logged != nullptr && copy.phase() == CopyState::WHOLE &&
         synced(copy) >= logged->trimmed.index;
}

std::vector<std::uint64_t> CopyReports::awaited_marks() const {
  std::vector<std::uint64_t> marks;
  for (const auto& [node, member] : members_) {
    for (const auto& [volume, copy] : member.copies) {
      if (copy.awaited_mark() != 0) marks.push_back(copy.awaited_mark());
    }
  }
  return marks;
}

std::uint64_t CopyReports::latest_digest(VolumeId volume) const {
  std::uint64_t latest = 0;
  for (const auto& [node, member] : members_)
    latest = std::max(latest, of(node, volume).digest_at());
  return latest;
}

bool CopyReports::is_odd_one(NodeId node, VolumeId volume) const {
  const CopyState& own = of(node, volume);
  if (own.digest_at() == 0) return false;
  std::map<std::string_view, int> votes;
  for (const auto& [other, member] : members_) {
    const CopyState& copy = of(other, volume);
    if (copy.digest_at() == own.digest_at()) ++votes[copy.digest()];
  }
  const int agreeing = votes[own.digest()];
  return std::ranges::any_of(votes, [&](const auto& vote) { return vote.second > agreeing; });
}

}  // namespace perdure::hosting
