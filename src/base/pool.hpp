#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <vector>

namespace sennit {

/// Lends objects that never move. It grows to the most that were ever out at once; the borrower enforces its cap.
/// An object comes back as it was returned, so that what it has allocated is used again.
template <class T>
class Pool {
 public:
  T& take() {
    if (free_.empty()) free_.push_back(all_.emplace_back(std::make_unique<T>()).get());
    T& object = *free_.back();
    free_.pop_back();
    ++lent_;
    return object;
  }
  /// The object may be another pool's, where pools pass objects round and `lent` is not used.
  void give_back(T& object) {
    free_.push_back(&object);
    --lent_;
  }
  /// Frees the memory of all objects, if none is lent.
  void trim() {
    if (lent() == 0) *this = {};
  }
  /// Frees the objects that are not lent, if they outnumber the others by more than `slack`.
  void shrink(std::size_t slack) {
    if (free_.size() <= lent_ + slack) return;
    std::ranges::sort(free_);
    std::erase_if(all_, [this](const auto& object) { return std::ranges::binary_search(free_, object.get()); });
    free_.clear();
  }
  std::size_t lent() const { return lent_; }

  /// Calls `visit(object)` for every object, lent or not.
  template <class Visit>
  void for_each(Visit visit) {
    for (std::size_t index = 0; index < all_.size(); ++index) visit(*all_[index]);
  }

 private:
  std::vector<std::unique_ptr<T>> all_;
  std::vector<T*> free_;
  std::size_t lent_ = 0;
};

}  // namespace sennit
