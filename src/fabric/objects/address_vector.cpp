#include "sennit/address_vector.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/replaced_incarnations.hpp"
#include "base/try_allocating.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/address_vector_state.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit::fabric {

std::uint64_t AddressVectorState::find_met(PeerIndex index, const auto& wanted) const {
  for (const Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() != this || !stack->has_met(index)) continue;
    for (const Acquaintance& met : stack->acquaintances_at(index)) {
      if (met.incarnation != 0 && wanted(met)) return met.incarnation;
    }
  }
  return 0;
}

std::uint64_t AddressVectorState::present_at(PeerIndex index) const {
  return find_met(index, [](const Acquaintance& met) { return met.in_session; });
}

Peer AddressVectorState::insert(const Address& address) {
  const PeerIndex index = table_.intern(address);
  if (const Peer known = number_of(index); known != kUnlistedPeer) return known;
  note_listed(index);
  if (index == PeerIndex{in_order_} && numbers_given_ == in_order_) {
    numbers_given_ = ++in_order_;
    return static_cast<Peer>(index);
  }
  Peer& number = numbers_[index].value;
  const Peer lowest = free_numbers_.empty() ? Peer{numbers_given_} : free_numbers_.top();
  indexes_[lowest].value = index;
  if (free_numbers_.empty()) {
    ++numbers_given_;
  } else {
    free_numbers_.pop();
  }
  return number = lowest;
}

Peer AddressVectorState::insert(const Address& address, std::uint64_t incarnation) {
  const PeerIndex index = table_.intern(address);
  const std::uint64_t named = incarnation != Identity::kFirst ? incarnation : 0;
  const bool is_news = incarnation_of(index) != named;
  if (is_news) end_meaning(index);
  if (const std::uint64_t met = first_met_at(index); is_news && met != 0 && met != named)
    seen_restarts_.try_emplace(index);
  incarnations_[index] = incarnation;
  if (named != 0) {
    named_by_ = now();
    identify(named);
  }
  const Peer peer = insert(address);
  for (Stack* stack : domain().inspector.stacks()) {
    if (is_news && named != 0 && &stack->peers() == this) stack->renamed(index);
  }
  return peer;
}

Status AddressVectorState::replace(Peer peer, const Address& address) try {
  const std::optional<PeerIndex> was_at = index_of(peer);
  if (!was_at) return Errc::unknown_peer;
  Origin origin{*was_at, incarnations_at(*was_at, {}).certain};
  std::erase(origin.incarnations, 0);
  const Status moved = renumber(peer, address);
  const PeerIndex now_at = *index_of(peer);
  if (now_at == *was_at) return moved;
  admission_.reassigned.insert(peer);
  note_lost_number(*was_at);
  if (!origin.incarnations.empty()) origins_.insert_or_assign(peer, std::move(origin));
  if (auto announced = unconfirmed_.extract(*was_at)) {
    unconfirmed_[now_at] = {.certain = std::move(announced.mapped().certain)};
    if (const std::uint64_t present = present_at(now_at)) confirm_restart(now_at, present);
    progress().posted();
  }
  return moved;
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

Status AddressVectorState::renumber(Peer peer, const Address& address) try {
  const std::optional<PeerIndex> old_index = index_of(peer);
  if (!old_index) return Errc::unknown_peer;
  const PeerIndex index = table_.intern(address);
  if (index == *old_index) return {};
  write_out_entries();
  Peer& number = numbers_[index].value;
  if (number != kUnlistedPeer) return Errc::invalid_argument;
  release_number(peer, *old_index);
  numbers_[*old_index] = {};
  number = peer;
  indexes_[peer].value = index;
  note_listed(index);
  return {};
} catch (const std::exception&) {
  return Errc::out_of_resources;
}

void AddressVectorState::end_meaning(PeerIndex index) {
  for (Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() == this) stack->pin_accesses(index);
  }
  if (has_seen_restart(index)) seen_restarts_[index].accepted.reset();
}

