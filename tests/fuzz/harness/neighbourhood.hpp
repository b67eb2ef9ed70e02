#pragma once

#include <sys/eventfd.h>

#include "base/file_descriptor.hpp"
#include "harness/mailslot.hpp"
#include "sennit/sennit.hpp"

namespace sennit::fuzz {

/// A domain whose providers hand packets straight to each other. Its lock guards them, as it does all providers.
class Neighbourhood {
 public:
  static constexpr unsigned kSides = 6;

  explicit Neighbourhood(Settings settings) : fabric_(named(std::move(settings))), domain_(fabric_) {
    fabric_.add_provider("mailslot", [this](const Settings& chosen) { return open(chosen.port); });
  }
  Domain& domain() { return domain_; }

 private:
  class Slot final : public Mailslot {
   public:
    Slot(Slot*& entry, unsigned side, Carrier carrier) : Mailslot(side, 1, std::move(carrier)), entry_(entry) {}
    ~Slot() override { entry_ = nullptr; }

    int wait_descriptor() const override { return never_ready_.get(); }
    // Only now, for opening happens outside the lock.
    std::size_t receive(std::span<Arrival> arrivals) override { return (entry_ = this)->Mailslot::receive(arrivals); }

   private:
    Slot*& entry_;
    FileDescriptor never_ready_{eventfd(0, 0)};
  };

  static Settings named(Settings settings) {
    settings.providers = "mailslot";
    settings.key = "the job's key";
    return settings;
  }

  std::unique_ptr<DatagramProvider> open(std::uint16_t port) {
    const Address self = address_of(port - 1);
    return std::make_unique<Slot>(slots_[port], port - 1, [this, self](const Address& to, Data packet) {
      if (Slot* slot = slots_[to.port]) slot->deliver(self, std::move(packet));
    });
  }

  std::array<Slot*, 1 + kSides> slots_{};  ///< By port.
  Fabric fabric_;
  Domain domain_;
};

}  // namespace sennit::fuzz
