// Opening and closing an endpoint, its events, and its address vector.
#include <fmt/core.h>

#include <cstdio>

#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

namespace {

Address parsed(const char* text) {
  if (const std::optional<Address> address = Address::parse(text)) return *address;
  throw Error(Errc::invalid_argument,
              fmt::format("'{}' is no address: write it as 192.0.2.7:4000 or [2001:db8::7]:4000", text));
}

Settings settings_from(const char* const* assignments) {
  Settings settings = Settings::from_environment();
  for (; assignments != nullptr && *assignments != nullptr; ++assignments) {
    const std::string_view text = *assignments;
    const std::size_t equals = text.find('=');
    if (equals == text.npos) throw Error(Errc::bad_setting, fmt::format("write the setting '{}' as name=value", text));
    settings.set(text.substr(0, equals), text.substr(equals + 1));
  }
  return settings;
}

}  // namespace

int sennit_open(sennit_endpoint** endpoint, const char* address, const char* const* settings) {
  *endpoint = nullptr;
  return guarded([&] {
    EndpointOptions options;
    if (address != nullptr) options.address = parsed(address);
    *endpoint =
        new sennit_endpoint{.alone = std::make_unique<sennit_endpoint::Alone>(settings_from(settings), options)};
  });
}

void sennit_close(sennit_endpoint* endpoint) {
  if (endpoint != nullptr && endpoint->wide_of == nullptr) delete endpoint;
}

sennit_address sennit_own_address(sennit_endpoint* endpoint) { return to_c(endpoint->endpoint().address()); }

sennit_identity sennit_own_identity(sennit_endpoint* endpoint) {
  return to_c(guarded_or(Identity(), [&] { return endpoint->endpoint().identity(); }));
}

int sennit_next_event(sennit_endpoint* endpoint, sennit_event* event, double timeout) {
  std::optional<PeerEvent> next;
  if (const int error = guarded([&] { next = endpoint->endpoint().next_event(timeout_from_seconds(timeout)); }))
    return error;
  if (!next) {
    return code_of(endpoint->endpoint().is_open() ? Errc::timed_out : endpoint->endpoint().flush(Duration::zero()));
  }
  *event = {.kind = static_cast<int>(next->kind),
            .reason = static_cast<int>(next->reason),
            .peer = static_cast<int>(next->peer),
            .address = to_c(next->address),
            .lost_injects = next->lost_injects};
  return SENNIT_OK;
}

int sennit_event_descriptor(sennit_endpoint* endpoint) {
  return guarded_or(-1, [&] { return endpoint->endpoint().event_descriptor(); });
}

int sennit_statistic(sennit_endpoint* endpoint, const char* name, uint64_t* value) {
  Statistics statistics;
  if (const int error = guarded([&] { statistics = endpoint->endpoint().statistics(); })) return error;
  bool found = false;
  statistics.for_each([&](std::string_view each, const char* /*help*/, std::uint64_t count) {
    if (each != name) return;
    *value = count;
    found = true;
  });
  return found ? SENNIT_OK
               : fail(Errc::invalid_argument, "there is no such statistic: sennit/statistics.hpp lists them");
}

int sennit_parse_address(const char* text, sennit_address* address) {
  return guarded([&] { *address = to_c(parsed(text)); });
}

char* sennit_format_address(const sennit_address* address, char text[SENNIT_ADDRESS_TEXT_SIZE]) {
  text[0] = '\0';
  guarded([&] { std::snprintf(text, SENNIT_ADDRESS_TEXT_SIZE, "%s", from_c(*address).to_string().c_str()); });
  return text;
}

int sennit_insert(sennit_endpoint* endpoint, const sennit_address* address, int* peer) {
  return guarded([&] { *peer = static_cast<int>(endpoint->peers().insert(from_c(*address))); });
}

int sennit_replace(sennit_endpoint* endpoint, int peer, const sennit_address* address) {
  return code_of(endpoint->peers().replace(Peer(peer), from_c(*address)));
}

int sennit_restarted(sennit_endpoint* endpoint, int peer, const sennit_address* address) {
  return code_of(endpoint->peers().restarted(Peer(peer), from_c(*address)));
}

int sennit_forget_keys(sennit_endpoint* endpoint, int peer) {
  return code_of(endpoint->peers().forget_keys(Peer(peer)));
}

int sennit_remove(sennit_endpoint* endpoint, int peer) { return code_of(endpoint->peers().remove(Peer(peer))); }

int sennit_address_of(sennit_endpoint* endpoint, int peer, sennit_address* address) {
  sennit_identity identity{};
  if (const int error = sennit_identity_of(endpoint, peer, &identity)) return error;
  *address = identity.address;
  return SENNIT_OK;
}

int sennit_find(sennit_endpoint* endpoint, const sennit_address* address) {
  return static_cast<int>(
      guarded_or(kUnlistedPeer, [&] { return endpoint->peers().find(from_c(*address)).value_or(kUnlistedPeer); }));
}

int sennit_parse_identity(const char* text, sennit_identity* identity) {
  return guarded([&] {
    const std::optional<Identity> read = Identity::parse(text);
    if (!read) {
      throw Error(Errc::invalid_argument,
                  fmt::format("'{}' is no identity: write it as 192.0.2.7:4000@5f0c9a31d2e47b68", text));
    }
    *identity = to_c(*read);
  });
}

char* sennit_format_identity(const sennit_identity* identity, char text[SENNIT_IDENTITY_TEXT_SIZE]) {
  text[0] = '\0';
  guarded([&] { std::snprintf(text, SENNIT_IDENTITY_TEXT_SIZE, "%s", from_c(*identity).to_string().c_str()); });
  return text;
}

int sennit_insert_identity(sennit_endpoint* endpoint, const sennit_identity* identity, int* peer) {
  return guarded([&] { *peer = static_cast<int>(endpoint->peers().insert(from_c(*identity))); });
}

int sennit_restarted_as(sennit_endpoint* endpoint, int peer, const sennit_identity* successor) {
  return code_of(endpoint->peers().restarted(Peer(peer), from_c(*successor)));
}

int sennit_identity_of(sennit_endpoint* endpoint, int peer, sennit_identity* identity) {
  std::optional<Identity> found;
  if (const int error = guarded([&] { found = endpoint->peers().identity_of(Peer(peer)); })) return error;
  if (!found) return code_of(Errc::unknown_peer);
  *identity = to_c(*found);
  return SENNIT_OK;
}
