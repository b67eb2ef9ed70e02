// Messages too short for a stamp. Which of an incarnation's messages are tiny, and their sizes, lanes and bytes, follow
// from the incarnation and the number. Those two are in the first 8 bytes or, if there are fewer, in the immediate
// data.
#pragma once

#include "chaos/record/stamp.hpp"
#include "sennit/completion.hpp"

namespace sennit::chaos {

/// The start of a blank buffer that has received a tiny message.
using TinyBytes = std::array<std::byte, kSmallestPayload>;

inline constexpr std::size_t kShortNameBytes = 8;

/// What the message with this number must be, if it is tiny. An introduction keeps its own lane.
std::optional<Stamp> tiny_stamp(IncarnationId incarnation, std::uint32_t sequence);
TinyBytes tiny_bytes(const Stamp& stamp, Rank to);
/// The stamp, if the buffer holds a tiny message from the completion's peer of which every byte is right. It has a
/// time only if the immediate data was free to carry one.
std::optional<Stamp> whole_tiny_message(ConstBytes buffer, const Completion& done, IncarnationId receiver);

}  // namespace sennit::chaos
