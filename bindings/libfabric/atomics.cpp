#include "bindings/libfabric/atomics.hpp"

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/offer.hpp"

namespace sennit::plugin {
namespace {

/// The three families of calls, by `fi_query_atomic`'s flags for them.
enum class Family : std::uint64_t { update = 0, fetch = FI_FETCH_ATOMIC, compare = FI_COMPARE_ATOMIC };

using Elements = std::span<const fi_ioc>;

// Indexed by fi_op.
constexpr std::array<AtomicOp, FI_MSWAP + 1> kOps = {
    AtomicOp::min,
    AtomicOp::max,
    AtomicOp::sum,
    AtomicOp::product,
    AtomicOp::logical_or,
    AtomicOp::logical_and,
    AtomicOp::bit_or,
    AtomicOp::bit_and,
    AtomicOp::logical_xor,
    AtomicOp::bit_xor,
    AtomicOp::read,
    AtomicOp::write,
    AtomicOp::compare_swap,
    AtomicOp::compare_swap_ne,
    AtomicOp::compare_swap_le,
    AtomicOp::compare_swap_lt,
    AtomicOp::compare_swap_ge,
    AtomicOp::compare_swap_gt,
    AtomicOp::masked_swap,
};

// The types that a CPU can update atomically come first in fi_datatype, in the same order as ours.
static_assert(AtomicType{FI_INT8} == AtomicType::i8 && AtomicType{FI_UINT64} == AtomicType::u64 &&
              AtomicType{FI_DOUBLE} == AtomicType::f64);

bool is_supported(Family family, fi_datatype type, fi_op op) {
  if (type > FI_DOUBLE || op > FI_MSWAP) return false;
  if (type >= FI_FLOAT && (op == FI_BOR || op == FI_BAND || op == FI_BXOR || op == FI_MSWAP)) return false;
  if (family == Family::compare) return op >= FI_CSWAP;
  return op < FI_CSWAP && (op != FI_ATOMIC_READ || family == Family::fetch);
}

std::size_t count_of_elements(Elements pieces) {
  std::size_t count = 0;
  for (const fi_ioc& piece : pieces) count += piece.count;
  return count;
}

/// Values in one piece, as the library wants them. It copies them during the call.
class Joined {
 public:
  Joined(Elements pieces, std::size_t count, std::size_t element_bytes) {
    if (pieces.empty()) return;
    require(count_of_elements(pieces) == count, FI_EINVAL, "an atomic's buffers differ in length");
    data_ = pieces[0].addr;
    if (pieces.size() == 1) return;
    data_ = copy_.data();
    std::byte* end = copy_.data();
    for (const fi_ioc& piece : pieces) {
      end = std::copy_n(static_cast<const std::byte*>(piece.addr), piece.count * element_bytes, end);
    }
  }

  const void* data() const { return data_; }