Status AddressVectorState::forget_keys(Peer peer) try {
  const std::optional<PeerIndex> index = index_of(peer);
  if (!index) return Errc::unknown_peer;
  const std::uint64_t meant = keys_meant_at(*index);
  // An idle endpoint may still have a session with one that has gone, so only the latest meeting counts.
  const std::uint64_t latest = has_seen_restart(*index) ? seen_restarts_[*index].latest : 0;
  const std::uint64_t present = find_met(
      *index, [&](const Acquaintance& met) { return met.in_session && (latest == 0 || met.incarnation == latest); });
  const bool was_there = is_outdated(*index) || meant == first_met_at(*index) ||
                         find_met(*index, [&](const Acquaintance& met) { return met.incarnation == meant; }) != 0;
  if (meant == 0 || present == meant || (present == 0 && !was_there)) return {};  // It is not known to have gone.
  end_meaning(*index);
  seen_restarts_[*index].accepted = present;
  return {};
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

std::uint64_t AddressVectorState::keys_meant_at(PeerIndex index) const {
  const auto seen = seen_restarts_.find(index);
  return seen != seen_restarts_.end() && seen->second.accepted ? *seen->second.accepted : meant_at(index);
}

void AddressVectorState::note_lost_number(PeerIndex index) {
  domain().freed_numbers.add(shared_from_this());
  lost_numbers_.insert(index);
}

void AddressVectorState::note_listed(PeerIndex index) {
  table_.note_listed(index);
  left_by_unknown_.erase(index);
  const std::uint64_t first = first_met_at(index);
  if (first == 0) return;
  const std::uint64_t present = present_at(index);
  if (present != first) first_met_[index] = present;
  for (Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() == this) stack->relisted(index);
  }
}

bool AddressVectorState::admits(std::optional<PeerIndex> index, const Credentials& shown) const {
  if (!index) return admission_.admits(kUnlistedPeer, 0, shown.incarnation, shown.seat);
  const auto left = left_by_unknown_.find(*index);
  if (left != left_by_unknown_.end() && shown.age > now() - left->second && !is_named(shown.incarnation)) return false;
  return admission_.admits(number_of(*index), incarnation_of(*index), shown.incarnation, shown.seat);
}

void AddressVectorState::identify(std::uint64_t incarnation) {
  if (unidentified_.erase(incarnation) != 0) admit_identified(incarnation);
}

std::uint64_t AddressVectorState::first_met_at(PeerIndex index) const {
  const auto* kept = first_met_.find(index);
  return kept != nullptr && *kept ? **kept : find_met(index, [](const Acquaintance&) { return true; });
}

void AddressVectorState::note_met(PeerIndex index, std::uint64_t incarnation) {
  if (auto* kept = first_met_.find(index); kept != nullptr && *kept) {
    if (**kept == 0) *kept = incarnation;
  } else {
    keep_first_met(index, find_met(index, [&](const Acquaintance& met) { return met.incarnation != incarnation; }));
  }
  if (const std::uint64_t meant = meant_at(index); meant != incarnation) {
    seen_restarts_[index].outdated = meant;
  } else if (is_outdated(index)) {
    seen_restarts_[index] = {};  // The other came before it.
  }
  if (keys_meant_at(index) == 0) seen_restarts_[index].accepted = incarnation;
  if (has_seen_restart(index)) seen_restarts_[index].latest = incarnation;
  confirm_restart(index, incarnation);
}

bool AddressVectorState::is_outdated(PeerIndex index) const {
  const auto seen = seen_restarts_.find(index);
  return seen != seen_restarts_.end() && seen->second.outdated != 0 && seen->second.outdated == meant_at(index);
}

void AddressVectorState::confirm_restart(PeerIndex index, std::uint64_t present) {
  auto announced = unconfirmed_.extract(index);
  if (!announced) return;
  std::vector<std::uint64_t>& replaced = announced.mapped().certain;
  std::ranges::copy(announced.mapped().unidentified, std::back_inserter(replaced));
  std::erase_if(replaced, [&](std::uint64_t each) { return each == present || each == incarnation_of(index); });
  if (note_replaced_unannounced(replaced)) domain().abort_sessions_with_replaced();
}

