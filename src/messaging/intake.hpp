#pragma once

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {

/// Reads one peer's records, hands each to its mechanism, and steers its payload. It lives for one call.
class Intake {
 public:
  Intake(Mechanisms& mechanisms, Link& link) : mechanisms_(mechanisms), link_(link) {}

  /// Nonsense aborts the session.
  void record_arrived(ConstBytes header, std::size_t payload_size, ConstBytes first);
  Landing landing();
  void landed(std::size_t size);

 private:
  using Into = Link::Arrival::Into;

  struct Payload {
    std::size_t size;
    ConstBytes first;

    /// For when the fields have been read: what is left of the header is the payload. False if anything is amiss.
    bool settle(const HeaderReader& header);
  };

  bool take_expected(ConstBytes header, std::size_t payload_size, ConstBytes first);
  [[gnu::noinline]] void take_any(ConstBytes header, std::size_t payload_size, const ConstBytes& first);
  bool take_record(HeaderReader& header, Payload& payload);
  bool take_message(std::uint8_t first_byte, HeaderReader& header, Payload& payload);
  bool take_access(std::uint8_t first_byte, HeaderReader& header, Payload& payload);
  void prefetch_receipted(HeaderReader header) const;
  bool take_notice(HeaderReader& header);
  template <class Notice>
  bool pass_to_outbox(HeaderReader& header);
  bool take_answer(std::uint32_t id, Status status);
  bool pour(Into into, std::uint32_t id, const Payload& payload);

  Mechanisms& mechanisms_;
  Link& link_;
};

}  // namespace sennit::messaging
