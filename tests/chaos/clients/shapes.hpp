// With $SHAPES a node's sends, reads and writes use strided buffers, and half of its writes are accumulates.
//
// The judge need not know. Strides only permute a buffer, and the node permutes its bytes to match, so what arrives is
// what a plain operation would bring. An accumulate adds the difference between what the target's window holds and
// what the write is to leave there, so the result is right only if each element is added exactly once.
#pragma once

#include <map>
#include <numeric>
#include <random>
#include <sennit/sennit.hpp>
#include <vector>

#include "record.hpp"

/// A transposed matrix of runs that covers a buffer without gaps. Its rows may come in reverse.
class Permutation {
 public:
  Permutation(u64 size, u64 element, std::mt19937_64& random)
      : run_(element * std::gcd(size / element, (1 + random() % 15) << random() % 16)),
        rows_(std::gcd(size / run_, 720720 / (1 + random() % 16))),
        columns_(size / run_ / rows_),
        step_(random() % 2 ? run_ : -run_) {}

  /// The offset of the byte that travels first.
  long first() const { return step_ > 0 ? 0 : (rows_ - 1) * run_; }
  sennit::Strides strides() const {
    return {u64(run_), std::vector<sennit::Dimension>{{u64(rows_), step_}, {u64(columns_), rows_ * run_}}};
  }
  /// Puts the bytes into the order in which they travel.
  void pack(std::byte* data) const { permute(data, true); }
  void unpack(std::byte* data) const { permute(data, false); }

 private:
  void permute(std::byte* data, bool packs) const {
    const std::vector<std::byte> old(data, data + run_ * rows_ * columns_);
    for (long index = 0; index < rows_ * columns_; ++index) {
      const long packed = index * run_, apart = first() + index / columns_ * step_ + index % columns_ * rows_ * run_;
      std::memcpy(data + (packs ? packed : apart), &old[packs ? apart : packed], run_);
    }
  }

  long run_, rows_, columns_, step_;
};

class Shapes {
 public:
  /// Takes a send, a read or a write.
  sennit::Status post(sennit::Endpoint& endpoint, Row& row, std::byte* data, u64 key) {
    // After a failure the window may still change, until a plain write has succeeded.
    const bool adds = row.kind == kWrite && last_write_[row.life].succeeded && random_() % 2;
    const u64 element = adds ? std::gcd(row.size, 1U << random_() % 4) : 1;
    const Permutation local(row.size, element, random_), remote(row.size, element, random_);
    if (row.kind == kWrite) last_write_[row.life] = {};
    if (adds) take_difference(row, data, element);
    if (row.kind == kWrite) remote.pack(data);
    if (row.kind != kRead) local.unpack(data);

    const sennit::Strided<std::byte> buffer{data + local.first(), local.strides()};
    const sennit::Strides strides = remote.strides();
    const sennit::RemoteAddress target{sennit::RegionKey(key), row.tag + remote.first()};
    const sennit::SendOptions options{.context = &row, .remote_strides = &strides};
    const auto peer = sennit::Peer(row.peer);
    if (row.kind == kSend) return endpoint.send(peer, row.tag, buffer, {.context = &row});
    const sennit::Status status =
        row.kind == kRead ? endpoint.read(peer, target, buffer, options)
        : adds ? endpoint.accumulate(peer, target, buffer, {.type = kTypes[std::countr_zero(element)]}, options)
               : endpoint.write(peer, target, buffer, options);
    if (status.ok()) pending_.emplace(&row, Pending{data, local, remote});
    return status;
  }

  /// Call with each completion, before the node looks at it.
  void end(const sennit::Completion& done) {
    const auto entry = pending_.extract(static_cast<Row*>(done.context));
    if (!entry) return;
    Row& row = *entry.key();
    const auto& [data, local, remote] = entry.mapped();
    if (row.kind == kRead) return local.pack(data), remote.unpack(data);
    Write& write = last_write_[row.life];
    write.succeeded = done.status.ok();
    if (!write.succeeded && !write.before.empty() && !is_leading_run(row, write, remote, done.status.outcome()))
      row.flaws |= kSpoiled;
  }

 private:
  static constexpr sennit::AtomicType kTypes[] = {sennit::AtomicType::u8, sennit::AtomicType::u16,
                                                  sennit::AtomicType::u32, sennit::AtomicType::u64};
  struct Pending {
    std::byte* data;
    Permutation local, remote;
  };
  struct Write {
    std::vector<std::byte> before, after;  // the window, if it is an accumulate
    bool succeeded = false;
  };

  const std::byte* window_of(const Row& write) {
    Life*& file = files_[write.life];
    if (!file) file = map_file<Life>("life-" + std::to_string(write.life));
    return reinterpret_cast<const std::byte*>(&file->exposed) + write.tag;
  }

  void take_difference(const Row& row, std::byte* data, u64 element) {
    const std::byte* window = window_of(row);
    last_write_[row.life] = {{window, window + row.size}, {data, data + row.size}};
    for (u64 at = 0; at < row.size; at += element) {
      u64 wanted = 0, present = 0;
      std::memcpy(&wanted, data + at, element), std::memcpy(&present, window + at, element);
      wanted -= present;
      std::memcpy(data + at, &wanted, element);
    }
  }

  /// Whether a failed accumulate has been applied to some leading elements, once. The target may still be at work, so
  /// what had changed at the first look must be complete at the second, up to there.
  bool is_leading_run(const Row& row, Write& write, const Permutation& order, sennit::Outcome outcome) {
    const auto look = [&] {
      std::vector<std::byte> window(window_of(row), window_of(row) + row.size);
      return order.pack(window.data()), window;
    };
    order.pack(write.before.data()), order.pack(write.after.data());
    const auto first = look(), second = look();
    const auto done = first.rend() - std::mismatch(first.rbegin(), first.rend(), write.before.rbegin()).first;
    return outcome == sennit::Outcome::did_not_happen
               ? done == 0
               : std::equal(second.begin(), second.begin() + done, write.after.begin());
  }

  std::mt19937_64 random_{now()};
  std::map<Row*, Pending> pending_;
  Write last_write_[kLives];  // to each life
  Life* files_[kLives]{};
};
