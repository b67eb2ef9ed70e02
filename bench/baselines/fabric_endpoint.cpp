#include "fabric_endpoint.hpp"

#include <rdma/fi_cm.h>
#include <rdma/fi_errno.h>

#include <cstring>
#include <stdexcept>
#include <string>

namespace sennit::bench {
namespace {

/// Calls one of libfabric's constructors, all of which end with the object and a context.
template <class Object>
void create(Owned<Object>& owner, const char* what, auto constructor, auto... arguments) {
  Object* object = nullptr;
  must(constructor(arguments..., &object, nullptr), what);
  owner.reset(object);
}

}  // namespace

void throw_fabric_error(long result, const char* what) {
  throw std::runtime_error(std::string(what) + ": " + fi_strerror(static_cast<int>(-result)));
}

Owned<fi_info> hints_for(std::uint64_t capabilities, const char* provider) {
  Owned<fi_info> hints(fi_allocinfo());
  hints->caps = capabilities;
  hints->ep_attr->type = FI_EP_RDM;
  if (provider != nullptr) hints->fabric_attr->prov_name = strdup(provider);
  return hints;
}

FabricEndpoint::FabricEndpoint(const fi_info& hints, fi_cq_attr queue_attributes, std::size_t peers) {
  fi_info* found = nullptr;
  must(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, &hints, &found),
       "fi_getinfo (is the provider installed, or in FI_PROVIDER_PATH?)");
  info_.reset(found);

  fi_av_attr peer_attributes{.type = FI_AV_TABLE, .count = peers};
  create(fabric_, "fi_fabric", fi_fabric, info_->fabric_attr);
  create(domain_, "fi_domain", fi_domain, fabric_.get(), info_.get());
  create(queue_, "fi_cq_open", fi_cq_open, domain_.get(), &queue_attributes);
  create(peers_, "fi_av_open", fi_av_open, domain_.get(), &peer_attributes);
  create(endpoint_, "fi_endpoint", fi_endpoint, domain_.get(), info_.get());
  must(fi_ep_bind(get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "fi_ep_bind");
  must(fi_ep_bind(get(), &peers_->fid, 0), "fi_ep_bind");
  must(fi_enable(get()), "fi_enable");
}

FabricEndpoint::Name FabricEndpoint::name() const {
  Name name{};
  std::size_t size = name.size();
  must(fi_getname(&endpoint_->fid, name.data(), &size), "fi_getname");
  return name;
}

fi_addr_t FabricEndpoint::insert(const void* name) {
  fi_addr_t number = FI_ADDR_NOTAVAIL;
  if (fi_av_insert(peers_.get(), name, 1, &number, 0, nullptr) != 1) throw_fabric_error(-FI_EINVAL, "fi_av_insert");
  return number;
}

std::uint64_t FabricEndpoint::expose(std::span<std::byte> memory, std::uint64_t key) {
  create(region_, "fi_mr_reg", fi_mr_reg, domain_.get(), memory.data(), memory.size(), FI_REMOTE_READ | FI_REMOTE_WRITE,
         /*offset=*/0, key, /*flags=*/0);
  return fi_mr_key(region_.get());
}

}  // namespace sennit::bench
