#include "job/recovery/disk_loans.hpp"

#include "base/byte_order.hpp"
#include "job/checkpoint/disk/bequest.hpp"
#include "job/checkpoint/disk/borrowed_disk.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {
namespace {

using bootstrap::Message;
using bootstrap::TransferResult;
using membership::Member;

// These follow the tags of `HandOver`.
constexpr Tag kQuestionTag = bootstrap::kWatchTag + 3;
constexpr Tag answer_tag(std::uint32_t serial) { return Tag{serial} << 32 | (kQuestionTag + 1); }

// Once it has notice, it may have listed what it must pass on itself. So it looks again when the file is in its place.
Message answer_as_heir(DiskLoans::Topic topic, ConstBytes question) {
  Message answer;
  if (notice() == Notice::none) {
    answer = topic == DiskLoans::Topic::bequest
                 ? checkpoint::answer_with([&] { return checkpoint::take_bequest(question); })
                 : checkpoint::answer_from_disk(question);
  }
  if (notice() == Notice::none) return answer;
  return checkpoint::answer_with(
      []() -> Message { throw std::system_error(DiskLoans::kGoing, std::generic_category()); });
}

}  // namespace

bool may_have_spares(const membership::View& view, std::uint32_t slots) {
  return view.is_elastic() && !view.members.empty() && view.members.size() != slots;
}

std::vector<Member> members_and_spares(const membership::View& view, ConstBytes enlisted) {
  std::vector<Member> all(view.members.begin(), view.members.end());
  const std::set<Member> lost(view.former.begin(), view.former.end());
  for (; enlisted.size() >= sizeof(Member); enlisted = enlisted.subspan(sizeof(Member))) {
    const auto spare = load<Member>(enlisted.data());
    if (view.find(spare.slot) == nullptr && !lost.contains(spare)) all.push_back(spare);
  }
  return all;
}

DiskLoans::DiskLoans(bootstrap::Mailbox& mailbox, const membership::Membership& membership, std::uint32_t slots,
                     const checkpoint::Ledger& ledger, std::function<void()> wake)
    : mailbox_(mailbox),
      membership_(membership),
      slots_(slots),
      folders_(ledger),
      errands_("sennit-lender", std::move(wake)) {
  listen();
}

void DiskLoans::listen() {
  mailbox_.expect(std::nullopt, kQuestionTag, sizeof(Header) + checkpoint::kMostQuestionBytes);
}

std::future<TransferResult> DiskLoans::ask(const Address& monitor, Topic topic, ConstBytes question,
                                           std::size_t most_bytes) {
  const Header header{topic, ++serial_};
  Message message(sizeof header + question.size());
  store(message.data(), header);
  std::copy_n(question.data(), question.size(), message.data() + sizeof header);
  mailbox_.expect(monitor, answer_tag(serial_), most_bytes);
  mailbox_.send(monitor, kQuestionTag, std::move(message));
  return open_[serial_].get_future();
}

std::future<TransferResult> DiskLoans::greet(const Address& monitor, std::size_t most_bytes) {
  auto answer = ask(monitor, Topic::greeting, greeting(checkpoint::kMostQuestionBytes), most_bytes);
  greetings_.insert(serial_);
  return answer;
}

Message DiskLoans::greeting(std::size_t most_bytes) const {
  Message message(sizeof(Greeting));
  const bool are_named = folders_.are_named();  // First, since the program may name one meanwhile.
  const bool has_all = folders_.append_to(message, most_bytes);
  store(message.data(), Greeting{static_cast<std::uint64_t>(notice()), leaving_since_, has_all, are_named});
  return message;
}

void DiskLoans::hear(const Address& sender, ConstBytes greeting) {
  if (greeting.size() < sizeof(Greeting)) return;
  folders_.hear(JobFolders::parse(greeting.subspan(sizeof(Greeting))), sender.ip == membership_.self().monitor.ip);
  if (load<Greeting>(greeting.data()).are_folders_named != 0) folders_.hear_that_they_are_named();
}

