#include "reliable/receive/record_reader.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "base/copy_once.hpp"
#include "base/prefetch.hpp"
#include "wire/cursor.hpp"

namespace sennit::reliable {

bool RecordReader::read(ConstBytes bytes) {
  while (!bytes.empty() && close_reason_ == Errc::ok) {
    const std::size_t taken = position_.payload_left != 0 ? read_payload(bytes) : read_head(bytes);
    if (taken == 0) return false;
    bytes = bytes.subspan(taken);
  }
  return true;
}

void RecordReader::finish() {
  if (filled_ != 0) client_.landed(peer_, std::exchange(filled_, 0));
}

std::size_t RecordReader::read_payload(ConstBytes bytes) {
  if (filled_ == 0) landing_ = client_.landing(peer_);
  SENNIT_ASSERT(filled_ < landing_.size);
  const std::size_t size = std::min({bytes.size(), std::size_t{position_.payload_left}, landing_.size - filled_});
  if (landing_.data != nullptr) {
    prefetch_for_writing_ahead({landing_.data, landing_.size}, filled_, size);
    if (landing_.scratch) {
      std::memcpy(landing_.data + filled_, bytes.data(), size);
    } else {
      copy_once(landing_.data + filled_, bytes.data(), size);
    }
  }
  advance(size);
  return size;
}

std::size_t RecordReader::read_on_lane(lanes::Copy train, std::size_t lane) {
  if (filled_ == 0 || !landing_.in_place || close_reason_ != Errc::ok) return 0;
  const std::size_t room = std::min<std::size_t>(position_.payload_left, landing_.size - filled_);
  train.count = std::min(train.count, room / train.piece_bytes);
  if (train.count < 2) return 0;
  train.to = landing_.data + filled_;
  copies_->start(train, lane);
  advance(train.count * train.piece_bytes);
  return train.count;
}

void RecordReader::advance(std::size_t size) {
  filled_ += size;
  position_.payload_left -= size;
  if (filled_ != landing_.size && position_.payload_left != 0) return;
  join_copies();
  finish();
}

std::size_t RecordReader::read_head(ConstBytes bytes) {
  const auto header_size = std::to_integer<std::size_t>(position_.head_size != 0 ? position_.head[0] : bytes[0]);
  if (header_size == 0 || header_size > kMaxRecordHeader) return 0;
  const std::size_t whole = wire::kRecordPrefixBytes + header_size;
  if (position_.head_size == 0 && bytes.size() >= whole) {
    return whole + begin_record(bytes.first(whole), bytes.subspan(whole));
  }
  const std::size_t taken = std::min(bytes.size(), whole - position_.head_size);
  std::memcpy(&position_.head[position_.head_size], bytes.data(), taken);
  position_.head_size += taken;
  if (position_.head_size < whole) return taken;
  position_.head_size = 0;
  return taken + begin_record(ConstBytes(position_.head).first(whole), bytes.subspan(taken));
}

std::size_t RecordReader::begin_record(ConstBytes head, ConstBytes following) {
  const std::size_t payload_size = wire::Reader(&head[1]).get<3>();
  const ConstBytes first = following.first(std::min(following.size(), payload_size));
  position_.payload_left = payload_size - first.size();
  join_copies();
  client_.record_arrived(peer_, head.subspan(wire::kRecordPrefixBytes), payload_size, first);
  return first.size();
}

}  // namespace sennit::reliable