void AddressVectorState::keep_first_met(PeerIndex index, std::uint64_t incarnation) {
  if (incarnation != 0 && !first_met_[index]) first_met_[index] = incarnation;
}

bool AddressVectorState::is_named(std::uint64_t incarnation) const {
  bool found = false;
  for (const Stack* stack : domain().inspector.stacks())
    stack->peers().incarnations_.for_each([&](PeerIndex, std::uint64_t named) { found |= named == incarnation; });
  return found;
}

Replacements AddressVectorState::incarnations_at(PeerIndex index, std::vector<Meeting> meetings) const {
  const std::uint64_t meant = meant_at(index);
  Replacements incarnations{.certain = {meant}};
  if (const auto announced = unconfirmed_.find(index); announced != unconfirmed_.end()) {
    incarnations = announced->second;
    incarnations.certain.push_back(meant);
  }
  for (const Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() == this) stack->add_meetings_at(index, meetings);
  }
  for (const Meeting& met : meetings) {
    // Another peer may have moved to the address since this one left it.
    if (met.incarnation == meant || (incarnation_of(index) != 0 && (met.is_named || is_named(met.incarnation))))
      continue;
    incarnations.unidentified.push_back(met.incarnation);
  }
  for (std::vector<std::uint64_t>* list : {&incarnations.certain, &incarnations.unidentified}) {
    std::ranges::sort(*list);
    list->erase(std::ranges::unique(*list).begin(), list->end());
  }
  return incarnations;
}

std::vector<std::uint64_t> AddressVectorState::incarnations_before_move(Peer peer) const {
  const auto origin = origins_.find(peer);
  if (origin == origins_.end() || meant_at(*index_of(peer)) != 0) return {};
  auto [was_at, incarnations] = origin->second;
  const bool is_anothers = number_of(was_at) != kUnlistedPeer && number_of(was_at) != peer;
  std::erase_if(incarnations, [&](std::uint64_t each) {
    return is_named(each) || (is_anothers && (meant_at(was_at) == 0 || meant_at(was_at) == each));
  });
  return incarnations;
}

void AddressVectorState::await_fences() {
  progress().posted();
  progress().poll();
  progress().wait([&] { return std::ranges::none_of(domain().inspector.stacks(), &Stack::fencing); }, kForever);
}

std::uint64_t AddressVectorState::take_answer(const Restart& restart) {
  std::uint64_t answered = 0;
  for (Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() != this) continue;
    stack->relisted(restart.now_at);
    if (stack->messenger().closing()) continue;  // It could not ask, and its session may be with a dead incarnation.
    for (const Acquaintance& met : stack->acquaintances_at(restart.now_at)) {
      if (met.in_session) note_met(restart.now_at, answered = met.incarnation);
    }
  }
  return answered;
}

