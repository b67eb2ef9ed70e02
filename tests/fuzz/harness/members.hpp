// A few members of a job and their replacements, whose reports arrive in any order and whose suspicions are arbitrary.
// They must never disagree about a view. Once a report has been garbled, they must only not crash.
#pragma once

#include <deque>

#include "harness/target.hpp"
#include "job/membership/membership.hpp"

namespace sennit::fuzz {

using namespace membership;
using namespace std::chrono_literals;

class Members {
 public:
  static constexpr Slot kSlots = 5;

  explicit Members(Shape shape = {}) : is_elastic_(shape.first_size != 0) {
    std::vector<Member> founders;
    while (founders.size() < (is_elastic_ ? shape.first_size : kSlots)) founders.push_back(member_for(founders.size()));
    for (unsigned process = 0; process < kProcesses; ++process) {
      Membership& membership = processes_.emplace_back(member_for(process), 8s, 2);
      process < founders.size() ? membership.found(View::found(founders, shape)) : membership.introduce_to(founders);
      run(membership);
    }
  }

  void act(Input& input) {
    const unsigned choice = input.get(), deed = choice / kProcesses % 8;
    Membership& process = processes_[choice % kProcesses];
    if (deed == 0 && is_elastic_ && input.flag()) {
      process.dismiss(SlotSet::of(input.below(kSlots)), process.epoch());
    } else if (deed == 0) {
      const auto wish = Wish(input.below(5));
      process.set_wish(wish, process.epoch(), {}, is_elastic_ ? input.below(kSlots + 1) : 0);
    } else if (deed == 1) {
      constexpr Errc kReasons[] = {Errc::peer_unreachable, Errc::peer_exited, Errc::session_reset};
      const Member other = member_for(input.below(kProcesses));
      if (other != process.self()) process.contact_failed(other, kReasons[input.below(3)]);
    } else if (deed == 2) {
      // A member's count of silence advances only while it runs.
      for (const Time end = now_ + input.get() * 50ms; now_ < end; now_ += 500ms) run(process);
    } else if (deed == 3) {
      for (Membership& sender : processes_) tell_contacts(sender);
    } else if (deed == 4) {
      tell_contacts(process);
    } else if (deed == 5 || wire_.empty()) {
      wire_.push_back(encode(process.report_for(member_for(input.below(kProcesses)), process.view() && input.flag())));
    } else if (Data& report = wire_[input.get() % wire_.size()]; deed == 6) {
      deliver(report);
    } else {
      garbled_ = true;
      report[input.get<std::uint16_t>() % report.size()] ^= input.get<std::byte>();
    }
    run(process);
  }

 private:
  static constexpr unsigned kProcesses = kSlots + 2;  // The last two are replacements.

  static Member member_for(unsigned process) {
    const Slot slot = process % kSlots;
    return {.slot = slot, .monitor = Address::ipv4(slot / 2, static_cast<std::uint16_t>(process)), .incarnation = 1};
  }

  void tell_contacts(Membership& sender) {
    std::map<Member, bool> contacts = sender.take_replies();
    for (const auto& [member, link] : sender.links()) contacts.try_emplace(member, false);
    for (const auto& [member, with_view] : contacts) deliver(encode(sender.report_for(member, with_view)));
  }

  void deliver(const Data& bytes) {
    const std::optional<Report> report = decode_report(bytes, kSlots);
    require(garbled_ || (report && bytes.size() <= max_report_bytes(kSlots)), "a true report can be received");
    if (!report) return;
    Membership& receiver = processes_[report->receiver.monitor.port % kProcesses];
    if (!garbled_ && report->view && report->view->contains(receiver.self()) && receiver.view())
      require(report->view->number <= receiver.view()->number + 1, "no member is two views behind");
    receiver.take(*report);
    run(receiver);
  }

  void run(Membership& process) {
    process.run(now_);
    const View* view = process.view().get();
    if (view != nullptr) require(view->roster.is_valid(view->slots()), "every member has one seat");
    if (view != nullptr && !garbled_)
      require(views_.try_emplace(view->number, *view).first->second == *view, "all agree on each view");
  }

  const bool is_elastic_;
  std::deque<Membership> processes_;
  std::vector<Data> wire_;  ///< Reports that may arrive at any time, and any number of times.
  std::map<std::uint32_t, View> views_;
  Time now_{1h};
  bool garbled_ = false;
};

}  // namespace sennit::fuzz
