#include "bindings/libfabric/address_vector.hpp"

#include <fmt/core.h>

#include <vector>

#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/socket_address.hpp"

namespace sennit::plugin {
namespace {

/// The node so many places after this one, as 10.1.1.2 is one after 10.1.1.1, and host10 after host09.
std::optional<Address> later_node(const std::string& node, std::size_t places, const char* service,
                                  std::uint32_t format) {
  if (places == 0) return resolve(node.c_str(), service, format);
  if (std::optional<Address> address = resolve(node.c_str(), service, format, FI_NUMERICHOST)) {
    for (auto byte = address->ip.rbegin(); byte != address->ip.rend(); ++byte, places >>= 8) {
      places += *byte;
      *byte = static_cast<std::uint8_t>(places);
    }
    return address;
  }
  const std::size_t stem = node.find_last_not_of("0123456789") + 1;
  require(stem < node.size(), FI_EINVAL, "the name of the first of several nodes must end in a number");
  const std::string name =
      fmt::format("{}{:0{}}", node.substr(0, stem), std::stoull(node.substr(stem)) + places, node.size() - stem);
  return resolve(name.c_str(), service, format);
}

}  // namespace

fi_ops_av AddressVector::table = {
    .size = sizeof(fi_ops_av),
    .insert = Call<&AddressVector::insert>::from_c,
    .insertsvc = Call<&AddressVector::insert_service>::from_c,
    .insertsym = Call<&AddressVector::insert_symmetric>::from_c,
    .remove = Call<&AddressVector::remove>::from_c,
    .lookup = Call<&AddressVector::lookup>::from_c,
    .straddr = Call<&AddressVector::to_text>::from_c,
    .av_set = NotOffered<"address vector sets">::from_c,
};

AddressVector::AddressVector(Domain& domain, const fi_av_attr& attributes, void* context)
    : Object(context),
      domain_(domain),
      native_(domain.native()),
      reports_by_event_((attributes.flags & FI_EVENT) != 0) {
  ops = &table;
  require(attributes.name == nullptr && (attributes.flags & FI_READ) == 0, FI_ENOSYS,
          "address vectors cannot be shared between processes");
  require((attributes.flags & FI_AV_USER_ID) == 0, FI_EBADFLAGS, "Sennit does not offer FI_AV_USER_ID");
}

AddressVector::Reader::Reader(AddressVector& its_peers, CompletionQueue& its_queue, std::uint32_t its_label)
    : peers(its_peers), queue(its_queue), endpoint_label(its_label) {
  const std::lock_guard lock(peers.mutex_);
  peers.readers_.insert(this);
  queue.set_peers(endpoint_label, &peers.native_);
}

AddressVector::Reader::~Reader() {
  const std::lock_guard lock(peers.mutex_);
  peers.readers_.erase(this);
  queue.set_peers(endpoint_label, nullptr);
}

int AddressVector::bind(::fid* other, std::uint64_t /*flags*/) {
  events_ = EventQueue::from(other);
  return 0;
}

int AddressVector::insert(const void* names, std::size_t count, fi_addr_t* numbers, std::uint64_t flags,
                          void* context) {
  const std::size_t stride = size_of_format(domain_->address_format());
  std::vector<Name> addresses(count);
  for (std::size_t i = 0; i < count; ++i) {
    const std::byte* name = static_cast<const std::byte*>(names) + i * stride;
    const std::optional<Address> address = read_address(name, stride);
    if (!address) continue;
    const Extras extras = read_extras(name, *address, domain_->serves_mpi());
    if (domain_->serves_mpi()) note_rank(*address, extras.mpi_rank);
    addresses[i] = {address, extras.incarnation};
  }
  return insert_all(addresses, numbers, flags, context);
}

int AddressVector::insert_service(const char* node, const char* service, fi_addr_t* number, std::uint64_t flags,
                                  void* context) {
  const Name name{resolve(node, service, domain_->address_format())};
  return insert_all({&name, 1}, number, flags, context);
}

int AddressVector::insert_symmetric(const char* node, std::size_t nodes, const char* service, std::size_t services,
                                    fi_addr_t* numbers, std::uint64_t flags, void* context) {
  require(node != nullptr, FI_EINVAL, "name the first node");
  std::vector<Name> names;
  for (std::size_t host = 0; host < nodes; ++host) {
    const std::optional<Address> first = later_node(node, host, service, domain_->address_format());
    for (std::size_t port = 0; port < services; ++port) {
      Name& name = names.emplace_back();
      if (first && first->port + port <= UINT16_MAX)
        name.address = Address{first->ip, static_cast<std::uint16_t>(first->port + port)};
    }
  }
  return insert_all(names, numbers, flags, context);
}

int AddressVector::insert_all(std::span<const Name> addresses, fi_addr_t* numbers, std::uint64_t flags, void* context) {
  require((flags & FI_AV_USER_ID) == 0, FI_EBADFLAGS, "Sennit does not offer FI_AV_USER_ID");
  require(!reports_by_event_ || events_, FI_ENOEQ, "an address vector with FI_EVENT needs an event queue");
  std::size_t inserted = 0;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const fi_addr_t number = insert_one(addresses[i]);
    const int error = number == FI_ADDR_NOTAVAIL ? FI_EADDRNOTAVAIL : 0;
    inserted += error == 0 ? 1 : 0;
    if (numbers != nullptr) numbers[i] = number;
    if (!reports_by_event_) {
      if ((flags & FI_SYNC_ERR) != 0) static_cast<int*>(context)[i] = error;
    } else if (error != 0) {
      events_->write_error({.fid = &fid, .context = context, .data = i, .err = error, .prov_errno = error});
    }
  }
  if (!reports_by_event_) return static_cast<int>(inserted);
  const fi_eq_entry done{.fid = &fid, .context = context, .data = inserted};
  events_->write(FI_AV_COMPLETE, &done, sizeof(done), 0);
  return 0;
}

