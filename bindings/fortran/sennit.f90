! The Fortran interface: see docs/fortran.md. It keeps the promises of sennit/sennit.h, which calls.cpp calls for it.
!
! Data is a scalar, an array or an array section of any type. A call that fails sets `error` and returns, or else, if it
! has no `error`, prints the cause and ends the process. An operation that is given a `request` returns at once. It copies
! the data that it sends, and a buffer that it fills must be ASYNCHRONOUS and last until `sennit_wait`. Without a
! `request` it returns when it has ended.
module sennit
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version
  implicit none (type, external)
  private :: compiler_version
  logical, parameter, private :: IS_GFORTRAN = index(compiler_version(), "GCC") == 1

  ! The error codes, from SENNIT_OK on, and the operations, from SENNIT_SUM on, as in sennit.h.
  include "enumerations.inc"
  integer(c_int), parameter :: SENNIT_ANY_PEER = -huge(0_c_int)

  type, bind(c) :: sennit_job
    type(c_ptr), private :: handle = c_null_ptr
  end type
  type, bind(c) :: sennit_request
    type(c_ptr), private :: handle = c_null_ptr
  end type
  type, bind(c) :: sennit_region
    type(c_ptr), private :: handle = c_null_ptr
  end type
  type, bind(c) :: sennit_checkpoint
    type(c_ptr), private :: handle = c_null_ptr
  end type

  ! A place in a peer's registered memory. Send it to whoever should have access. The offset is in bytes.
  type, bind(c) :: sennit_remote
    integer(c_int64_t) :: key = 0, offset = 0
  end type

  type, bind(c) :: sennit_completion
    integer(c_int) :: peer = 0, tag = 0, error = 0
    integer(c_int64_t) :: bytes = 0
  end type

  interface
    ! Lets pending operations finish, and leaves the job.
    subroutine sennit_leave(job) bind(c, name="sennit_fortran_leave")
      import
      type(sennit_job), intent(inout) :: job
    end subroutine

    ! Ranks are numbered from 0.
    integer(c_int) function sennit_rank(job) bind(c, name="sennit_fortran_rank")
      import
      type(sennit_job), intent(in) :: job
    end function

    integer(c_int) function sennit_size(job) bind(c, name="sennit_fortran_size")
      import
      type(sennit_job), intent(in) :: job
    end function

    subroutine sennit_deregister(region) bind(c, name="sennit_fortran_deregister")
      import
      type(sennit_region), intent(inout) :: region
    end subroutine

    subroutine sennit_fetch_add(job, to, remote, addend, before, error) bind(c, name="sennit_fortran_fetch_add")
      import
      type(sennit_job), intent(in) :: job
      integer(c_int), value :: to
      type(sennit_remote), intent(in) :: remote
      integer(c_int64_t), value :: addend
      integer(c_int64_t), intent(out) :: before
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! The collectives are of the whole job, and take contiguous data.
    subroutine sennit_barrier(job, error) bind(c, name="sennit_fortran_barrier")
      import
      type(sennit_job), intent(in) :: job
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! Waits so many seconds for replacements, or for ever if that is negative, and goes on without the missing.
    subroutine sennit_recover(job, seconds, error) bind(c, name="sennit_fortran_recover")
      import
      type(sennit_job), intent(in) :: job
      real(c_double), value :: seconds
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! Ends a surviving job. If it fails, recover and go on.
    subroutine sennit_finish(job, error) bind(c, name="sennit_fortran_finish")
      import
      type(sennit_job), intent(in) :: job
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! `copies` other ranks keep a copy of each rank's data. With a `folder`, each version whose number is a multiple of
    ! `disk_every`, which is 1 unless you give it, is also written there in the background.
    subroutine sennit_checkpoint_open(job, checkpoint, copies, folder, disk_every, error) &
        bind(c, name="sennit_fortran_checkpoint_open")
      import
      type(sennit_job), intent(in) :: job
      type(sennit_checkpoint), intent(out) :: checkpoint
      integer(c_int), value :: copies
      character(kind=c_char, len=*), intent(in), optional :: folder
      integer(c_int), intent(in), optional :: disk_every
      integer(c_int), intent(out), optional :: error
    end subroutine

    subroutine sennit_checkpoint_save(checkpoint, version, error) bind(c, name="sennit_fortran_checkpoint_save")
      import
      type(sennit_checkpoint), intent(in) :: checkpoint
      integer(c_int64_t), intent(out), optional :: version
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! Waits until the latest version is durable on disk.
    subroutine sennit_checkpoint_flush(checkpoint, version, error) bind(c, name="sennit_fortran_checkpoint_flush")
      import
      type(sennit_checkpoint), intent(in) :: checkpoint
      integer(c_int64_t), intent(out), optional :: version
      integer(c_int), intent(out), optional :: error
    end subroutine

    subroutine sennit_checkpoint_close(checkpoint) bind(c, name="sennit_fortran_checkpoint_close")
      import
      type(sennit_checkpoint), intent(inout) :: checkpoint
    end subroutine
  end interface

  include "array_calls.inc"

  interface sennit_receive
    module procedure receive_now, receive_later
  end interface
  interface sennit_read
    module procedure read_now, read_later
  end interface
  private :: receive_now, receive_later, read_now, read_later, is_in_place, bits_of
  private :: unchecked_receive, unchecked_read, unchecked_register, unchecked_checkpoint_add