 private:
  const void* data_ = nullptr;
  alignas(std::uint64_t) std::array<std::byte, Limits::atomic_bytes> copy_;
};

/// Any of the calls' arguments.
struct Request {
  fi_addr_t peer;
  std::uint64_t offset;
  std::uint64_t key;
  fi_datatype type;
  fi_op op;
  Elements operand;
  Elements result{};
  Elements compare{};
};

constexpr std::uint32_t kind_of(Family family) { return FI_ATOMIC | (family == Family::update ? FI_WRITE : FI_READ); }

ssize_t post(Endpoint& endpoint, Family family, const Request& request, SendOptions options) {
  require(is_supported(family, request.type, request.op), FI_EOPNOTSUPP, "no such atomic: see fi_query_atomic");
  const bool reads_only = request.op == FI_ATOMIC_READ;
  const auto type = static_cast<AtomicType>(request.type);
  const std::size_t count = count_of_elements(reads_only ? request.result : request.operand);
  require(count <= Limits::atomic_bytes / size_of(type), FI_EMSGSIZE, "too many elements: see fi_query_atomic");
  require(family == Family::update || (!request.result.empty() && count_of_elements(request.result) >= count),
          FI_EINVAL, "an atomic's result buffers need room for every element");
  require(request.result.size() <= Limits::pieces, FI_EINVAL, "more pieces than iov_limit");

  const Joined operand(reads_only ? Elements() : request.operand, count, size_of(type));
  const Joined compare(request.compare, count, size_of(type));
  Atomic atomic{kOps[request.op], type, count, operand.data(), compare.data()};
  std::vector<Bytes> result_pieces;
  if (request.result.size() == 1) {
    atomic.result = request.result[0].addr;
  } else {
    for (const fi_ioc& piece : request.result) {
      result_pieces.emplace_back(static_cast<std::byte*>(piece.addr), piece.count * size_of(type));
    }
    atomic.result_pieces = result_pieces;
  }
  options.copy = false;  // Operands are always copied.
  return posted(
      endpoint.native().atomic(to_peer(request.peer), {RegionKey{request.key}, request.offset}, atomic, options));
}

ssize_t post_with_default_flags(Endpoint& endpoint, Family family, const Request& request, void* context) {
  return post(endpoint, family, request, endpoint.send_options(kind_of(family), context, endpoint.transmit_flags()));
}

ssize_t post_described(Endpoint& endpoint, Family family, const fi_msg_atomic& message, Elements result,
                       Elements compare, std::uint64_t flags) {
  check_flags(flags);
  require((flags & (FI_TAGGED | FI_REMOTE_CQ_DATA)) == 0, FI_EBADFLAGS, "atomics carry no tag and no completion data");
  require(message.rma_iov_count == 1, FI_EINVAL, "rma_iov_limit is 1");
  require(message.rma_iov->count >=
              count_of_elements(message.op == FI_ATOMIC_READ ? result : Elements(message.msg_iov, message.iov_count)),
          FI_EINVAL, "the remote range is shorter than the local buffers");
  const Request request{message.addr,
                        message.rma_iov->addr,
                        message.rma_iov->key,
                        message.datatype,
                        message.op,
                        {message.msg_iov, message.iov_count},
                        result,
                        compare};
  return post(endpoint, family, request, endpoint.send_options(kind_of(family), message.context, flags));
}

fi_ioc one_piece(const void* start, std::size_t count) { return {const_cast<void*>(start), count}; }

ssize_t update_vector(Endpoint& endpoint, const fi_ioc* operand, void** /*descriptors*/, std::size_t pieces,
                      fi_addr_t to, std::uint64_t offset, std::uint64_t key, fi_datatype type, fi_op op,
                      void* context) {
  return post_with_default_flags(endpoint, Family::update, {to, offset, key, type, op, {operand, pieces}}, context);
}

ssize_t update_plain(Endpoint& endpoint, const void* operand, std::size_t count, void* /*descriptor*/, fi_addr_t to,
                     std::uint64_t offset, std::uint64_t key, fi_datatype type, fi_op op, void* context) {
  const fi_ioc piece = one_piece(operand, count);
  return update_vector(endpoint, &piece, nullptr, 1, to, offset, key, type, op, context);
}

ssize_t update_described(Endpoint& endpoint, const fi_msg_atomic* message, std::uint64_t flags) {
  return post_described(endpoint, Family::update, *message, {}, {}, flags);
}

ssize_t inject_atomic(Endpoint& endpoint, const void* operand, std::size_t count, fi_addr_t to, std::uint64_t offset,
                      std::uint64_t key, fi_datatype type, fi_op op) {
  const fi_ioc piece = one_piece(operand, count);
  return post(endpoint, Family::update, {to, offset, key, type, op, {&piece, 1}},
              endpoint.inject_options(kind_of(Family::update)));
}

ssize_t fetch_vector(Endpoint& endpoint, const fi_ioc* operand, void** /*descriptors*/, std::size_t pieces,
                     fi_ioc* result, void** /*result_descriptors*/, std::size_t result_pieces, fi_addr_t to,
                     std::uint64_t offset, std::uint64_t key, fi_datatype type, fi_op op, void* context) {
  const Request request{to, offset, key, type, op, {operand, pieces}, {result, result_pieces}};
  return post_with_default_flags(endpoint, Family::fetch, request, context);
}

ssize_t fetch_plain(Endpoint& endpoint, const void* operand, std::size_t count, void* /*descriptor*/, void* result,
                    void* /*result_descriptor*/, fi_addr_t to, std::uint64_t offset, std::uint64_t key,
                    fi_datatype type, fi_op op, void* context) {
  fi_ioc pieces[] = {one_piece(operand, count), one_piece(result, count)};
  return fetch_vector(endpoint, &pieces[0], nullptr, 1, &pieces[1], nullptr, 1, to, offset, key, type, op, context);
}

ssize_t fetch_described(Endpoint& endpoint, const fi_msg_atomic* message, fi_ioc* result, void** /*descriptors*/,
                        std::size_t result_pieces, std::uint64_t flags) {
  return post_described(endpoint, Family::fetch, *message, {result, result_pieces}, {}, flags);
}

ssize_t compare_vector(Endpoint& endpoint, const fi_ioc* operand, void** /*descriptors*/, std::size_t pieces,
                       const fi_ioc* compare, void** /*compare_descriptors*/, std::size_t compare_pieces,
                       fi_ioc* result, void** /*result_descriptors*/, std::size_t result_pieces, fi_addr_t to,
                       std::uint64_t offset, std::uint64_t key, fi_datatype type, fi_op op, void* context) {
  const Request request{
      to, offset, key, type, op, {operand, pieces}, {result, result_pieces}, {compare, compare_pieces}};
  return post_with_default_flags(endpoint, Family::compare, request, context);
}

ssize_t compare_plain(Endpoint& endpoint, const void* operand, std::size_t count, void* /*descriptor*/,
                      const void* compare, void* /*compare_descriptor*/, void* result, void* /*result_descriptor*/,
                      fi_addr_t to, std::uint64_t offset, std::uint64_t key, fi_datatype type, fi_op op,
                      void* context) {
  fi_ioc pieces[] = {one_piece(operand, count), one_piece(compare, count), one_piece(result, count)};
  return compare_vector(endpoint, &pieces[0], nullptr, 1, &pieces[1], nullptr, 1, &pieces[2], nullptr, 1, to, offset,
                        key, type, op, context);
}

ssize_t compare_described(Endpoint& endpoint, const fi_msg_atomic* message, const fi_ioc* compare,
                          void** /*compare_descriptors*/, std::size_t compare_pieces, fi_ioc* result,
                          void** /*result_descriptors*/, std::size_t result_pieces, std::uint64_t flags) {
  return post_described(endpoint, Family::compare, *message, {result, result_pieces}, {compare, compare_pieces}, flags);
}

template <Family kFamily>
int most_elements(Endpoint& /*endpoint*/, fi_datatype type, fi_op op, std::size_t* count) {
  fi_atomic_attr answer{};
  const int result = describe_atomic(type, op, static_cast<std::uint64_t>(kFamily), answer);
  if (count != nullptr) *count = answer.count;
  return result;
}

}  // namespace

int describe_atomic(fi_datatype type, fi_op op, std::uint64_t flags, fi_atomic_attr& answer) {
  if ((flags & FI_TAGGED) != 0) return -FI_EOPNOTSUPP;
  const Family family{flags};
  require(family == Family::update || family == Family::fetch || family == Family::compare, FI_EBADFLAGS,
          "ask about FI_FETCH_ATOMIC, FI_COMPARE_ATOMIC or neither");
  if (!is_supported(family, type, op)) return -FI_EOPNOTSUPP;
  answer.size = size_of(static_cast<AtomicType>(type));
  answer.count = Limits::atomic_bytes / answer.size;
  return 0;
}

fi_ops_atomic atomic_table = {
    .size = sizeof(fi_ops_atomic),
    .write = Call<&update_plain>::from_c,
    .writev = Call<&update_vector>::from_c,
    .writemsg = Call<&update_described>::from_c,
    .inject = Call<&inject_atomic>::from_c,
    .readwrite = Call<&fetch_plain>::from_c,
    .readwritev = Call<&fetch_vector>::from_c,
    .readwritemsg = Call<&fetch_described>::from_c,
    .compwrite = Call<&compare_plain>::from_c,
    .compwritev = Call<&compare_vector>::from_c,
    .compwritemsg = Call<&compare_described>::from_c,
    .writevalid = Call<&most_elements<Family::update>>::from_c,
    .readwritevalid = Call<&most_elements<Family::fetch>>::from_c,
    .compwritevalid = Call<&most_elements<Family::compare>>::from_c,
};

}  // namespace sennit::plugin
