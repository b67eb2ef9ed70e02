#include "bindings/libfabric/remote_memory.hpp"

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/io_vector.hpp"
#include "bindings/libfabric/offer.hpp"

namespace sennit::plugin {
namespace {

constexpr std::uint32_t kRead = FI_RMA | FI_READ;
constexpr std::uint32_t kWrite = FI_RMA | FI_WRITE;

/// Where a read or write goes.
struct Place {
  fi_addr_t peer;
  std::uint64_t offset;
  std::uint64_t key;

  RemoteAddress remote() const { return {RegionKey{key}, offset}; }
};

Place place_of(const fi_msg_rma& message, std::size_t size) {
  require(message.rma_iov_count == 1, FI_EINVAL, "rma_iov_limit is 1");
  require(message.rma_iov->len >= size, FI_EINVAL, "the remote range is shorter than the local buffers");
  return {message.addr, message.rma_iov->addr, message.rma_iov->key};
}

ssize_t post_read(Endpoint& endpoint, const Place& from, const IoVec& buffer, void* context, std::uint64_t flags) {
  const SendOptions options = endpoint.send_options(kRead, context, flags & ~(FI_INJECT | FI_REMOTE_CQ_DATA));
  return posted(endpoint.native().read(to_peer(from.peer), from.remote(), buffer, options));
}

ssize_t post_write(Endpoint& endpoint, const Place& to, const ConstIoVec& data, const SendOptions& options) {
  return posted(endpoint.native().write(to_peer(to.peer), to.remote(), data, options));
}

ssize_t read_plain(Endpoint& endpoint, void* start, std::size_t size, void* /*descriptor*/, fi_addr_t from,
                   std::uint64_t offset, std::uint64_t key, void* context) {
  return post_read(endpoint, {from, offset, key}, {start, size}, context, endpoint.transmit_flags());
}

ssize_t read_vector(Endpoint& endpoint, const iovec* pieces, void** /*descriptors*/, std::size_t count, fi_addr_t from,
                    std::uint64_t offset, std::uint64_t key, void* context) {
  return post_read(endpoint, {from, offset, key}, ScatterVector(pieces, count).list(), context,
                   endpoint.transmit_flags());
}

ssize_t read_described(Endpoint& endpoint, const fi_msg_rma* message, std::uint64_t flags) {
  check_flags(flags);
  const ScatterVector buffer(message->msg_iov, message->iov_count);
  return post_read(endpoint, place_of(*message, buffer.list().size_bytes()), buffer.list(), message->context, flags);
}

ssize_t write_plain(Endpoint& endpoint, const void* start, std::size_t size, void* /*descriptor*/, fi_addr_t to,
                    std::uint64_t offset, std::uint64_t key, void* context) {
  return post_write(endpoint, {to, offset, key}, {start, size},
                    endpoint.send_options(kWrite, context, endpoint.transmit_flags()));
}

ssize_t write_vector(Endpoint& endpoint, const iovec* pieces, void** /*descriptors*/, std::size_t count, fi_addr_t to,
                     std::uint64_t offset, std::uint64_t key, void* context) {
  return post_write(endpoint, {to, offset, key}, GatherVector(pieces, count).list(),
                    endpoint.send_options(kWrite, context, endpoint.transmit_flags()));
}

ssize_t write_described(Endpoint& endpoint, const fi_msg_rma* message, std::uint64_t flags) {
  check_flags(flags);
  const GatherVector data(message->msg_iov, message->iov_count);
  return post_write(endpoint, place_of(*message, data.list().size_bytes()), data.list(),
                    endpoint.send_options(kWrite, message->context, flags, message->data));
}

ssize_t write_with_data(Endpoint& endpoint, const void* start, std::size_t size, void* /*descriptor*/,
                        std::uint64_t data, fi_addr_t to, std::uint64_t offset, std::uint64_t key, void* context) {
  return post_write(endpoint, {to, offset, key}, {start, size},
                    endpoint.send_options(kWrite, context, endpoint.transmit_flags() | FI_REMOTE_CQ_DATA, data));
}

ssize_t inject(Endpoint& endpoint, const void* start, std::size_t size, fi_addr_t to, std::uint64_t offset,
               std::uint64_t key) {
  return post_write(endpoint, {to, offset, key}, {start, size}, endpoint.inject_options(kWrite));
}

ssize_t inject_with_data(Endpoint& endpoint, const void* start, std::size_t size, std::uint64_t data, fi_addr_t to,
                         std::uint64_t offset, std::uint64_t key) {
  return post_write(endpoint, {to, offset, key}, {start, size},
                    endpoint.inject_options(kWrite, FI_REMOTE_CQ_DATA, data));
}

}  // namespace

fi_ops_rma remote_memory_table = {
    .size = sizeof(fi_ops_rma),
    .read = Call<&read_plain>::from_c,
    .readv = Call<&read_vector>::from_c,
    .readmsg = Call<&read_described>::from_c,
    .write = Call<&write_plain>::from_c,
    .writev = Call<&write_vector>::from_c,
    .writemsg = Call<&write_described>::from_c,
    .inject = Call<&inject>::from_c,
    .writedata = Call<&write_with_data>::from_c,
    .injectdata = Call<&inject_with_data>::from_c,
};

}  // namespace sennit::plugin
