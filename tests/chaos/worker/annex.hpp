// Closing a region is a fence. The annex is a second region, which its owner keeps closing under its peers' reads and
// writes, and opening again with the same key. While it is closed it holds a byte that nobody ever writes to it.
#pragma once

#include "chaos/worker/workshop.hpp"

namespace sennit::chaos {

/// Opens and closes our annex, and sees that nothing writes to it while it is closed.
class Doorkeeper {
 public:
  explicit Doorkeeper(Workshop& shop);

  void turn_if_due(Instant now);

 private:
  Workshop& shop_;
  Bytes annex_;
  bool open_ = false;
  Instant due_ = 0;
};

/// Reads and writes one neighbour's annex, and sees that no read succeeds with what it held while closed.
class AnnexClient {
 public:
  AnnexClient(Workshop& shop, const Contact& contact, Desk& desk)
      : shop_(shop), contact_(contact), buffer_(desk.visit) {}

  /// Returns false if one is pending.
  bool visit();
  void complete(Entry& entry, const Completion& done);

 private:
  Workshop& shop_;
  const Contact& contact_;
  Bytes buffer_;
  bool pending_ = false;
};

}  // namespace sennit::chaos
