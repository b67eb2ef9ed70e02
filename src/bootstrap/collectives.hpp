// All-gather over the tree of ranks: shares are joined on the way up, and the whole comes down again.
//
// A rank in a collective has a receive posted for each neighbour that it waits for, so the library watches them.
// Whoever sees one fail sounds an alarm, which floods the tree, so that every rank names the same culprit.
#pragma once

#include "bootstrap/mailbox.hpp"

namespace sennit::bootstrap {

class Collectives {
 public:
  Collectives(Mailbox& mailbox, Rank rank);

  /// Starts afresh with this address table, whatever failed before. `restarted` is the rank whose return made it.
  void reset(const AddressTable& address_table, std::optional<Rank> restarted);
  /// Throws `Error` once a rank has failed, and from then on until `reset`.
  Message all_gather(ConstBytes mine);

 private:
  struct Neighbour {
    Rank rank;
    Address address;
    std::size_t subtree_ranks;
  };
  /// From this collective of this epoch on, none can finish.
  struct Alarm {
    std::uint32_t epoch, round;
    Rank culprit;
    std::uint32_t code;
  };

  Message gather_up(ConstBytes mine);
  Message in_rank_order(const Message& gathered) const;
  std::shared_ptr<Message> receive(const Neighbour& from, std::size_t size_bytes);
  void send_down(const std::shared_ptr<Message>& all);
  void take(TransferResult transfer);
  void note(const Alarm& alarm);
  void throw_if_failed();
  void sound(const Alarm& alarm);
  std::vector<Neighbour> neighbours() const;
  Tag data_tag() const { return tag_on(Channel::collectives, 1 + epoch_); }

  Mailbox& mailbox_;
  Rank rank_;
  std::size_t job_size_ = 0;
  std::optional<Neighbour> parent_;
  std::vector<Neighbour> children_;
  std::vector<Rank> gathered_order_;  ///< At rank 0: whose share comes where.
  std::uint32_t epoch_ = 0, round_ = 0;
  std::map<Address, std::shared_ptr<Message>> received_;
  std::size_t sending_ = 0;
  std::optional<Alarm> alarm_;
  bool sounded_ = false;
};

}  // namespace sennit::bootstrap
