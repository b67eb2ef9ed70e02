// A job's critical path: the chain of operations, each of which waited for the one before, that ends with its last.
//
// It is found backwards. An operation could not start before it was posted, nor a message move before both sides had
// posted, so the path goes on at whichever process posted later. That process is taken to have been waiting for the
// last operation that it completed before the post. An operation's time is then cut at the events between its two
// endpoints, and each piece is put down to the event that ends it.
#pragma once

#include <array>

#include "job_trace.hpp"

namespace sennit::tool {

enum class Wait : std::uint8_t {
  application,     ///< Between a completion and the next post: the peer that everyone else then waits for.
  core,            ///< A packet or a record had arrived, and its receiver did not run.
  handshake,       ///< Until a session opened.
  grant,           ///< Until the receiver gave its last grant.
  retransmission,  ///< Until the last retransmission.
  transfer,        ///< The rest: the sender's queues, the devices' and the network.
};
inline constexpr std::array kWaitNames{"the application", "a core",           "a handshake",
                                       "a grant",         "a retransmission", "transfer"};

struct Piece {
  Wait wait{};
  std::size_t process = 0;  ///< Whose wait it is: who computed, lacked a core, answered, granted or sent.
  Micros duration = 0;
};

/// One operation on the path, with the time that its poster took to post it.
struct Hop {
  const TracedOperation* operation = nullptr;
  Micros begin = 0;  ///< When the hop before it ended.
  std::vector<Piece> pieces;

  Micros duration() const { return operation->end - begin; }
};

/// In the order of time. The trace must be linked, and its clocks aligned.
std::vector<Hop> find_critical_path(const JobTrace& trace);

}  // namespace sennit::tool