Status AddressVectorState::restarted(Peer peer, const Address& address, std::uint64_t successor, bool is_only_suspected,
                                     std::vector<Meeting> meetings, Replacements& replaced) try {
  BegunRestart begun;
  const Status status = begin_restart(peer, address, successor, is_only_suspected, std::move(meetings), begun);
  if (!status.ok()) return status;
  await_fences();
  return finish_restart(begun, replaced);
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

Status AddressVectorState::ranks_restarted(const std::map<Peer, Identity>& successors) try {
  Replacements known;  // The caller has refused them already.
  // A failure names whoever has its address when it is reported. So what is pending fails before any number moves.
  for (const auto& [rank, successor] : successors) {
    const std::optional<PeerIndex> was_at = index_of(rank);
    if (!was_at || table_.address_of(*was_at) == successor.address) continue;
    for (Stack* stack : domain().inspector.stacks()) {
      if (&stack->peers() == this) stack->give_up(*was_at, Errc::peer_restarted);
    }
  }
  progress().posted();
  // Ranks may have taken each other's addresses, even in a cycle. So a holder first steps aside, to where nobody is.
  for (const auto& [rank, successor] : successors) {
    const auto holder = successors.find(number_of(table_.intern(successor.address)));
    if (holder == successors.end() || holder->second.address == successor.address) continue;
    const Address aside = Address::ipv4(static_cast<std::uint32_t>(holder->first) + 1, 0);
    BegunRestart step;
    if (const Status status = begin_restart(holder->first, aside, 0, false, {}, step); !status.ok()) return status;
    step.earlier = {};
    std::ignore = finish_restart(step, known);
  }
  Status verdict;
  std::vector<BegunRestart> all;
  all.reserve(successors.size());
  for (const auto& [rank, successor] : successors) {
    BegunRestart begun;
    verdict = begin_restart(rank, successor.address, successor.incarnation, false, {}, begun);
    if (!verdict.ok()) break;
    begun.earlier.unidentified.clear();  // Any that is not known to be replaced may be a later life of some rank.
    all.push_back(std::move(begun));
  }
  await_fences();
  for (BegunRestart& begun : all) {
    std::ignore = finish_restart(begun, known);  // Only an unnamed successor can be in doubt.
    // Another thread may have removed or moved the peer meanwhile.
    if (index_of(begun.peer) == begun.restart.now_at)
      insert(successors.at(begun.peer).address, begun.restart.successor);
  }
  return verdict;
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

Status AddressVectorState::begin_restart(Peer peer, const Address& address, std::uint64_t successor,
                                         bool is_only_suspected, std::vector<Meeting> meetings, BegunRestart& begun) {
  const std::optional<PeerIndex> was_at = index_of(peer);
  if (!was_at) return Errc::unknown_peer;
  if (replaced_.contains(successor)) return Errc::peer_restarted;
  const Restart restart{*was_at, table_.intern(address), incarnation_of(*was_at), successor, is_only_suspected};
  Replacements earlier = incarnations_at(*was_at, std::move(meetings));
  std::ranges::copy(incarnations_before_move(peer), std::back_inserter(earlier.certain));
  earlier.spare(0);
  const bool is_unknown = earlier.certain.empty();
  earlier.spare(successor);
  if (const Status moved = renumber(peer, address); !moved.ok()) return moved;
  identify(successor);
  end_meaning(restart.now_at);
  SeenRestart& seen = seen_restarts_[restart.now_at];
  if (successor != 0) seen.accepted = successor;  // It is named only once the address has answered.
  if (!is_only_suspected) incarnations_[restart.now_at] = Identity::kFirst;
  first_met_[restart.now_at] = 0;
  restarts_.insert({*was_at, restart.now_at});
  if (restart.moves() && is_unknown) left_by_unknown_[*was_at] = now();
  for (Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() == this) stack->fence_old_incarnation(restart);
  }
  begun = {peer, restart, std::move(earlier)};
  return {};
}

Status AddressVectorState::finish_restart(BegunRestart& begun, Replacements& replaced) {
  const Restart& restart = begun.restart;
  const std::uint64_t successor = restart.successor, answered = take_answer(restart);
  Replacements& earlier = begun.earlier;
  // One that answers in place of the named successor is a later life still, unless it is the named predecessor.
  if (successor == 0 || answered != restart.predecessor) earlier.spare(answered);
  const auto is_in_doubt = [&](const Stack* stack) {
    return &stack->peers() == this && stack->last_met_at(restart.now_at) != answered &&
           stack->keeps_ambiguous_messages(restart);
  };
  const Status verdict =
      std::ranges::any_of(domain().inspector.stacks(), is_in_doubt) ? Errc::ambiguous_restart : Errc::ok;
  if (successor == 0 && answered == 0 && !restart.moves()) {  // It may not have restarted after all.
    if (!restart.is_only_suspected) unconfirmed_[restart.was_at] = std::move(earlier);
    return verdict;
  }
  unconfirmed_.erase(restart.was_at);
  origins_.erase(begun.peer);
  if (answered != 0 && !restart.moves())  // Whoever they were, they have left the address.
    std::ranges::copy(std::exchange(earlier.unidentified, {}), std::back_inserter(earlier.certain));
  // Another thread may have named one meanwhile.
  if (restart.moves()) std::erase(earlier.unidentified, incarnation_of(restart.was_at));
  replaced = std::move(earlier);
  replaced_.insert(replaced.certain.begin(), replaced.certain.end());
  unidentified_.insert(replaced.unidentified.begin(), replaced.unidentified.end());
  std::ranges::for_each(replaced.unidentified, refuse_unidentified);
  return verdict;
}

Status AddressVectorState::remove(Peer peer) try {
  const std::optional<PeerIndex> index = index_of(peer);
  if (!index) return Errc::unknown_peer;
  write_out_entries();
  note_lost_number(*index);
  release_number(peer, *index);
  admission_.reassigned.insert(peer);
  free_numbers_.push(peer);
  origins_.erase(peer);
  numbers_[*index] = {};
  indexes_[peer] = {};
  return {};
} catch (const std::bad_alloc&) {
  return Errc::out_of_resources;
}

void AddressVectorState::write_out_entries() {
  for (std::uint32_t same = 0; same < in_order_; ++same) {
    indexes_[Peer{same}].value = PeerIndex{same};
    numbers_[PeerIndex{same}].value = Peer{same};
  }
  in_order_ = 0;
}

void AddressVectorState::release_number(Peer peer, PeerIndex index) {
  end_meaning(index);
  for (Stack* stack : domain().inspector.stacks()) {
    if (&stack->peers() == this) stack->renumbered(peer);
  }
  if (std::uint64_t* named = incarnations_.find(index)) *named = 0;
}

void AddressVectorState::set_relays(std::vector<Address> addresses) {
  relays_ = std::move(addresses);
  relays_sorted_ = false;
}

void AddressVectorState::set_guests(std::uint32_t epoch, std::vector<Address> addresses) {
  std::ranges::sort(addresses);
  guests_ = std::make_unique<const paths::Guests>(
      paths::Guests{wire::EnvelopeKey(key_of(*domain().fabric, epoch)), std::move(addresses)});
}

const std::vector<Address>& AddressVectorState::sorted_relays() const {
  if (!std::exchange(relays_sorted_, true)) std::ranges::sort(relays_);
  return relays_;
}

bool AddressVectorState::contains(const Address& address) const {
  const std::optional<PeerIndex> index = table_.find(address);
  return (index && number_of(*index) != kUnlistedPeer) || std::ranges::binary_search(sorted_relays(), address);
}

// The relays come first, so that all members of a job walk them in one order, whichever of them they have inserted.
void AddressVectorState::for_each(const std::function<void(const Address&)>& visit) const {
  std::ranges::for_each(sorted_relays(), visit);
  for (std::uint32_t number = 0; number < numbers_given_; ++number) {
    const auto index = index_of(Peer{number});
    if (index && !std::ranges::binary_search(relays_, table_.address_of(*index))) visit(table_.address_of(*index));
  }
}

std::optional<Address> AddressVectorState::at(std::size_t index) const {
  if (index < relays_.size()) return sorted_relays()[index];
  if (!relays_.empty() || !free_numbers_.empty() || index >= numbers_given_) return Directory::at(index);
  const auto peer = index_of(static_cast<Peer>(index));
  return peer ? std::optional(table_.address_of(*peer)) : std::nullopt;
}

void set_admission(AddressVector& peers, const Admission& admission) {
  AddressVectorState& state = *Access::state(peers);
  const auto locked = state.lock();
  state.set_admission(admission);
}

}  // namespace sennit::fabric

