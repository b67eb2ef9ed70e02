// What gfortran, since version 8, passes to a procedure without `bind(c)`. See journal/fortran-descriptors.md.
#pragma once

#include <cstddef>
#include <stdexcept>

#include "ISO_Fortran_binding.h"

namespace sennit::gfortran {

struct Dimension {
  std::ptrdiff_t stride, lower, upper;
};

/// A `type(*)` of assumed rank. Its dimensions follow it.
struct Descriptor {
  static constexpr signed char kComplex = 4, kDerived = 5, kText = 6;  // Numbers come first, in CFI's order.

  void* first;
  std::ptrdiff_t offset;
  std::size_t element_size;
  int version;
  signed char rank, type;
  short attribute;
  std::size_t span;  ///< The unit of the strides, in bytes.

  const Dimension* dimensions() const { return reinterpret_cast<const Dimension*>(this + 1); }

  /// Throws unless these are whole elements of this size. Otherwise `first` may be wrong.
  void require_exact(std::size_t size) const {
    if (type == kText && rank > 0) {
      throw std::invalid_argument(
          "gfortran passes a section of an array of character(len=:) as other elements, and it looks like any array of "
          "text: pass one element at a time, or a derived type that holds the text. If the length is fixed, you may "
          "also write sennit_c_ in place of sennit_, as in sennit_c_send or sennit_c_checkpoint_add");
    }
    // An array that `a = reshape(...)` has allocated has no span. Most old contents cannot be a larger element's size.
    constexpr std::size_t kBeyondAnyElement = std::size_t{1} << 40;
    if (size == element_size && (rank == 0 || span <= size || span >= kBeyondAnyElement)) return;
    throw std::invalid_argument(
        "gfortran cannot say here where a component of an array, such as cells%vx, or an element of a polymorphic one "
        "lies: pass a plain array, and if an assignment has allocated that, all of it as a section, such as a(:)");
  }

  /// For a section. A polymorphic scalar shows only its declared type, so one of a derived type must fill an element.
  void require_whole_in(const Descriptor& array) const {
    if (rank != 0 || type != kDerived) return;
    if (array.rank != 0 && array.element_size == element_size) return array.require_exact(element_size);
    throw std::invalid_argument(
        "gfortran shows only the declared type of a polymorphic scalar, so a `section` of a derived type must be an "
        "element of its `array`: within `select type`, call sennit_c_read or sennit_c_write");
  }

  /// gfortran marks an assumed size by the upper bound -1. That gives the standard's extent of -1 only if the lower
  /// bound is 1. Other arrays come with that lower bound, whatever they were declared with.
  bool hides_assumed_size() const {
    return rank > 0 && dimensions()[rank - 1].upper == -1 && dimensions()[rank - 1].lower != 1;
  }
};

/// The end of a `class(*)`, which follows a scalar's address or an array's dimensions.
struct DynamicType {
  const std::size_t* table;  ///< A hash, and then the size of an element or a character.
  std::size_t length;        ///< Of a text. Otherwise it may be unset.
};

struct ScalarOfClass {
  void* first;
  DynamicType type;
};

// NOLINTNEXTLINE(readability-identifier-naming): gfortran appends the underscore.
extern "C" std::ptrdiff_t sennit_gfortran_size_of_text_(const ScalarOfClass* scalar);

inline std::size_t size_of(const ScalarOfClass& scalar) {
  const std::ptrdiff_t of_text = sennit_gfortran_size_of_text_(&scalar);
  return of_text >= 0 ? of_text : scalar.type.table[1];
}

struct ArrayOfClass {
  Descriptor descriptor;
};

/// The standard's descriptor for one of those.
class Standard {
 public:
  explicit Standard(const Descriptor* given) : is_present_(given != nullptr) {
    if (is_present_) take(*given, given->element_size);
  }
  explicit Standard(const ArrayOfClass* given) {
    const Descriptor& array = given->descriptor;
    take(array, size_of({array.first, *reinterpret_cast<const DynamicType*>(array.dimensions() + array.rank)}));
  }
  explicit Standard(const ScalarOfClass* given) : Standard(given->first, size_of(*given)) {}
  Standard(void* first, std::size_t size) { take({first, 0, size, 0, 0, Descriptor::kDerived, 0, size}, size); }

  const CFI_cdesc_t* get() const { return is_present_ ? reinterpret_cast<const CFI_cdesc_t*>(room_) : nullptr; }

 private:
  void take(const Descriptor& given, std::size_t size) {
    given.require_exact(size);
    auto& made = *reinterpret_cast<CFI_cdesc_t*>(room_);
    made.base_addr = given.first;
    made.elem_len = size;
    made.rank = given.rank;
    const std::size_t kind = given.type == Descriptor::kComplex ? size / 2 : size;
    const bool is_number = given.type <= Descriptor::kComplex && kind <= 8;  // The kinds 10 and 16 have one size.
    made.type = static_cast<CFI_type_t>(is_number ? given.type + (kind << CFI_type_kind_shift) : CFI_type_struct);
    for (int i = 0; i < given.rank; ++i) {
      const auto [stride, lower, upper] = given.dimensions()[i];
      made.dim[i] = {0, upper < lower ? 0 : upper - lower + 1, stride * static_cast<CFI_index_t>(size)};
    }
  }

  bool is_present_ = true;
  alignas(CFI_cdesc_t) std::byte room_[sizeof(CFI_cdesc_t) + CFI_MAX_RANK * sizeof(CFI_dim_t)]{};
};

}  // namespace sennit::gfortran