void DiskLoans::take(const TransferResult& transfer) {
  const auto close = [&](std::uint32_t serial) {
    if (greetings_.erase(serial) != 0 && transfer.status.ok()) hear(transfer.sender, *transfer.message);
    if (const auto question = open_.extract(serial)) question.mapped().set_value(transfer);
  };
  if (transfer.received(answer_tag(transfer.tag >> 32))) close(transfer.tag >> 32);
  if (transfer.sent(kQuestionTag) && !transfer.status.ok()) close(load<Header>(transfer.message->data()).serial);
  if (!transfer.received(kQuestionTag) || !mailbox_.endpoint().is_open()) return;
  listen();
  if (transfer.message->size() >= sizeof(Header)) answer(transfer.sender, transfer.message);
}

void DiskLoans::answer(const Address& asker, const std::shared_ptr<Message>& message) {
  const auto [topic, serial] = load<Header>(message->data());
  const ConstBytes question = ConstBytes(*message).subspan(sizeof(Header));
  if (topic == Topic::disk || topic == Topic::bequest || topic == Topic::heirs_disk) {
    if (topic == Topic::disk) folders_.hear(std::array{JobFolders::Entry{.path = checkpoint::named_in_loan(question)}});
    const auto look = [message, question, asked = topic] {
      return asked == Topic::disk ? checkpoint::answer_from_disk(question) : answer_as_heir(asked, question);
    };
    return owed_.push_back({asker, answer_tag(serial), errands_.post(look)});
  }
  Message reply;
  if (topic == Topic::greeting) {
    hear(asker, question);
    reply = greeting(SIZE_MAX);
    // The greeter learns whether this process now knows all of its folders.
    if (question.size() >= sizeof(Greeting)) {
      auto own = load<Greeting>(reply.data());
      own.has_all_folders = load<Greeting>(question.data()).has_all_folders;
      store(reply.data(), own);
    }
  } else if (topic == Topic::spares) {
    for (const auto& [slot, spare] : enlisted_) std::ranges::copy(bytes_of(spare), std::back_inserter(reply));
  } else if (question.size() == sizeof(membership::Member)) {
    if (const auto spare = load<membership::Member>(question.data()); spare.slot < slots_)
      enlisted_[spare.slot] = spare;
  }
  mailbox_.send(asker, answer_tag(serial), std::move(reply));
}

Time DiskLoans::run(Time now) {
  for (; !owed_.empty() && is_ready(owed_.front().answer); owed_.pop_front())
    mailbox_.send(owed_.front().asker, owed_.front().tag, owed_.front().answer.get());
  follow_view(now);
  return enlist(now);
}

void DiskLoans::follow_view(Time now) {
  const membership::View* view = membership_.view().get();
  if (view == nullptr || view->members.empty()) return;
  if (first_member_ && first_member_ != view->members.front()) first_member_changed_ = now;
  first_member_ = view->members.front();
  if (membership_.standing() != membership::Membership::Standing::member || std::exchange(was_member_, true)) return;
  const auto is_older = [&](const Member& each) { return std::ranges::count(view->admitted, each.slot) == 0; };
  const auto older = std::ranges::find_if(view->members, is_older);
  if (!is_older(membership_.self()) && older != view->members.end()) greet(older->monitor);
}

Time DiskLoans::enlist(Time now) {
  const membership::View* view = membership_.view().get();
  if (membership_.standing() != membership::Membership::Standing::candidate || view == nullptr || !view->is_elastic() ||
      view->members.empty())
    return kNever;
  if (is_ready(enlisting_) && !enlisting_.get().status.ok()) {
    enlisted_with_.reset();
    next_enlisting_ = now + kOnWaitPeriod;
  }
  const membership::Member& first = view->members.front();
  if (enlisted_with_ == first) return kNever;
  if (now < next_enlisting_) return next_enlisting_;
  enlisting_ = ask(first.monitor, Topic::enlisting, bytes_of(membership_.self()), 0);
  greet(first.monitor);
  enlisted_with_ = first;
  return kNever;
}

}  // namespace sennit::recovery
