#include "bindings/libfabric/open_mpi/window_locks.hpp"

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <unordered_map>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// How osc/pt2pt's control messages begin.
struct Header {
  enum Type : std::uint8_t { kLock = 0x12, kGrant, kUnlock, kUnlocked, kFlush };

  Type type;
  std::uint32_t source;  ///< Only in a grant.
};

/// Never destroyed: the program's exit handlers may still use its windows.
auto& modules = *new std::unordered_map<OscModule, WindowLocks>;
bool is_following = false;
void (*note_queued)(OscModule) = nullptr;

/// One of them is its module.
std::span<const OscModule> words_of(MpiWindow window) {
  constexpr std::size_t kSizeSlot = 7;  // `cls_sizeof` in `opal_class_t`, which every object begins by pointing to.
  const std::size_t bytes = (*reinterpret_cast<const std::size_t* const*>(window))[kSizeSlot];
  return {reinterpret_cast<const OscModule*>(window), bytes / sizeof(void*)};
}

/// The ranks for which a request to read may still lie in a buffer.
auto& unsent_reads = *new std::unordered_map<MpiWindow, std::set<int>>;
MpiWindow sending_reads_of = nullptr;

/// Sends what is buffered for one rank, as every flush and unlock does for its target.
struct SendBuffered {
  static int followed(OscModule module, int rank) {
    const int error = original(module, rank);
    send_reads(module, rank);
    return error;
  }
  static void send_reads(OscModule module, int sent = -1) {
    const auto reads = unsent_reads.find(sending_reads_of);
    if (reads == unsent_reads.end() || std::ranges::count(words_of(sending_reads_of), module) == 0) return;
    reads->second.erase(sent);
    for (const int rank : std::set(reads->second)) {
      if (!WindowLocks::of(module).is_owing(rank) && reads->second.erase(rank) != 0) original(module, rank);
    }
  }
  static inline decltype(&followed) original;
};

void count_owed(OscModule module, std::size_t rank, int answers) {
  std::vector<int>& owed = modules[module].answers_owed;
  if (owed.size() <= rank) owed.resize(rank + 1);
  owed[rank] += answers;
}

/// `Call` tells apart those with the same arguments.
template <class Call>
struct SendOfWindow {
  static int followed(OscModule module, int rank, const Header* header, std::size_t bytes) {
    switch (header->type) {
      case Header::kLock:
      case Header::kUnlock:
      case Header::kFlush:
        count_owed(module, rank, 1);
        break;
      case Header::kUnlocked:
        modules[module].holders.erase(rank);
        break;
      case Header::kGrant:
        modules[module].holders[rank] = std::chrono::steady_clock::now();
        --modules[module].queued_requests;
    }
    return original(module, rank, header, bytes);
  }
  static inline decltype(&followed) original;
};

struct TakeRequest {
  static int followed(OscModule module, int rank, const Header* header) {
    int& queued = ++modules[module].queued_requests;
    const int error = original(module, rank, header);
    if (queued > 0) note_queued(module);
    return error;
  }
  static inline decltype(&followed) original;
};

struct TakeGrant {
  static void followed(OscModule module, const Header* header) {
    count_owed(module, header->source, -1);
    original(module, header);
    SendBuffered::send_reads(module);
  }
  static inline decltype(&followed) original;
};

template <class Call>
struct TakeAnswer {
  static void followed(OscModule module, int rank, const Header* header) {
    count_owed(module, rank, -1);
    original(module, rank, header);
  }
  static inline decltype(&followed) original;
};

template <class Call>
bool redirect(const void* component, const char* name) {
  Call::original = reinterpret_cast<decltype(Call::original)>(find_in_mpi(name));
  return Call::original != nullptr && redirect_import(component, name, reinterpret_cast<void*>(&Call::followed));
}

}  // namespace

void WindowLocks::follow(const void* component, void (*on_queued)(OscModule)) {
  note_queued = on_queued;
  is_following = redirect<SendOfWindow<struct Buffered>>(component, "ompi_osc_pt2pt_control_send") &&
                 redirect<SendOfWindow<struct Unbuffered>>(component, "ompi_osc_pt2pt_control_send_unbuffered") &&
                 redirect<TakeGrant>(component, "ompi_osc_pt2pt_process_lock_ack") &&
                 redirect<TakeAnswer<struct Flushed>>(component, "ompi_osc_pt2pt_process_flush_ack") &&
                 redirect<TakeAnswer<struct Unlocked>>(component, "ompi_osc_pt2pt_process_unlock_ack") &&
                 redirect<TakeRequest>(component, "ompi_osc_pt2pt_process_lock") &&
                 redirect<SendBuffered>(component, "ompi_osc_pt2pt_frag_flush_target");
}

bool WindowLocks::are_followed() { return is_following; }

const WindowLocks& WindowLocks::of(OscModule module) {
  static const auto& unused = *new WindowLocks;
  const auto found = modules.find(module);
  return found == modules.end() ? unused : found->second;
}

const WindowLocks& WindowLocks::of(MpiWindow window) {
  const auto words = words_of(window);
  const auto found = std::ranges::find_if(words, [](OscModule word) { return modules.contains(word); });
  return of(found == words.end() ? nullptr : *found);
}

MpiWindow WindowLocks::window_of(OscModule module) {
  constexpr int kMostWindows = 1 << 16;  // Fortran's handles are dealt out from 0 up.
  auto* const from_handle = function_of_mpi<MpiWindow(int)>("PMPI_Win_f2c");
  for (int handle = 0; handle < kMostWindows; ++handle) {
    const MpiWindow window = from_handle(handle);
    if (window != nullptr && std::ranges::count(words_of(window), module) != 0) return window;
  }
  return nullptr;
}

// Its barrier may still serve the first request for the lock, and then it clears the window's pointer.
int WindowLocks::Free::repaired(MpiWindow window) {
  const std::vector words(words_of(window).begin(), words_of(window).end());
  const int error = original(window);
  for (const OscModule word : words) modules.erase(word);
  unsent_reads.erase(window);
  return error;
}

bool WindowLocks::is_owing(int rank) const {
  return rank >= 0 && rank < std::ssize(answers_owed) && answers_owed[rank] > 0;
}

std::vector<int> WindowLocks::owing_ranks() const {
  std::vector<int> ranks;
  for (std::size_t rank = 0; rank < answers_owed.size(); ++rank) {
    if (answers_owed[rank] > 0) ranks.push_back(static_cast<int>(rank));
  }
  return ranks;
}

std::vector<int> WindowLocks::holders_since(Time latest) const {
  std::vector<int> ranks;
  for (const auto& [rank, since] : holders) {
    if (since <= latest) ranks.push_back(rank);
  }
  return ranks;
}

void SendingReads::note(MpiWindow window, int rank) {
  if (is_following) unsent_reads[window].insert(rank);
}

SendingReads::SendingReads(MpiWindow window) { sending_reads_of = window; }
SendingReads::~SendingReads() { sending_reads_of = nullptr; }

}  // namespace sennit::plugin::open_mpi
