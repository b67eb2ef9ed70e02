// How the collectives divide the 64 bits of a tag:
//
//   1 | context (47 bits) | sequence number (8) | lane (8)
//
// The context keeps groups apart, the sequence number the calls of one group, and the lane the concurrent parts of one
// call. Within a lane, two ranks post their transfers in the same order. Tags below 2^62 are left to other users of
// the endpoint.
#pragma once

#include "base/random.hpp"
#include "sennit/operation.hpp"

namespace sennit::collectives {

/// A member's number in its group.
using Rank = std::uint32_t;
/// How many calls were made on a group before this one.
using Sequence = std::uint64_t;
using Lane = std::uint8_t;

/// Names a group among all that share an endpoint. Members derive it by hashing, so making a group needs no consensus.
enum class Context : std::uint64_t {};

constexpr Context derive_context(Context parent, std::uint64_t first, std::uint64_t second = 0) {
  return Context(mix(mix(mix(static_cast<std::uint64_t>(parent) + 1) + first) + second) >> 17);
}

/// The lanes of the tree exchange, which is part of every call.
inline constexpr Lane kExchangeLane = 0, kGatewayLane = 1;
inline constexpr Lane kFirstDataLane = 2;

/// The most calls of one group that may run at once. No call ends before every member has begun it, so two members are
/// never more than twice this many calls apart, and eight bits of the sequence number are enough.
inline constexpr Sequence kCallWindow = 64;

constexpr Tag tag_of(Context context, Sequence sequence, Lane lane) {
  return Tag{1} << 63 | static_cast<Tag>(context) << 16 | (sequence & 0xff) << 8 | lane;
}
constexpr Context context_of(Tag tag) { return Context(tag << 1 >> 17); }
/// The latest sequence number before `next` that fits the tag.
constexpr Sequence sequence_of(Tag tag, Sequence next) { return next - 1 - ((next - 1 - (tag >> 8)) & 0xff); }
constexpr Lane lane_of(Tag tag) { return static_cast<Lane>(tag); }

/// The bits of a tag that hold the sequence number and the lane. A receive that ignores them matches every message of a
/// group.
inline constexpr Tag kCallBits = 0xffff;
inline constexpr Tag kLaneBits = 0xff;
inline constexpr Tag kFailureNoticeTag = Tag{1} << 62;

constexpr bool is_collective(Tag tag) { return tag >= kFailureNoticeTag; }

}  // namespace sennit::collectives
