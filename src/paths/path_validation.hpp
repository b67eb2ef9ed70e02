// The one exchange that changes where we send, after RFC 9000, section 8.2:
//
//     A -> B   challenge(t)            on the path to be tried
//     B -> A   response(echo t, u)     on the same path backwards: A may move to it
//     A -> B   confirm(echo u)         A has moved, and B moves too
//
// Each side moves only on an envelope that is sealed with the job's key and echoes its own clock since its last move.
// So the path has just worked in both directions, and nothing that is forged or replayed can divert a session. B keeps
// nothing before the confirmation, which A repeats on every packet until it is answered.
#pragma once

#include "paths/path_search.hpp"

namespace sennit::paths {

class PathValidation {
 public:
  /// An echo that is older than `longest_round_trip` proves nothing.
  PathValidation(Duration longest_round_trip, Client& client, PeerPaths& peers, EnvelopeSender& sender,
                 PathSearch& search, Statistics& statistics)
      : longest_round_trip_(longest_round_trip),
        client_(client),
        peers_(peers),
        sender_(sender),
        search_(search),
        statistics_(statistics) {}

  /// Acts on the step of path validation in an envelope. `path` leads back to the envelope's source.
  void take(const wire::Envelope& envelope, const Path& path, Time arrived, Time now);

 private:
  void take_response(const wire::Envelope& envelope, const Path& path, Time sent, Time now);
  /// Moves the peer to `path`, which has echoed our timestamp `sent`. Returns null if that is older than the last move,
  /// or there are too many routes.
  Route* move(const Address& peer, const Path& path, Time sent, Time now);

  Duration longest_round_trip_;
  Client& client_;
  PeerPaths& peers_;
  EnvelopeSender& sender_;
  PathSearch& search_;
  Statistics& statistics_;
};

}  // namespace sennit::paths
