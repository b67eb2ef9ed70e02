! The calls for a scalar that is no text. As `type(*)`, a polymorphic one would get the size of its declared type.
! gfortran tells them from the others only by which other arguments are `class(*)`. A gather has too few of those, and so
! has a read or write with a section.

subroutine send_scalar(job, to, tag, data, request, error)
  type(sennit_job), intent(in) :: job
  class(*), intent(in) :: to
  integer(c_int), value :: tag
  class(*), intent(in), asynchronous, target :: data
  type(sennit_request), intent(out), optional :: request
  integer(c_int), intent(out), optional :: error
  call send_any(job, to, tag, bytes_of(data), request, error)
end subroutine

subroutine receive_scalar(job, from, tag, buffer, completion, error)
  type(sennit_job), intent(in) :: job
  class(*), intent(in) :: from
  integer(c_int), value :: tag
  class(*), intent(inout), asynchronous, target :: buffer
  type(sennit_completion), intent(out), optional :: completion
  integer(c_int), intent(out), optional :: error
  integer(c_int8_t), pointer :: bytes(:)
  bytes => bytes_of(buffer)
  call receive_any(job, from, tag, bytes, completion, error)
end subroutine

subroutine read_scalar(job, from, remote, buffer, error)
  type(sennit_job), intent(in) :: job
  integer(c_int), value :: from
  type(sennit_remote), intent(in) :: remote
  class(*), intent(inout), asynchronous, target :: buffer
  integer(c_int), intent(out), optional :: error
  integer(c_int8_t), pointer :: bytes(:)
  bytes => bytes_of(buffer)
  call read_any(job, from, remote, bytes, error=error)
end subroutine

subroutine write_scalar(job, to, remote, data, request, error)
  type(sennit_job), intent(in) :: job
  integer(c_int), value :: to
  type(sennit_remote), intent(in) :: remote
  class(*), intent(in), asynchronous, target :: data
  type(sennit_request), intent(out), optional :: request
  integer(c_int), intent(out), optional :: error
  call write_any(job, to, remote, bytes_of(data), request=request, error=error)
end subroutine

subroutine broadcast_scalar(job, values, root, error)
  type(sennit_job), intent(in) :: job
  class(*), intent(inout), target :: values
  integer(c_int), value :: root
  integer(c_int), intent(out), optional :: error
  integer(c_int8_t), pointer :: bytes(:)
  bytes => bytes_of(values)
  call broadcast_any(job, bytes, root, error)
end subroutine

subroutine checkpoint_read_scalar(checkpoint, part, name, array, error)
  type(sennit_checkpoint), intent(in) :: checkpoint
  class(*), intent(in) :: part
  character(kind=c_char, len=*), intent(in) :: name
  class(*), intent(inout), target :: array
  integer(c_int), intent(out), optional :: error
  integer(c_int8_t), pointer :: bytes(:)
  bytes => bytes_of(array)
  call checkpoint_read_any(checkpoint, part, name, bytes, error)
end subroutine

function bytes_of(scalar) result(bytes)
  class(*), intent(in), target :: scalar
  integer(c_int8_t), pointer :: bytes(:)
  type(c_ptr) :: first
  integer(c_size_t) :: count
  interface
    subroutine sennit_gfortran_locate(scalar, first, count)
      import
      class(*), intent(in), target :: scalar
      type(c_ptr), intent(out) :: first
      integer(c_size_t), intent(out) :: count
    end subroutine
  end interface
  call sennit_gfortran_locate(scalar, first, count)
  call c_f_pointer(first, bytes, [count])
end function
