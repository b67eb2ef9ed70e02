#include "job/bootstrap/root_proxy.hpp"

#include <utility>

namespace sennit::bootstrap {

RootProxy::Replies RootProxy::take_inquiry(const Request& inquiry, Time now) {
  const bool is_joining_founder = inquiry.epoch != 0 && inquiry.job == 0 && inquiry.name == options_.name;
  if (is_joining_founder) founders_join_until_ = now + kInquiryLifetime;
  if (inquiry.root == Address{}) return {};
  if (!serves(inquiry)) return {{inquiry.reply_to, Notice{Notice::Reason::other_job, {}}}};
  if (referral_ && now - referred_at_ < kRepeatPeriod && !expects_announcement(now))
    return {{inquiry.reply_to, *referral_}};
  askers_.insert_or_assign(inquiry.members[0].rank, Asker{inquiry.reply_to, now});
  return {{inquiry.reply_to, state_of_root()}};
}

bool RootProxy::serves(const Request& inquiry) const {
  return inquiry.root == options_.root && inquiry.name == options_.name && inquiry.shape == options_.shape &&
         inquiry.job == 0 && inquiry.members.size() == 1 && inquiry.members[0].fits(options_.job_size);
}

// A referral by the root leads to other machines, whose members may not even have the table yet. One that this
// machine's own members announce leads to them, and the view then need not cross the network.
RootProxy::Replies RootProxy::take_answer(const Answer& answer, Time now) {
  if (std::holds_alternative<AddressTable>(answer)) return {};
  const auto* notice = std::get_if<Notice>(&answer);
  const bool is_abandoned = notice != nullptr && notice->reason == Notice::Reason::abandoned;
  const bool is_news = std::exchange(is_abandoned_, is_abandoned) != is_abandoned || !has_met_root_ || !root_answers_;
  has_met_root_ = root_answers_ = true;
  referral_.reset();
  if (const auto* referral = std::get_if<Rejoined>(&answer)) {
    referral_ = *referral;
    referred_at_ = now;
  }
  if (notice != nullptr || (referral_ && expects_announcement(now)))
    return is_news ? tell_all(state_of_root(), now) : Replies{};
  Replies replies = tell_all(answer, now);
  askers_.clear();
  gap_ = kShortestInquiryGap;
  return replies;
}

RootProxy::Replies RootProxy::request_ended(bool was_delivered, Time now) {
  is_sending_ = false;
  if (!was_delivered) gap_ = kShortestInquiryGap;
  const bool is_news = std::exchange(root_answers_, was_delivered) != was_delivered && has_met_root_;
  return is_news ? tell_all(state_of_root(), now) : Replies{};
}

// It asks as the lowest rank, which is the likeliest to take itself for a spare by mistake.
std::optional<Request> RootProxy::next_request(Time now) {
  if (now < due()) return std::nullopt;
  forget_silent_askers(now);
  if (askers_.empty()) return std::nullopt;
  Request request{.kind = Request::Kind::inquire,
                  .members = {{askers_.begin()->first, options_.job_size, {}}},
                  .name = options_.name,
                  .reply_to = own_,
                  .shape = options_.shape};
  is_sending_ = true;
  asked_at_ = now;
  gap_ = next_inquiry_gap(gap_);
  return request;
}

Notice RootProxy::state_of_root() const {
  if (is_abandoned_) return {Notice::Reason::abandoned, {}};
  return {has_met_root_ && root_answers_ ? Notice::Reason::admitted : Notice::Reason::no_root, {}};
}

void RootProxy::forget_silent_askers(Time now) {
  std::erase_if(askers_, [now](const auto& entry) { return now - entry.second.asked_at > kInquiryLifetime; });
}

RootProxy::Replies RootProxy::tell_all(const Answer& answer, Time now) {
  forget_silent_askers(now);
  Replies replies;
  for (const auto& [rank, asker] : askers_) replies.push_back({asker.address, answer});
  return replies;
}

}  // namespace sennit::bootstrap
