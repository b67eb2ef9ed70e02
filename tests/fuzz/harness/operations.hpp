// Posts whatever the fuzzer chooses, to an `Endpoint` or a `Messenger`, and checks the completions. Each buffer is a
// heap block of exactly its size that is freed at its completion, so the address sanitizer sees any other touch.
#pragma once

#include <map>

#include "harness/input.hpp"
#include "messaging/messenger.hpp"

namespace sennit::fuzz {

/// Regions have the keys 0, 1 and 2, and this size.
inline constexpr unsigned kRegions = 3;
inline constexpr std::size_t kRegionBytes = 2048;

class Operations {
 public:
  /// If `trusting`, all peers are honest, so what is received must be what was sent.
  explicit Operations(bool trusting) : trusting_(trusting) {}
  ~Operations() { require(pending_.empty(), "every accepted operation ends"); }

  template <class Poster, class Name>
  void post(Input& input, Poster& poster, Name peer, Name anyone) {
    const unsigned choice = input.get(), flags = input.get();
    const auto has = [flags](int bit) { return (flags >> bit & 1) != 0; };
    void* const context = reinterpret_cast<void*>(++posted_);
    Data& buffer = pending_[context] = message_of(size_from(input));
    const std::array<Bytes, 2> halves{Bytes(buffer).first(buffer.size() / 2), Bytes(buffer).subspan(buffer.size() / 2)};
    const IoVec place = has(0) ? IoVec(halves) : IoVec(buffer);
    const Tag tag = choice >> 4 & 3;
    const Name source = has(1) ? anyone : peer;
    const SendOptions sending{.context = context,
                              .data = has(1) ? std::optional(tag) : std::nullopt,
                              .untagged = has(2),
                              .copy = has(3),
                              .fence = has(4) && has(5),
                              .more = has(6)};
    const bool multi = has(4) && has(5) && choice % 16 < 6;
    const ReceiveOptions receiving{.context = context,
                                   .ignore = has(3) ? flags >> 6 : 0,
                                   .label = multi ? kMulti : 0,
                                   .untagged = has(2),
                                   .multi_min_free = multi ? std::optional(flags >> 6) : std::nullopt};
    const auto target = [&] { return RemoteAddress{RegionKey{tag}, input.number()}; };

    const Status status = [&]() -> Status {
      // clang-format off
      switch (choice % 16) {
        case 0: case 1: case 2: return poster.send(peer, tag, buffer, sending);
        case 3: case 4: case 5: return poster.receive(source, tag, place, receiving);
        case 6:  return poster.peek(source, tag, PeekAction(input.below(3)), receiving);
        case 7:  return poster.receive_claimed(claim_, place, receiving);
        case 8:  return poster.discard(claim_, receiving);
        case 9:  return poster.read(peer, target(), place, sending);
        case 10: return poster.write(peer, target(), buffer, sending);
        case 11: return poster.atomic(peer, target(), atomic_on(buffer, input), sending);
        case 12: poster.cancel(reinterpret_cast<void*>(posted_ - 1 - flags % 8)); break;
        case 15: return post_strided(input, poster, peer, target(), buffer, sending);
        default: inject(poster, peer, tag, buffer);
      }
      // clang-format on
      return Errc::canceled;  // No completion will come.
    }();
    if (!status.ok()) require(pending_.erase(context) == 1, "a refused operation has no completion");
  }

  void completed(const Completion& completion);

 private:
  static constexpr std::uint32_t kMulti = 1;  ///< The label of a multi-receive.

  /// Strided receives are left to the messaging layer's own fuzz test, since `completed` compares contiguous bytes.
  template <class Poster, class Name>
  static Status post_strided(Input& input, Poster& poster, Name peer, RemoteAddress target, Data& buffer,
                             SendOptions options) {
    const std::size_t run = 1 + input.below(16), runs = buffer.size() / (run + 1);
    const Strides local(run, std::array{Dimension{runs, static_cast<std::ptrdiff_t>(run + 1)}});
    const Strides remote(run, std::array{Dimension{runs, static_cast<std::ptrdiff_t>(input.get()) - 128}});
    if (input.flag()) options.remote_strides = &remote;
    const unsigned kind = input.below(4);
    if (kind == 0) return poster.read(peer, target, {buffer.data(), local}, options);
    if (kind == 1) return poster.write(peer, target, {buffer.data(), local}, options);
    Accumulation how{AtomicOp(input.below(20)), AtomicType(input.below(11))};
    if (kind == 2) how.once = RemoteAddress{RegionKey{input.below(kRegions + 1)}, input.number()};
    how.values_may_differ = true;
    return poster.accumulate(peer, target, {buffer.data(), local}, how, options);
  }

  static std::size_t size_from(Input& input);
  /// Every message of one size has the same bytes.
  static Data message_of(std::size_t size);
  static Atomic atomic_on(Data& buffer, Input& input);
  static void inject(Endpoint& endpoint, Peer to, Tag tag, Data& data) { (void)endpoint.inject(to, tag, data); }
  static void inject(messaging::Messenger& messenger, PeerIndex to, Tag tag, Data& data) {
    (void)messenger.send(to, tag, data, {}, messaging::Posting::inject);
  }

  std::map<void*, Data> pending_;
  std::uintptr_t posted_ = 0;
  Claim claim_{};
  bool trusting_;
};

/// Queues and budgets so small that a few operations fill them.
Settings cramped_settings(std::size_t choice);

}  // namespace sennit::fuzz
