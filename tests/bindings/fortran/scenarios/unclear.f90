! Receives four integers into an argument that gfortran describes only in part. "plain" is the control.
program unclear
  use, intrinsic :: iso_c_binding
  use sennit
  implicit none
  type cell
    integer :: a = 0, b = 0
  end type
  type, extends(cell) :: big
    integer :: c = 0, d = 0
  end type
  type(sennit_job) :: job
  type(sennit_request) :: request, refused
  type(cell), asynchronous, target :: cells(4)
  class(cell), allocatable :: any_cell
  integer, asynchronous :: got(4) = 0
  character(len=16) :: mode
  character(len=:), allocatable, asynchronous :: texts(:)
  integer :: errors(3)

  call get_command_argument(1, mode)
  call sennit_join(job)
  select case (mode)
  case ("plain")
    call post(got)
    call complete
  case ("copy")
    if (.not. is_copy(cells%b)) error stop "gfortran no longer passes a copy"
    call sennit_receive(job, 0, 1, cells%b, request, error=errors(1))
    if (errors(1) /= SENNIT_INVALID_ARGUMENT) error stop "a component was not refused"
    stop
  case ("polymorphic")
    call polymorphic
  case ("section")
    call polymorphic_section
  case ("deferred")
    texts = [mode, mode]
    texts(2) = transfer([1, 2, 3, 4], mode)
    call post(got)
    call sennit_send(job, 0, 1, texts(2:2), error=errors(1))
    call sennit_receive(job, 0, 2, texts(2:2), refused, error=errors(2))
    call sennit_all_gather(job, mode, texts(2:2), error=errors(3))
    if (any(errors /= SENNIT_INVALID_ARGUMENT)) error stop "an array of text was not refused"
    call sennit_send(job, 0, 1, texts(2))
    call sennit_wait(request)
  case default
    call fill_stack
    call scalars
    call fill_stack
    call reshaped
  end select
  if (any(got /= [1, 2, 3, 4])) error stop "the data has not arrived"
  call sennit_leave(job)

contains

  subroutine post(buffer)
    integer, asynchronous :: buffer(:)
    call sennit_receive(job, 0, 1, buffer, request)
  end subroutine

  logical function is_copy(buffer)
    integer, asynchronous, target :: buffer(:)
    is_copy = .not. c_associated(c_loc(buffer(1)), c_loc(cells(1)%b))
  end function

  ! The numbers pass through each call, and would be cut short by any that took the declared type.
  subroutine polymorphic
    class(cell), allocatable :: second, third
    integer, asynchronous :: lent(4)
    type(sennit_region) :: region
    type(sennit_remote) :: remote
    any_cell = big(1, 2, 3, 4)
    allocate (big :: second, third)
    call sennit_send(job, 0, 1, any_cell, request)
    call sennit_receive(job, 0, 1, second)
    call sennit_wait(request)
    call sennit_register(job, lent, region, remote)
    call sennit_write(job, 0, remote, second)
    call sennit_read(job, 0, remote, third)
    call sennit_deregister(region)
    call post(got)
    call sennit_send(job, 0, 1, third)
    call sennit_wait(request)
  end subroutine

  ! The sections are polymorphic too, so the declared types agree, and only a part would move.
  subroutine polymorphic_section
    type(big), asynchronous, target :: lent(2)
    class(cell), allocatable :: many(:)
    class(cell), pointer :: place
    type(sennit_region) :: region
    type(sennit_remote) :: remote
    integer :: codes(5)
    any_cell = big(1, 2, 3, 4)
    allocate (big :: many(2))
    place => lent(2)
    call sennit_register(job, lent, region, remote)
    call sennit_write(job, 0, remote, any_cell, section=place, array=lent, error=codes(1))
    call sennit_read(job, 0, remote, any_cell, section=place, array=lent, error=codes(2))
    call sennit_write(job, 0, remote, any_cell, section=many(1), array=many, error=codes(3))
    call sennit_write(job, 0, remote, any_cell, section=any_cell, array=any_cell, error=codes(4))
    call sennit_all_gather(job, any_cell, lent, error=codes(5))
    if (any(codes /= SENNIT_INVALID_ARGUMENT)) error stop "a polymorphic scalar was not refused"
    select type (any_cell)
    type is (big)
      call sennit_write(job, 0, remote, any_cell, section=lent(2), array=lent)
    end select
    call sennit_c_write(job, 0, remote, cell(5, 6), section=lent(1)%cell, array=lent)
    call sennit_deregister(region)
    if (lent(1)%b /= 6) error stop "a component was not written"
    got = transfer(lent(2), got)
  end subroutine

  subroutine complete
    call sennit_send(job, 0, 1, [1, 2, 3, 4])
    call sennit_wait(request)
  end subroutine

  subroutine fill_stack
    integer(8), volatile :: words(1000)
    integer(8) :: word
    read (mode, *) word
    words = word
  end subroutine

  ! Neither has room for one more byte.
  subroutine scalars
    character(len=2), asynchronous :: word
    integer :: errors(2), unused
    any_cell = big()
    call sennit_receive(job, 0, 1, any_cell, request)
    call sennit_send(job, 0, 1, repeat("x", 17), error=unused)
    call sennit_wait(request, error=errors(1))
    call sennit_receive(job, 0, 1, word(2:1), request)
    call sennit_send(job, 0, 1, "x", error=unused)
    call sennit_wait(request, error=errors(2))
    if (any(errors /= SENNIT_TRUNCATED)) error stop "a scalar was taken for a larger one"
  end subroutine

  subroutine reshaped
    integer, allocatable, asynchronous :: square(:, :)
    square = reshape(got, [2, 2])
    call sennit_receive(job, 0, 1, square, request)
    call complete
    got = [square]
  end subroutine
end program
