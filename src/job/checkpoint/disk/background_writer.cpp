#include "job/checkpoint/disk/background_writer.hpp"

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "base/on_wait.hpp"
#include "job/checkpoint/disk/write.hpp"

namespace sennit::checkpoint {

template <class Change>
void BackgroundWriter::change(Change change) {
  const std::scoped_lock lock(mutex_);
  change();
  changed_.notify_all();
}

BackgroundWriter::BackgroundWriter(Path named, Folder folder, Seat seat, Group group, Report report, Tell tell_lenders)
    : named_(std::move(named)),
      folder_(std::move(folder)),
      seat_(std::move(seat)),
      group_(std::move(group)),
      report_(std::move(report)),
      tell_lenders_(std::move(tell_lenders)) {
  try {
    thread_ = start_library_thread("sennit-disk", [this] {
      run();
      has_ended_ = true;
    });
  } catch (...) {
    group_.abort();
    throw;
  }
}

BackgroundWriter::~BackgroundWriter() {
  change([this] { is_closing_ = true; });
}

void BackgroundWriter::offer(const Version& version) {
  Version shared{version.number, version.parts, {}, version.own_part, version.holes, version.filled};
  for (const auto& [part, copy] : version.copies) shared.copies[part] = copy.share();
  change([&] {
    if (!is_choosing_) offers_.erase(offers_.upper_bound(taken_), offers_.end());
    offers_[offered_ + 1] = std::move(shared);
    ++offered_;
  });
}

void BackgroundWriter::release_written() {
  const std::scoped_lock lock(mutex_);
  offers_.erase(offers_.begin(), decided_ == taken_ ? offers_.upper_bound(taken_) : offers_.lower_bound(taken_));
}

void BackgroundWriter::await(const std::uint64_t& reached, const OnWait& on_wait) {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, kOnWaitPeriod, [&] { return reached == offered_ || breakdown_; })) {
    lock.unlock();
    InOnWait::call(on_wait);
    lock.lock();
  }
  if (reached != offered_) std::rethrow_exception(breakdown_);
}

std::optional<Error> BackgroundWriter::await_last_offer(const OnWait& on_wait) {
  await(decided_, on_wait);
  const std::scoped_lock lock(mutex_);
  return refusal_;
}

void BackgroundWriter::await_rest(const OnWait& on_wait) { await(finished_, on_wait); }

void BackgroundWriter::abandon() {
  change([this] { abandoned_.request_stop(); });
  group_.abort();
}

void BackgroundWriter::run() try {
  while (const std::uint64_t number = choose()) {
    std::unique_lock lock(mutex_);
    const Version& version = offers_.at(number);
    lock.unlock();
    write(number, version);
    change([&] { finished_ = number; });
  }
} catch (const PeerFailed&) {
  // The program's next call tells it of the failed rank.
  change([this] { breakdown_ = std::current_exception(); });
} catch (const std::exception&) {
  group_.abort();
  change([this] { breakdown_ = std::current_exception(); });
}

std::uint64_t BackgroundWriter::choose() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return offered_ != taken_ || is_closing_ || abandoned_.stop_requested(); });
  if (offered_ == taken_ || abandoned_.stop_requested()) return 0;
  lock.unlock();
  group_.barrier();  // Offers would pile up if the vote had to wait for another rank's disk.
  lock.lock();
  is_choosing_ = true;
  const std::uint64_t own = offered_;
  lock.unlock();
  const std::uint64_t chosen = group_.all_reduce(own, ReduceOp::max);
  require_of_peers(chosen >= own);
  lock.lock();
  // Another rank's save has returned, so this one's is about to.
  changed_.wait(lock, [&] { return offered_ >= chosen || is_closing_ || abandoned_.stop_requested(); });
  require_of_peers(offered_ >= chosen);
  is_choosing_ = false;
  return taken_ = chosen;
}

void BackgroundWriter::write(std::uint64_t number, const Version& version) {
  KernelFileSystem files(named_, abandoned_.get_token());
  Write write(
      {files, folder_, seat_, [this](const Collective& collective) { group_.run(collective); }, {}, {}, tell_lenders_},
      version, std::launch::async | std::launch::deferred);
  do {
    write.advance();
  } while (!write.done() && !write.is_durable());
  change([&] {
    if (!abandoned_.stop_requested()) report_(folder_, write.refusal());
    refusal_ = write.refusal();
    decided_ = number;
  });
  while (!write.done()) write.advance();
}

}  // namespace sennit::checkpoint