contains

  ! With `surviving`, the job goes on when ranks fail, once the others have called `sennit_recover`.
  subroutine sennit_join(job, surviving, error)
    type(sennit_job), intent(out) :: job
    logical, intent(in), optional :: surviving
    integer(c_int), intent(out), optional :: error
    logical(c_bool) :: survives
    interface
      subroutine join_job(job, surviving, error) bind(c, name="sennit_fortran_join")
        import
        type(sennit_job), intent(out) :: job
        logical(c_bool), value :: surviving
        integer(c_int), intent(out), optional :: error
      end subroutine
    end interface
    survives = .false.
    if (present(surviving)) survives = logical(surviving, c_bool)
    call join_job(job, survives, error)
  end subroutine

  ! A send ends only once its data is in the matching receive's buffer, so post receives first.
  subroutine sennit_send(job, to, tag, data, request, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    integer(c_int), value :: tag
    type(*), intent(in), asynchronous, target :: data(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(data, 1, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error) == 0) return
    end if
    call sennit_c_send(job, to, tag, data, request, error)
  end subroutine

  ! `completion` is set only if there is no `request`.
  subroutine receive_now(job, from, tag, buffer, completion, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    integer(c_int), value :: tag
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(sennit_completion), intent(out), optional :: completion
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(buffer, 0, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error) == 0) return
    end if
    call unchecked_receive(job, from, tag, buffer, completion=completion, error=error)
  end subroutine

  subroutine receive_later(job, from, tag, buffer, request, completion, error)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    integer(c_int), value :: tag
    class(*), intent(inout), asynchronous, target :: buffer(..)
    type(sennit_request), intent(inout) :: request
    type(sennit_completion), intent(out), optional :: completion
    integer(c_int), intent(out), optional :: error
    if (is_in_place(buffer, bits_of(buffer), error)) &
      call unchecked_receive(job, from, tag, buffer, request, completion, error)
  end subroutine

  subroutine unchecked_receive(job, from, tag, buffer, request, completion, error)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    integer(c_int), value :: tag
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(sennit_request), intent(out), optional :: request
    type(sennit_completion), intent(out), optional :: completion
    integer(c_int), intent(out), optional :: error
    call sennit_c_receive(job, from, tag, buffer, request, completion, error)
  end subroutine

  ! Waits for a request, or all of an array, and gives the first error. An unused one counts as a success.
  subroutine sennit_wait(requests, completions, error)
    type(sennit_request), intent(inout) :: requests(..)
    type(sennit_completion), intent(inout), optional :: completions(..)
    integer(c_int), intent(out), optional :: error
    call sennit_c_wait(requests, completions, error)
  end subroutine

  ! Opens a contiguous array to peers that have `remote`. It must be VOLATILE or ASYNCHRONOUS, and stay allocated
  ! until `sennit_deregister`.
  subroutine sennit_register(job, array, region, remote, error)
    type(sennit_job), intent(in) :: job
    class(*), intent(inout), asynchronous, target :: array(..)
    type(sennit_region), intent(out) :: region
    type(sennit_remote), intent(out) :: remote
    integer(c_int), intent(out), optional :: error
    if (is_in_place(array, bits_of(array), error)) &
      call unchecked_register(job, array, region, remote, error)
  end subroutine

  subroutine unchecked_register(job, array, region, remote, error)
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), asynchronous, target :: array(..)
    type(sennit_region), intent(out) :: region
    type(sennit_remote), intent(out) :: remote
    integer(c_int), intent(out), optional :: error
    call sennit_c_register(job, array, region, remote, error)
  end subroutine

  ! In a read, write or accumulate the remote elements are contiguous, unless you name them by a `section` of an `array`
  ! of your own that has the shape of the peer's. Neither of those is touched.
  subroutine read_now(job, from, remote, buffer, section, array, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    type(sennit_remote), intent(in) :: remote
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(buffer, 0, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error, section) == 0) return
    end if
    call unchecked_read(job, from, remote, buffer, section, array, error=error)
  end subroutine

  subroutine read_later(job, from, remote, buffer, section, array, request, error)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    type(sennit_remote), intent(in) :: remote
    class(*), intent(inout), asynchronous, target :: buffer(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(inout) :: request
    integer(c_int), intent(out), optional :: error
    if (is_in_place(buffer, bits_of(buffer), error)) &
      call unchecked_read(job, from, remote, buffer, section, array, request, error)
  end subroutine

  subroutine unchecked_read(job, from, remote, buffer, section, array, request, error)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: from
    type(sennit_remote), intent(in) :: remote
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    call sennit_c_read(job, from, remote, buffer, section, array, request, error)
  end subroutine

  subroutine sennit_write(job, to, remote, data, section, array, request, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    type(sennit_remote), intent(in) :: remote
    type(*), intent(in), asynchronous, target :: data(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(data, 1, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error, section) == 0) return
    end if
    call sennit_c_write(job, to, remote, data, section, array, request, error)
  end subroutine

  ! `op` is SENNIT_SUM unless you give it. `once` is a tally, an integer(8) of that peer's which starts at 0.
  ! Accumulates that name it together update each element at most once. It counts a complex number as two.
  subroutine sennit_accumulate(job, to, remote, data, op, once, section, array, request, error)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    type(sennit_remote), intent(in) :: remote
    type(*), intent(in), asynchronous, target :: data(..)
    integer(c_int), intent(in), optional :: op
    type(sennit_remote), intent(in), optional :: once
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    call sennit_c_accumulate(job, to, remote, data, op, once, section, array, request, error)
  end subroutine

  subroutine sennit_broadcast(job, values, root, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), target :: values(..)
    integer(c_int), value :: root
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(values, 0, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error) == 0) return
    end if
    call sennit_c_broadcast(job, values, root, error)
  end subroutine

  subroutine sennit_all_reduce(job, values, op, error)
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), target :: values(..)
    integer(c_int), value :: op
    integer(c_int), intent(out), optional :: error
    call sennit_c_all_reduce(job, values, op, error)
  end subroutine

  subroutine sennit_all_gather(job, mine, all, error, unused_1, unused_2)
    type(sennit_job), intent(in) :: job
    type(*), intent(in), target :: mine(..)
    type(*), intent(inout), target :: all(..)
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(mine, 1, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error, all) == 0) return
    end if
    call sennit_c_all_gather(job, mine, all, error)
  end subroutine

  ! Adds contiguous data to what is saved and restored. It must be VOLATILE, and stay allocated.
  subroutine sennit_checkpoint_add(checkpoint, name, array, error)
    type(sennit_checkpoint), intent(in) :: checkpoint
    character(kind=c_char, len=*), intent(in) :: name
    class(*), intent(inout), asynchronous, target :: array(..)
    integer(c_int), intent(out), optional :: error
    if (is_in_place(array, bits_of(array), error)) &
      call unchecked_checkpoint_add(checkpoint, name, array, error)
  end subroutine

  subroutine unchecked_checkpoint_add(checkpoint, name, array, error)
    type(sennit_checkpoint), intent(in) :: checkpoint
    character(kind=c_char, len=*), intent(in) :: name
    type(*), intent(inout), asynchronous, target :: array(..)
    integer(c_int), intent(out), optional :: error
    call sennit_c_checkpoint_add(checkpoint, name, array, error)
  end subroutine

  ! `version` is 0 if nothing was ever saved. A part is what one rank saved. `part` is the one that this rank got, or -1
  ! if the job has grown and none was left for it. `inherited` are those of ranks that are gone, which fall to this one.
  ! The restore fails in a larger job without `part` and in a smaller one without `inherited`, and so do later saves.
  subroutine sennit_checkpoint_restore(checkpoint, version, error, part, inherited)
    type(sennit_checkpoint), intent(in) :: checkpoint
    integer(c_int64_t), intent(out), optional :: version
    integer(c_int), intent(out), optional :: error, part
    integer(c_int), allocatable, intent(out), optional :: inherited(:)
    integer(c_int), pointer :: parts(:)
    integer(c_int) :: count, failure
    type(c_ptr) :: first
    call sennit_c_checkpoint_restore(checkpoint, version, part, logical(present(inherited), c_bool), first, count, error)
    if (.not. present(inherited)) return
    allocate (inherited(count), stat=failure)  ! The compiler's own message would hold this file's path.
    if (failure /= 0) error stop "sennit: out of memory"
    if (count == 0) return
    call c_f_pointer(first, parts, [count])
    inherited(:) = parts
  end subroutine

  ! After a restore, copies a variable of an inherited part into an array of the same size.
  subroutine sennit_checkpoint_read(checkpoint, part, name, array, error, unused_1, unused_2)
    type(sennit_checkpoint), intent(in) :: checkpoint
    integer(c_int), value :: part
    character(kind=c_char, len=*), intent(in) :: name
    type(*), intent(inout) :: array(..)
    integer(c_int), intent(out), optional :: error
    character(len=*), intent(in), optional :: unused_1, unused_2
    if (IS_GFORTRAN) then
      if (sennit_gfortran_mend_text(array, 0, [len(unused_1, c_size_t), len(unused_2, c_size_t)], &
                                    error) == 0) return
    end if
    call sennit_c_checkpoint_read(checkpoint, part, name, array, error)
  end subroutine

  ! The size of an element. Outside `select type`, gfortran gives that of one character for text.
  integer(c_int64_t) function bits_of(array)
    class(*), intent(in) :: array(..)
    bits_of = storage_size(array, c_int64_t)
    select rank (array)
    rank (0)
      select type (array)
      type is (character(len=*))
        bits_of = 8 * len(array, c_int64_t)
      end select
    end select
  end function

  ! Whether `array`, whose elements have so many bits, describes the memory that the caller named. If not, the call fails.
  logical function is_in_place(array, bits, error)
    type(*), intent(in) :: array(..)
    integer(c_int64_t), intent(in) :: bits
    integer(c_int), intent(out), optional :: error
    is_in_place = .true.
    if (IS_GFORTRAN) is_in_place = sennit_gfortran_check_place(array, bits, error) /= 0
  end function

  ! The calling thread's latest failure: cause, peer and remedy.
  function sennit_last_error() result(text)
    character(len=:), allocatable :: text
    character(len=2000) :: padded
    interface
      subroutine copy_last_error(text) bind(c, name="sennit_fortran_last_error")
        import
        character(kind=c_char, len=*), intent(out) :: text
      end subroutine
    end interface
    call copy_last_error(padded)
    text = trim(padded)
  end function

  ! Whether the error blames a peer and not the caller. Only these can be mended by `sennit_recover`.
  pure logical function sennit_is_peer_failure(error)
    integer(c_int), intent(in) :: error
    interface
      pure integer(c_int) function peer_failure_flag(error) bind(c, name="sennit_fortran_blames_peer")
        import
        integer(c_int), value :: error
      end function
    end interface
    sennit_is_peer_failure = peer_failure_flag(error) /= 0
  end function
end module
