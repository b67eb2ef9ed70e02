! The size in bytes of a text, or -1 for any other type. Only Fortran can tell which a `class(*)` is.
integer(c_size_t) function sennit_gfortran_size_of_text(scalar) result(bytes)
  use, intrinsic :: iso_c_binding, only: c_size_t
  implicit none (type, external)
  class(*), intent(in) :: scalar
  select type (scalar)
  type is (character(*, 1))
    bytes = len(scalar, c_size_t)
  type is (character(*, 4))
    bytes = 4 * len(scalar, c_size_t)
  class default
    bytes = -1
  end select
end function
