#include "night/traffic/all_reduce.hpp"

#include <cstring>
#include <utility>

#include "night/contents.hpp"

namespace sennit::night {

AllReduce::AllReduce(RankContext& context)
    : context_(context),
      tree_(context.place),
      buffers_(context.reserve_buffers(kFirstChild + tree_.children.size(), sizeof(Words))) {}

void AllReduce::prepare() {
  contributed_ = finished_ = false;
  missing_children_ = tree_.children.size();
  for (std::size_t slot = kFirstChild; int child : tree_.children) {
    post(Request::Kind::receive, child, context_.buffer(buffers_, slot), slot);
    ++slot;
  }
  awaiting_parent_ = tree_.parent.has_value();
  if (tree_.parent) post(Request::Kind::receive, *tree_.parent, result(), kResult);
}

void AllReduce::contribute() {
  contributed_ = true;
  if (missing_children_ == 0) climb();
}

void AllReduce::complete(std::size_t index, std::size_t size_bytes) {
  const bool from_child = index >= kFirstChild && index < kFirstChild + tree_.children.size();
  if (from_child || index == kResult) context_.expect(size_bytes == sizeof(Words));
  if (from_child && --missing_children_ == 0 && contributed_) climb();
  if (index == kResult) descend();
}

void AllReduce::climb() {
  Words sum = terms(context_.place.rank, context_.place.rank + 1);
  sum[0] = std::exchange(context_.ticket_balance, 0) + (context_.take_bad_news() ? 1 : 0);
  for (std::size_t child = 0; child < tree_.children.size(); ++child) {
    const Bytes words = context_.buffer(buffers_, kFirstChild + child);
    for (std::size_t word = 0; word < sum.size(); ++word) sum[word] += first_word(words.subspan(word * sizeof sum[0]));
  }
  const Bytes outgoing = tree_.parent ? context_.buffer(buffers_, kPartial) : result();
  std::memcpy(outgoing.data(), sum.data(), sizeof sum);
  if (!tree_.parent) return descend();
  post(Request::Kind::send, *tree_.parent, outgoing, kPartial);
}

void AllReduce::descend() {
  for (std::size_t index = kFirstChild + tree_.children.size(); int child : tree_.children) {
    post(Request::Kind::send, child, result(), index++);
  }
  context_.expect(std::memcmp(result().data(), terms(0, context_.place.ranks).data(), sizeof(Words)) == 0);
  awaiting_parent_ = false;
  finished_ = true;
}

AllReduce::Words AllReduce::terms(int first_rank, int end_rank) const {
  Words words{};
  for (std::size_t word = 1; word < words.size(); ++word) {
    words[word] = context_.prng(Draw::sum, context_.step(), word, end_rank) -
                  context_.prng(Draw::sum, context_.step(), word, first_rank);
  }
  return words;
}

void AllReduce::post(Request::Kind kind, int peer, Bytes buffer, std::size_t index) {
  context_.post({kind, peer, context_.tag(Channel::sum), 0, buffer, RankContext::token(Channel::sum, index)});
}

}  // namespace sennit::night