fi_addr_t AddressVector::insert_one(const Name& name) {
  const auto& [address, incarnation] = name;
  if (!address || is_wildcard(*address)) return FI_ADDR_NOTAVAIL;
  std::unique_lock lock(mutex_);
  const std::optional<Peer> listed = native_.find(*address);
  std::optional<std::uint64_t> named_before;
  if (listed) {
    ++repeats_[*listed];
    named_before = native_.incarnation_of(*listed);
  } else if (const auto removed = removed_.extract(*address)) {
    named_before = removed.mapped();
  }
  // To libfabric, a host and a port mean whoever is there.
  const Peer peer = native_.insert(*address, incarnation != 0 ? incarnation : Identity::kFirst);
  lock.unlock();
  if (!named_before) return to_fi_addr(peer);
  // Inserting an address again is libfabric's only way to say that a peer is back. But a client that names the same
  // incarnation again may only have looked it up twice, and must still get what it sent before it closed.
  const bool names_the_same = incarnation != 0 && incarnation == named_before;
  const Status status =
      names_the_same ? native_.may_have_restarted(peer) : native_.restarted(peer, *address, incarnation);
  fi_addr_t number = to_fi_addr(peer);
  if (status.ok() || status == Errc::peer_restarted) return number;  // Also for a name that is out of date.
  refuse_for(status.code());  // Only this address fails, and the call goes on to the next.
  remove(&number, 1, 0);
  return FI_ADDR_NOTAVAIL;
}

int AddressVector::remove(fi_addr_t* numbers, std::size_t count, std::uint64_t /*flags*/) {
  const std::lock_guard lock(mutex_);
  for (const fi_addr_t number : std::span(numbers, count)) {
    const auto repeated = repeats_.find(to_peer(number));
    if (repeated == repeats_.end()) {
      if (const auto address = native_.address_of(to_peer(number)))
        removed_[*address] = native_.incarnation_of(to_peer(number));
      native_.remove(to_peer(number)).check();
      for (const Reader* reader : readers_) reader->queue.forget_source(reader->endpoint_label, to_peer(number));
    } else if (--repeated->second == 0) {
      repeats_.erase(repeated);
    }
  }
  return 0;
}

int AddressVector::lookup(fi_addr_t number, void* name, std::size_t* length) {
  const std::optional<Address> address = native_.address_of(to_peer(number));
  require(address.has_value(), FI_EINVAL, "the address vector has no such entry");
  const Extras extras{native_.incarnation_of(to_peer(number)),
                      domain_->serves_mpi() ? rank_at(*address) : std::nullopt};
  SocketAddress(*address, domain_->address_format(), extras).copy_to(name, length);
  return 0;
}

const char* AddressVector::to_text(const void* name, char* text, std::size_t* length) {
  const std::optional<Address> address = read_address(name, size_of_format(domain_->address_format()));
  require(address.has_value(), FI_EINVAL, "this is no IP socket address");
  const std::string whole = (address->is_ipv4() ? "fi_sockaddr_in://" : "fi_sockaddr_in6://") + address->to_string();
  copy_text(whole, text, std::exchange(*length, whole.size() + 1));
  return text;
}

}  // namespace sennit::plugin