namespace sennit {

AddressVector::AddressVector(Domain& domain)
    : state_(fabric::make_state<fabric::AddressVectorState>(fabric::Access::state(domain))) {}
AddressVector::AddressVector(AddressVector&&) noexcept = default;
AddressVector& AddressVector::operator=(AddressVector&&) noexcept = default;
AddressVector::~AddressVector() = default;

Peer AddressVector::insert(const Address& address) {
  const auto locked = state_->lock();
  return fabric::setting_up([&] { return state_->insert(address); });
}

Peer AddressVector::insert(const Address& address, std::uint64_t incarnation) {
  const auto locked = state_->lock();
  return fabric::setting_up([&] { return state_->insert(address, incarnation); });
}

Status AddressVector::replace(Peer peer, const Address& address) {
  if (state_->inherited()) return Errc::closed;
  const auto locked = state_->lock();
  return state_->replace(peer, address);
}

static Status tell_of_restart(fabric::AddressVectorState& state, Peer peer, const Address& address,
                              std::uint64_t successor, bool is_only_suspected) {
  if (state.inherited()) return Errc::closed;
  fabric::Replacements replaced;
  std::vector<Meeting> meetings;
  std::unique_lock locked(state.progress());
  if (const std::optional<PeerIndex> index = state.index_of(peer)) {
    const Address was_at = state.table().address_of(*index);
    locked.unlock();
    if (!try_allocating([&] { meetings = meetings_at(was_at); })) return Errc::out_of_resources;
    locked.lock();
  }
  Status status = state.restarted(peer, address, successor, is_only_suspected, std::move(meetings), replaced);
  // Another thread may have removed or moved the peer meanwhile.
  const bool names = status.ok() && successor != 0 && state.index_of(peer) == state.table().find(address);
  if (names && !try_allocating([&] { state.insert(address, successor); })) status = Errc::out_of_resources;
  locked.unlock();
  const auto enforce = [&] {
    note_replaced(replaced.certain);
    if (!replaced.unidentified.empty()) end_sessions_with_replaced();
  };
  return try_allocating(enforce) ? status : Errc::out_of_resources;
}

Status AddressVector::restarted(Peer peer, const Address& address) { return restarted(peer, address, 0); }

Status AddressVector::restarted(Peer peer, const Address& address, std::uint64_t incarnation) {
  return tell_of_restart(*state_, peer, address, incarnation != Identity::kFirst ? incarnation : 0, false);
}

Status AddressVector::may_have_restarted(Peer peer) {
  if (state_->inherited()) return Errc::closed;
  const std::optional<Address> address = address_of(peer);
  return address ? tell_of_restart(*state_, peer, *address, 0, true) : Errc::unknown_peer;
}

Status AddressVector::forget_keys(Peer peer) {
  if (state_->inherited()) return Errc::closed;
  const auto locked = state_->lock();
  return state_->forget_keys(peer);
}

Status AddressVector::remove(Peer peer) {
  if (state_->inherited()) return Errc::closed;
  const auto locked = state_->lock();
  return state_->remove(peer);
}

void AddressVector::set_relays(std::vector<Address> addresses) {
  const auto locked = state_->lock();
  state_->set_relays(std::move(addresses));
}

std::optional<Address> AddressVector::address_of(Peer peer) const {
  const auto locked = state_->lock();
  const std::optional<PeerIndex> index = state_->index_of(peer);
  return index ? std::optional(state_->table().address_of(*index)) : std::nullopt;
}

std::uint64_t AddressVector::incarnation_of(Peer peer) const {
  const auto locked = state_->lock();
  const std::optional<PeerIndex> index = state_->index_of(peer);
  return index ? state_->incarnation_of(*index) : 0;
}

std::optional<Identity> AddressVector::identity_of(Peer peer) const {
  const auto locked = state_->lock();
  const std::optional<PeerIndex> index = state_->index_of(peer);
  if (!index) return std::nullopt;
  return Identity(state_->table().address_of(*index), state_->incarnation_of(*index));
}

std::optional<Peer> AddressVector::find(const Address& address) const {
  const auto locked = state_->lock();
  const std::optional<PeerIndex> index = state_->table().find(address);
  const Peer peer = index ? state_->number_of(*index) : kUnlistedPeer;
  return peer == kUnlistedPeer ? std::nullopt : std::optional(peer);
}

std::size_t AddressVector::size() const {
  const auto locked = state_->lock();
  return state_->size();
}

}  // namespace sennit
