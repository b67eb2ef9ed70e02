#pragma once

#include <memory>
#include <optional>

#include "fabric/stack/machine_memory.hpp"
#include "observe/survey_desk.hpp"

namespace sennit::fabric {

class Stack;

/// Serves `sennit top` for one of the application's endpoints. It takes memory only once a question has been verified.
class Surveyor {
 public:
  using Send = std::function<void(std::vector<std::byte> packet, const Address& to, bool is_overdue)>;

  explicit Surveyor(Stack& stack) : stack_(stack) {}

  /// Returns false if the packet is not signed for this endpoint. It has lain unread for `lag`.
  bool take(ConstBytes packet, Duration lag, const Send& send, Time now);
  /// What `sennit top` needs in order to ask this endpoint, as JSON. Empty if the endpoint does not answer.
  std::string invitation() const;

 private:
  bool answers() const;
  Secret key() const;
  observe::SurveyDesk& desk();
  void for_each_rank(const observe::SurveyDesk::Visit& visit) const;
  wire::RankSample sample(Duration lag, Time now);

  Stack& stack_;
  std::shared_ptr<const MachineMemory> memory_;
  std::unique_ptr<observe::SampleBoard> own_board_;  ///< Where no memory can be shared.
  std::optional<observe::SurveyDesk> desk_;
  std::uint64_t messages_ = 0;  ///< How many the rank had sent and received at its last sample.
};

}  // namespace sennit::fabric
