#include "chaos/record/sparse.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "chaos/record/layout.hpp"

namespace sennit::chaos {
namespace {

bool is_blank_where_resident(ConstBytes pages) {
  std::array<unsigned char, kHugePayload / kPage> resident{};
  if (mincore(const_cast<std::byte*>(pages.data()), pages.size(), resident.data()) != 0) resident.fill(1);
  for (std::size_t at = 0; at < pages.size(); at += kPage) {
    const ConstBytes page = pages.subspan(at, std::min(kPage, pages.size() - at));
    if ((resident[at / kPage] & 1) != 0 && !is_filled(page, {})) return false;
  }
  return true;
}

}  // namespace

bool is_filled(ConstBytes buffer, std::byte value) {
  if (buffer.empty()) return true;
  return buffer[0] == value && std::memcmp(buffer.data(), buffer.data() + 1, buffer.size() - 1) == 0;
}

bool is_blank(ConstBytes buffer) {
  if (buffer.size() <= kLargePayload) return is_filled(buffer, {});
  return is_filled(buffer.first(kLargePayload), {}) && is_blank_where_resident(buffer.subspan(kLargePayload));
}

void clear(Bytes buffer) {
  std::memset(buffer.data(), 0, std::min(buffer.size(), kLargePayload));
  if (buffer.size() <= kLargePayload) return;
  const Bytes rest = buffer.subspan(kLargePayload);
  if (is_blank_where_resident(rest)) return;
  const std::size_t whole_pages = rest.size() - rest.size() % kPage;
  const std::size_t removed = madvise(rest.data(), whole_pages, MADV_REMOVE) == 0 ? whole_pages : 0;
  std::memset(rest.data() + removed, 0, rest.size() - removed);
}

}  // namespace sennit::chaos
