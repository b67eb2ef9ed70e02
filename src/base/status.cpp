#include "sennit/status.hpp"

#include <fmt/core.h>

#include "sennit/limits.hpp"

namespace sennit {
namespace {

static_assert(Limits::inject_bytes == 16384 && Limits::pieces == 16 && Limits::atomic_bytes == 4096, "see too_large");

struct Texts {
  std::string_view name, explanation;
};

Texts texts_of(Errc code) {
#define SENNIT_CASE(name, explanation) \
  case Errc::name:                     \
    return { #name, explanation }
  switch (code) {
    SENNIT_CASE(ok, "success");
    SENNIT_CASE(try_again, "the endpoint's queue is full; poll for completions, then repeat the call");
    SENNIT_CASE(invalid_argument, "the call makes no sense as given; check its buffers and options");
    SENNIT_CASE(unknown_peer,
                "no peer has this number; a job's ranks run from 0 to its size less 1, and other peers are numbered "
                "when their addresses are inserted");
    SENNIT_CASE(too_large,
                "an inject or a copied buffer holds at most 16384 bytes, a list 16 pieces, and an atomic 4096 bytes; "
                "split it, or use a plain send or an accumulate, which may be of any size");
    SENNIT_CASE(truncated, "the receive buffer was smaller than the message; post a larger one, or peek for the size");
    SENNIT_CASE(no_message, "no such message has arrived");
    SENNIT_CASE(canceled, "the operation was canceled, or its endpoint was closed");
    SENNIT_CASE(bad_key, "the target has no region with this key; it may have been closed, or the target restarted");
    SENNIT_CASE(out_of_bounds, "the access does not lie within the region; check the offset, size and region base");
    SENNIT_CASE(access_denied, "the region was registered without this right; register it with wider rights");
    SENNIT_CASE(misaligned, "the atomic's target is not aligned to its type; use a multiple of the element's size");
    SENNIT_CASE(unsupported,
                "this operation does not exist for this type or region, as with bitwise atomics on floating point, or "
                "strides in a region of several pieces");
    SENNIT_CASE(no_route, "no allowed provider reaches the peer; check its address and SENNIT_PROVIDERS");
    SENNIT_CASE(peer_unreachable,
                "the peer's process is gone, or it is paused or cut off; check that it runs and, if it is on another "
                "machine, that UDP passes both ways");
    SENNIT_CASE(
        peer_restarted,
        "the peer restarted; new operations reach its new incarnation, and those under a key that it has chosen "
        "do once you write `restarted(peer, identity)` (in C, `sennit_restarted_as`)");
    SENNIT_CASE(peer_closed, "the peer closed its endpoint");
    SENNIT_CASE(peer_exited, "the peer's process has crashed, been killed or exited; its machine is still up");
    SENNIT_CASE(peer_refused,
                "the peer holds another job key or disagrees about encryption; give every process the same SENNIT_KEY "
                "or ~/.sennit/key, and the same settings");
    SENNIT_CASE(version_mismatch,
                "the peer runs a release of Sennit with another wire version; compare `sennit --version` on both "
                "machines, and install one release on all");
    SENNIT_CASE(
        session_reset,
        "the peer is alive but had given this process up, as after a long pause or partition (its own error says "
        "why); new operations open a new session");
    SENNIT_CASE(path_drops_data,
                "the peer answers small packets but data never arrives; set SENNIT_MTU to what the path carries");
    SENNIT_CASE(protocol_error, "the peer violated the protocol; check that both run the same version");
    SENNIT_CASE(revoked, "a rank of the job has failed, or has given up; call Job::recover to go on");
    SENNIT_CASE(written_off,
                "the job has gone on without this process, which was paused or cut off, or has replaced it; only a new "
                "process can rejoin");
    SENNIT_CASE(timed_out, "the wait ran out of time; the operations it waited for go on");
    SENNIT_CASE(closed, "this endpoint is closed, or was inherited through fork");
    SENNIT_CASE(out_of_resources, "memory, descriptors or registrations ran out; check `ulimit -a`");
    SENNIT_CASE(bad_setting, "a setting is mistyped or out of range; `sennit info` lists them");
    SENNIT_CASE(system, "the operating system refused a request");
    SENNIT_CASE(data_lost, "more copies of a checkpoint were lost than it had to spare; raise `copies`");
    SENNIT_CASE(
        ambiguous_restart,
        "it is not known which incarnation of the peer is meant. For an access under a chosen key, write "
        "`insert(identity)` with the peer's `identity`, or with the identity \"HOST:PORT@first\" for the first "
        "that is met there (in C, `sennit_insert_identity`). For `restarted`, nobody answers at the address, and "
        "the messages that wait from there may be an earlier holder's; write `restarted(peer, identity)` with the new "
        "endpoint's `identity` (in C, `sennit_restarted_as` with its `sennit_own_identity`), or receive those messages "
        "first");
    SENNIT_CASE(device_memory,
                "the buffer is in a GPU's memory, which the CPU cannot touch; copy it to host memory, and pass that");
    SENNIT_CASE(values_differ,
                "the accumulate could mix two computations: its tally has no digest, or is part way and was not begun "
                "with these values and that digest; add `digest`, a second uint64 of the peer's (in C, `once[1]` with "
                "SENNIT_HAS_DIGEST), and repeat the same values, or accept a mixture by `values_may_differ` (in C, "
                "SENNIT_VALUES_MAY_DIFFER)");
    SENNIT_CASE(
        overtaken,
        "this message is in the buffer, but out of order: its own receive was closed, dropped or cancelled after "
        "a later message had been shown; wait for that receive, close it before you take a later one's result, "
        "or write `except sennit.Overtaken` and use the message");
  }
#undef SENNIT_CASE
  return {"unknown", "an unknown error"};
}

}  // namespace

std::string_view name(Errc code) { return texts_of(code).name; }

std::string_view explain(Errc code) { return texts_of(code).explanation; }

bool is_peer_failure(Errc code) { return code >= Errc::no_route && code <= Errc::revoked; }

void throw_error(Errc code, const std::string& message, std::optional<int> failed_rank) {
  if (is_peer_failure(code)) throw PeerFailed(code, message, failed_rank);
  throw Error(code, message);
}

std::string Status::describe() const {
  const std::optional<int> rank = failed_rank();
  if (code_ != Errc::revoked || !rank) return std::string(explain(code_));
  return fmt::format("rank {} has failed, which ends the job's epoch; call Job::recover to go on", *rank);
}

std::string_view explain(Outcome outcome) {
  if (outcome == Outcome::happened) return "happened";
  return outcome == Outcome::did_not_happen ? "did not happen" : "may have happened";
}

}  // namespace sennit
