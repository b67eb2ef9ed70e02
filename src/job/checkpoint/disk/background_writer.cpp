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

BackgroundWriter::BackgroundWriter(Path named, Folder folder, Seat seat, Group group, bool may_lack_disks, Hooks hooks)
    : named_(std::move(named)),
      folder_(std::move(folder)),
      seat_(std::move(seat)),
      group_(std::move(group)),
      may_lack_disks_(may_lack_disks),
      hooks_(std::move(hooks)) {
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
  while (
      !changed_.wait_for(lock, kOnWaitPeriod, [&] { return (reached == offered_ && !is_starting_) || breakdown_; })) {
    lock.unlock();
    InOnWait::call(on_wait);
    lock.lock();
  }
  if (reached != offered_ || is_starting_) std::rethrow_exception(breakdown_);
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
  call_roll();
  change([this] { is_starting_ = false; });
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

Site BackgroundWriter::site_with(FileSystem& files) {
  const auto run = [this](const Collective& collective) { group_.run(collective); };
  return {files, folder_, seat_, run, {}, {}, hooks_.tell_lenders};
}

std::optional<Error> BackgroundWriter::call_roll() {
  if (has_roll_) return std::nullopt;
  const OnWait unless_abandoned = [this] {
    if (abandoned_.stop_requested()) throw Error(Errc::canceled, "the checkpoint's writer was given up");
  };
  KernelFileSystem files(named_, abandoned_.get_token());
  RollCall call(site_with(files), may_lack_disks_, [&](bool waits, const auto& use) {
    if (hooks_.each_lender) hooks_.each_lender(waits && !std::exchange(has_waited_, true), unless_abandoned, use);
  });
  while (!call.done()) call.advance();
  // No write may follow a roll that the next epoch would not know of.
  change([&] {
    unless_abandoned();
    hooks_.report_folder(folder_);
  });
  has_roll_ = !call.refusal();
  return call.refusal();
}

void BackgroundWriter::decide(std::uint64_t number, const std::optional<Error>& refusal) {
  change([&] {
    if (!abandoned_.stop_requested()) {
      hooks_.report_folder(folder_);
      hooks_.report_write(refusal);
    }
    refusal_ = refusal;
    decided_ = number;
  });
}

void BackgroundWriter::write(std::uint64_t number, const Version& version) {
  if (const std::optional<Error> refusal = call_roll()) return decide(number, refusal);
  KernelFileSystem files(named_, abandoned_.get_token());
  Write write(site_with(files), version, std::launch::async | std::launch::deferred);
  do {
    write.advance();
  } while (!write.done() && !write.is_durable());
  decide(number, write.refusal());
  while (!write.done()) write.advance();
}

}  // namespace sennit::checkpoint
