! The functions of calls.cpp that take arrays. Programs reach them only through the module's own procedures, because
! gfortran 12 passes a component of an array, such as `cells%vx` or a pointer to that, in three ways:
!
! - To a `bind(c)` procedure it may pass other elements, or move the caller's array, and neither can be detected.
! - To a Fortran procedure's `type(*)` it passes a copy, which is right but lasts only for the call.
! - To a `class(*)` it passes no copy. The descriptor may be wrong, but it shows that this is a component.
!
! So data that is needed only during the call is `type(*)`, and memory that is used later is `class(*)`, and checked.
! The folder gfortran has the latter.

interface
  subroutine sennit_c_send(job, to, tag, data, request, error) &
      bind(c, name="sennit_fortran_send")
    import
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    integer(c_int), value :: tag
    type(*), intent(in), asynchronous :: data(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_receive(job, from, tag, buffer, request, completion, error) &
      bind(c, name="sennit_fortran_receive")
    import
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    integer(c_int), value :: tag
    type(*), intent(inout), asynchronous :: buffer(..)
    type(sennit_request), intent(out), optional :: request
    type(sennit_completion), intent(out), optional :: completion
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_wait(requests, completions, error) &
      bind(c, name="sennit_fortran_wait")
    import
    type(sennit_request), intent(inout) :: requests(..)
    type(sennit_completion), intent(inout), optional :: completions(..)
    integer(c_int), intent(out), optional :: error
  end subroutine

  ! Opens a contiguous array to peers that have `remote`. It must be VOLATILE or ASYNCHRONOUS, and stay allocated
  ! until `sennit_deregister`.
  subroutine sennit_c_register(job, array, region, remote, error) &
      bind(c, name="sennit_fortran_register")
    import
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), asynchronous :: array(..)
    type(sennit_region), intent(out) :: region
    type(sennit_remote), intent(out) :: remote
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_read(job, from, remote, buffer, section, array, request, error) &
      bind(c, name="sennit_fortran_read")
    import
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    type(sennit_remote), intent(in) :: remote
    type(*), intent(inout), asynchronous :: buffer(..)
    type(*), intent(in), optional :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_write(job, to, remote, data, section, array, request, error) &
      bind(c, name="sennit_fortran_write")
    import
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    type(sennit_remote), intent(in) :: remote
    type(*), intent(in), asynchronous :: data(..)
    type(*), intent(in), optional :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_accumulate(job, to, remote, data, op, once, section, array, request, error, digest, differs) &
      bind(c, name="sennit_fortran_accumulate")
    import
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    type(sennit_remote), intent(in) :: remote
    type(*), intent(in), asynchronous :: data(..)
    integer(c_int), intent(in), optional :: op
    type(sennit_remote), intent(in), optional :: once, digest
    logical(c_bool), value :: differs
    type(*), intent(in), optional :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_broadcast(job, values, root, error) &
      bind(c, name="sennit_fortran_broadcast")
    import
    type(sennit_job), intent(in) :: job
    type(*), intent(inout) :: values(..)
    integer(c_int), value :: root
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_all_reduce(job, values, op, error) &
      bind(c, name="sennit_fortran_all_reduce")
    import
    type(sennit_job), intent(in) :: job
    type(*), intent(inout) :: values(..)
    integer(c_int), value :: op
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_all_gather(job, mine, all, error) &
      bind(c, name="sennit_fortran_all_gather")
    import
    type(sennit_job), intent(in) :: job
    type(*), intent(in) :: mine(..)
    type(*), intent(inout) :: all(..)
    integer(c_int), intent(out), optional :: error
  end subroutine

  ! Adds contiguous data to what is saved and restored. It must be VOLATILE, and stay allocated.
  subroutine sennit_c_checkpoint_add(checkpoint, name, array, error) &
      bind(c, name="sennit_fortran_checkpoint_add")
    import
    type(sennit_checkpoint), intent(in) :: checkpoint
    character(kind=c_char, len=*), intent(in) :: name
    type(*), intent(inout), asynchronous :: array(..)
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_checkpoint_restore(checkpoint, version, part, takes_inherited, inherited, count, error) &
      bind(c, name="sennit_fortran_checkpoint_restore_parts")
    import
    type(sennit_checkpoint), intent(in) :: checkpoint
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int), intent(out), optional :: part, error
    logical(c_bool), value :: takes_inherited
    type(c_ptr), intent(out) :: inherited
    integer(c_int), intent(out) :: count
  end subroutine

  subroutine sennit_c_checkpoint_read(checkpoint, part, name, array, error) &
      bind(c, name="sennit_fortran_checkpoint_read")
    import
    type(sennit_checkpoint), intent(in) :: checkpoint
    integer(c_int), value :: part
    character(kind=c_char, len=*), intent(in) :: name
    type(*), intent(inout) :: array(..)
    integer(c_int), intent(out), optional :: error
  end subroutine

  subroutine sennit_c_refuse(remedy, error) bind(c, name="sennit_fortran_refuse")
    import
    character(kind=c_char), intent(in) :: remedy(*)
    integer(c_int), intent(out), optional :: error
  end subroutine

  ! Without `bind(c)`, so that it gets the compiler's own descriptor.
  integer(c_int) function sennit_gfortran_is_exact(data, error, array)
    import
    type(*), intent(in), target :: data(..)
    integer(c_int), intent(out), optional :: error
    type(*), intent(in), optional, target :: array(..)
  end function
end interface
