// What lies behind the opaque types of sennit.h, and how errors and values cross into C.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "sennit/sennit.h"
#include "sennit/sennit.hpp"

/// A group that was split off, or else the world of a job, which the job replaces when ranks come back.
struct sennit_group {
  sennit::Group& get() const;

  std::unique_ptr<sennit::Group> part;
  sennit_endpoint* job = nullptr;
};

struct sennit_endpoint {
  /// The objects of an endpoint that belongs to no job.
  struct Alone {
    Alone(const sennit::Settings& settings, const sennit::EndpointOptions& options)
        : fabric(settings), endpoint(domain, peers, queue, options) {}

    sennit::Fabric fabric;
    sennit::Domain domain{fabric};
    sennit::AddressVector peers{domain};
    sennit::CompletionQueue queue{domain};
    sennit::Endpoint endpoint;
  };

  /// Teams in the form that C has been given.
  struct TeamList {
    std::vector<sennit::Team> owners;
    std::vector<sennit_team> views;
  };

  sennit::Domain& domain() { return job ? job->domain() : alone ? alone->domain : wide_of->domain(); }
  sennit::AddressVector& peers() { return job ? job->peers() : alone ? alone->peers : wide_of->wide_peers(); }
  sennit::CompletionQueue& queue() { return job ? job->queue() : alone ? alone->queue : wide_of->wide_queue(); }
  sennit::Endpoint& endpoint() { return job ? job->endpoint() : alone ? alone->endpoint : wide_of->wide_endpoint(); }
  /// Throws `Error` if it is no job's.
  sennit::Job& joined();

  std::optional<sennit::Job> job;
  std::unique_ptr<Alone> alone;
  sennit_group world{.job = this};
  bool has_left = false;
  sennit::Job* wide_of = nullptr;  ///< The job whose wide endpoint this is, if any.
  std::unique_ptr<sennit_endpoint> wide{};
  TeamList teams{}, team_event{};
};

struct sennit_region {
  sennit::MemoryRegion region;
};

struct sennit_counter {
  sennit::Counter counter;
};

struct sennit_request {
  sennit::Request request;
};

namespace sennit::c {

/// C lets an enumeration hold any number. One that does not fit in a byte stays invalid, and does not wrap around.
template <class Narrow, class Wide>
Narrow narrowed(const Wide& value) {
  unsigned number = 0;
  static_assert(sizeof number == sizeof value);
  std::memcpy(&number, &value, sizeof number);
  return static_cast<Narrow>(std::min(number, 255U));
}

/// Sets the thread's last error, and returns the code.
int fail(Errc code, std::string_view text, std::optional<int> failed_rank = {});
int fail(Status status);

inline int code_of(Status status) { return status.ok() ? SENNIT_OK : fail(status); }

/// Keeps exceptions out of C.
template <class Call>
int guarded(Call call) try {
  call();
  return SENNIT_OK;
} catch (const PeerFailed& error) {
  return fail(error.code(), error.what(), error.rank());
} catch (const Error& error) {
  return fail(error.code(), error.what());
} catch (const std::bad_alloc&) {
  return code_of(Errc::out_of_resources);
} catch (const std::exception& error) {
  return fail(Errc::system, error.what());
}

/// What `call()` returns, or `otherwise` if it throws.
template <class Value, class Call>
Value guarded_or(Value otherwise, Call call) {
  guarded([&] { otherwise = call(); });
  return otherwise;
}

inline Address from_c(const sennit_address& address) { return std::bit_cast<Address>(address); }
inline sennit_address to_c(const Address& address) { return std::bit_cast<sennit_address>(address); }
inline Identity from_c(const sennit_identity& identity) { return {from_c(identity.address), identity.incarnation}; }
inline sennit_identity to_c(const Identity& identity) { return std::bit_cast<sennit_identity>(identity); }
inline Counter* from_c(sennit_counter* counter) { return counter != nullptr ? &counter->counter : nullptr; }
/// Also sets the thread's last error, if the operation failed.
sennit_completion to_c(const Completion& completion);

}  // namespace sennit::c
