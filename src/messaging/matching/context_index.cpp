#include "messaging/matching/context_index.hpp"

#include "base/try_allocating.hpp"

namespace sennit::messaging {
namespace {

// A walk over fewer slots than this takes a microsecond or two.
constexpr std::uint32_t kLongWalk = 1024;
// Making the table costs about as much as this many walks, so even one that is never used only doubles the time.
constexpr int kWalksForTable = 32;

std::uintptr_t number_of(const void* context) { return reinterpret_cast<std::uintptr_t>(context); }

}  // namespace

Receive* ContextIndex::earliest(const void* context, std::uint64_t next_order) {
  if (long_walks_ == kWalksForTable) list_all(next_order);
  if (Receive* listed = look_up(context)) return listed;
  if (next_order == listed_before_) return nullptr;
  if (receives_.slots_in_use() >= kLongWalk) ++long_walks_;
  return walk(context);
}

Receive* ContextIndex::look_up(const void* context) {
  auto entry = table_.lower_bound({number_of(context), 0});
  for (; entry != table_.end() && entry->first.first == number_of(context); entry = table_.erase(entry)) {
    Receive* receive = receives_.find_in_slot(entry->second);
    if (receive && receive->accepting && receive->order == entry->first.second) return receive;
  }
  return nullptr;
}

Receive* ContextIndex::walk(const void* context) const {
  Receive* earliest = nullptr;
  receives_.for_each([&](Receive& receive) {
    if (receive.context == context && receive.accepting && (!earliest || receive.order < earliest->order)) {
      earliest = &receive;
    }
  });
  return earliest;
}

void ContextIndex::list(const Receive& receive) {
  if (receive.order != listed_before_) return;
  if (try_allocating([&] { table_.emplace(Key(number_of(receive.context), receive.order), slot_of(receive.id)); }))
    ++listed_before_;
}

// Without memory for a new table, the old one stays and the walks go on.
void ContextIndex::list_all(std::uint64_t next_order) {
  long_walks_ = 0;
  try_allocating([&] {
    decltype(table_) table;
    receives_.for_each([&](const Receive& receive) {
      if (receive.accepting) table.emplace(Key(number_of(receive.context), receive.order), slot_of(receive.id));
    });
    table_ = std::move(table);
    listed_before_ = next_order;
    follows_until_ = next_order + receives_.slots_in_use();
  });
}

}  // namespace sennit::messaging
