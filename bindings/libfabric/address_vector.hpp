#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <unordered_map>

#include "bindings/libfabric/domain.hpp"
#include "bindings/libfabric/event_queue.hpp"
#include "sennit/address_vector.hpp"

namespace sennit::plugin {

class CompletionQueue;

/// An `fi_addr_t` is a `Peer`'s number, for maps and tables alike. One out of range becomes a peer that nobody knows.
inline Peer to_peer(fi_addr_t address) {
  return static_cast<Peer>(std::min<fi_addr_t>(address, static_cast<fi_addr_t>(kUnlistedPeer)));
}

inline fi_addr_t to_fi_addr(Peer peer) {
  return peer < kUnlistedPeer ? static_cast<fi_addr_t>(peer) : FI_ADDR_NOTAVAIL;
}

/// `fid_av`.
class AddressVector : public Object<AddressVector, fid_av, FI_CLASS_AV> {
 public:
  /// While it lives, the entries that the queue holds back for one endpoint lose the numbers that are removed,
  /// and the vector hears of each failure of a peer that the client reads there.
  struct Reader {
    Reader(AddressVector& its_peers, CompletionQueue& its_queue, std::uint32_t its_label);
    Reader(const Reader&) = delete;
    ~Reader();

    AddressVector& peers;
    CompletionQueue& queue;
    std::uint32_t endpoint_label;
  };

  AddressVector(Domain& domain, const fi_av_attr& attributes, void* context);

  int bind(::fid* other, std::uint64_t flags);
  sennit::AddressVector& native() { return native_; }

 private:
  int insert(const void* names, std::size_t count, fi_addr_t* numbers, std::uint64_t flags, void* context);
  int insert_service(const char* node, const char* service, fi_addr_t* number, std::uint64_t flags, void* context);
  int insert_symmetric(const char* node, std::size_t nodes, const char* service, std::size_t services,
                       fi_addr_t* numbers, std::uint64_t flags, void* context);
  int remove(fi_addr_t* numbers, std::size_t count, std::uint64_t flags);
  int lookup(fi_addr_t number, void* name, std::size_t* length);
  const char* to_text(const void* name, char* text, std::size_t* length);

  struct Name {
    std::optional<Address> address;
    std::uint64_t incarnation = 0;
  };

  int insert_all(std::span<const Name> addresses, fi_addr_t* numbers, std::uint64_t flags, void* context);
  fi_addr_t insert_one(const Name& name);

  static fi_ops_av table;
  Use<Domain> domain_;
  sennit::AddressVector native_;
  bool reports_by_event_;
  Use<EventQueue> events_;
  std::mutex mutex_;
  std::set<const Reader*> readers_;
  /// An address that was inserted several times stays until it was removed as often.
  std::unordered_map<Peer, std::size_t> repeats_;
  std::map<Address, std::uint64_t> removed_;  ///< With the incarnation that each was named by, or 0.
};

}  // namespace sennit::plugin
