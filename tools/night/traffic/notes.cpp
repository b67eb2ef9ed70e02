#include "night/traffic/notes.hpp"

#include <algorithm>

#include "night/contents.hpp"

namespace sennit::night {

Notes::Notes(RankContext& context)
    : Activity(context, Channel::notes),
      plan_(context.options, ranks()),
      first_send_(plan_.most_received()),
      buffers_(context.reserve_buffers(first_send_ + plan_.most_sent(), NotePlan::kLargestBytes)) {}

void Notes::exchange() {
  std::size_t slot = first_send_;
  for (const Note& note : plan_.sent_by(rank(), context_.step())) {
    const Bytes data = context_.buffer(buffers_, slot).first(note.size_bytes);
    fill(data, note.key);
    send(note.to, data, slot++);
  }
}

void Notes::post_receives() {
  awaited_ = plan_.sent_to(rank(), context_.step());
  for (std::size_t slot = 0; slot < awaited_.size(); ++slot) receive(kAnyRank, context_.buffer(buffers_, slot), slot);
}

void Notes::complete(std::size_t index, std::size_t size_bytes) {
  if (index >= first_send_) return;
  const Bytes data = context_.buffer(buffers_, index);
  const auto note = std::ranges::find(awaited_, first_word(data), &Note::key);
  if (note == awaited_.end()) return context_.expect(false);  // Damaged, or delivered twice.
  context_.check(data.first(size_bytes), note->size_bytes, note->key);
  awaited_.erase(note);
}

void Notes::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (const Note& note : plan_.sent_to(rank, step)) visit(note.from, note.size_bytes);
}

}  // namespace sennit::night
