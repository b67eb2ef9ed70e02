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
  ! The exit status of a job that is saved but unfinished, and must be run again.
  integer(c_int), parameter :: SENNIT_EXIT_RUN_AGAIN = 75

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

    ! A collective: whether a rank has had notice, or the job could grow. If so, save, resize and recover.
    subroutine sennit_should_resize(job, answer, error) bind(c, name="sennit_fortran_should_resize")
      import
      type(sennit_job), intent(in) :: job
      logical(c_bool), intent(out) :: answer
      integer(c_int), intent(out), optional :: error
    end subroutine

    subroutine sennit_resize(job, error) bind(c, name="sennit_fortran_resize")
      import
      type(sennit_job), intent(in) :: job
      integer(c_int), intent(out), optional :: error
    end subroutine

    ! Whether this process has left the job on notice, in `sennit_recover`, and should exit.
    logical(c_bool) function sennit_has_left(job) bind(c, name="sennit_fortran_has_left")
      import
      type(sennit_job), intent(in) :: job
    end function

    ! The status with which this process should exit. The library puts it in place of a 0.
    integer(c_int) function sennit_exit_status() bind(c, name="sennit_fortran_exit_status")
      import
    end function

    ! Ends a surviving job. If it fails, recover and go on.
    subroutine sennit_finish(job, error) bind(c, name="sennit_fortran_finish")
      import
      type(sennit_job), intent(in) :: job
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

  ! Programs call each procedure NAME_any by the generic name sennit_NAME. The arguments of `sennit_register`,
  ! `sennit_checkpoint_add`, and a receive or read with a request are those of sennit_c_NAME, in array_calls.inc.
  include "generics.inc"
  private :: is_exact, is_integer, is_remote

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
  subroutine send_any(job, to, tag, data, request, error)
    type(sennit_job), intent(in) :: job
    class(*), intent(in) :: to, tag
    type(*), intent(in), asynchronous, target :: data(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number, label
    if (.not. is_integer(to, number, error)) return
    if (.not. is_integer(tag, label, error)) return
    if (is_exact(data, error)) call sennit_c_send(job, number, label, data, request, error)
  end subroutine

  ! `completion` is set only if there is no `request`.
  subroutine receive_any(job, from, tag, buffer, completion, error)
    type(sennit_job), intent(in) :: job
    class(*), intent(in) :: from, tag
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(sennit_completion), intent(out), optional :: completion
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number, label
    if (.not. is_integer(from, number, error)) return
    if (.not. is_integer(tag, label, error)) return
    if (is_exact(buffer, error)) call sennit_c_receive(job, number, label, buffer, completion=completion, error=error)
  end subroutine

  ! Waits for a request, or all of an array, and gives the first error. An unused one counts as a success.
  subroutine sennit_wait(requests, completions, error)
    type(sennit_request), intent(inout) :: requests(..)
    type(sennit_completion), intent(inout), optional :: completions(..)
    integer(c_int), intent(out), optional :: error
    call sennit_c_wait(requests, completions, error)
  end subroutine

  ! In a read, write or accumulate the remote elements are contiguous, unless you name them by a `section` of an `array`
  ! of your own that has the shape of the peer's. Neither of those is touched.
  subroutine read_any(job, from, remote, buffer, section, array, error)
    type(sennit_job), intent(in) :: job
    class(*), intent(in) :: from, remote
    type(*), intent(inout), asynchronous, target :: buffer(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number
    type(sennit_remote) :: place
    if (.not. is_integer(from, number, error)) return
    if (.not. is_remote(remote, place, error)) return
    if (.not. is_exact(section, error, array)) return
    if (is_exact(buffer, error)) call sennit_c_read(job, number, place, buffer, section, array, error=error)
  end subroutine

  subroutine write_any(job, to, remote, data, section, array, request, error)
    type(sennit_job), intent(in) :: job
    class(*), intent(in) :: to, remote
    type(*), intent(in), asynchronous, target :: data(..)
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number
    type(sennit_remote) :: place
    if (.not. is_integer(to, number, error)) return
    if (.not. is_remote(remote, place, error)) return
    if (.not. is_exact(section, error, array)) return
    if (is_exact(data, error)) call sennit_c_write(job, number, place, data, section, array, request, error)
  end subroutine

  ! `op` is SENNIT_SUM unless you give it. `once` is a tally, an integer(8) of that peer's which starts at 0.
  ! Accumulates that name it together update each element at most once. It counts a complex number as two.
  ! It needs `digest`, a second integer(8) there, by which other values are refused while the tally is part way, or else
  ! `values_may_differ=.true.`.
  subroutine sennit_accumulate(job, to, remote, data, op, once, section, array, request, error, digest, values_may_differ)
    type(sennit_job), intent(in) :: job
    integer(c_int), value :: to
    type(sennit_remote), intent(in) :: remote
    type(*), intent(in), asynchronous, target :: data(..)
    integer(c_int), intent(in), optional :: op
    type(sennit_remote), intent(in), optional :: once, digest
    logical, intent(in), optional :: values_may_differ
    logical(c_bool) :: differs
    type(*), intent(in), optional, target :: section(..), array(..)
    type(sennit_request), intent(out), optional :: request
    integer(c_int), intent(out), optional :: error
    if (.not. is_exact(section, error)) return
    if (.not. is_exact(data, error)) return
    differs = .false.
    if (present(values_may_differ)) differs = values_may_differ
    call sennit_c_accumulate(job, to, remote, data, op, once, section, array, request, error, digest, differs)
  end subroutine

  subroutine broadcast_any(job, values, root, error)
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), target :: values(..)
    class(*), intent(in) :: root
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number
    if (.not. is_integer(root, number, error)) return
    if (is_exact(values, error)) call sennit_c_broadcast(job, values, number, error)
  end subroutine

  subroutine sennit_all_reduce(job, values, op, error)
    type(sennit_job), intent(in) :: job
    type(*), intent(inout), target :: values(..)
    integer(c_int), value :: op
    integer(c_int), intent(out), optional :: error
    if (is_exact(values, error)) call sennit_c_all_reduce(job, values, op, error)
  end subroutine

  subroutine all_gather_any(job, mine, all, error)
    type(sennit_job), intent(in) :: job
    type(*), intent(in), target :: mine(..)
    type(*), intent(inout), target :: all(..)
    integer(c_int), intent(out), optional :: error
    if (.not. is_exact(mine, error)) return
    if (is_exact(all, error)) call sennit_c_all_gather(job, mine, all, error)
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

  ! `copies` other ranks keep a copy of each rank's data. With a `folder`, each version whose number is a multiple of
  ! `disk_every`, which is 1 unless you give it, is also written there in the background. The last two are as in
  ! sennit/checkpoint.hpp.
  subroutine sennit_checkpoint_open(job, checkpoint, copies, folder, disk_every, error, may_start_fresh, may_lack_disks)
    type(sennit_job), intent(in) :: job
    type(sennit_checkpoint), intent(out) :: checkpoint
    integer(c_int), value :: copies
    character(kind=c_char, len=*), intent(in), optional :: folder
    integer(c_int), intent(in), optional :: disk_every
    integer(c_int), intent(out), optional :: error
    logical, intent(in), optional :: may_start_fresh, may_lack_disks
    logical(c_bool) :: fresh, lacks
    interface
      subroutine open_it(job, checkpoint, copies, folder, disk_every, error, fresh, lacks) &
          bind(c, name="sennit_fortran_checkpoint_open")
        import
        type(sennit_job), intent(in) :: job
        type(sennit_checkpoint), intent(out) :: checkpoint
        integer(c_int), value :: copies
        character(kind=c_char), intent(in) :: folder(*)
        integer(c_int), intent(in), optional :: disk_every
        integer(c_int), intent(out), optional :: error
        logical(c_bool), value :: fresh, lacks
      end subroutine
    end interface
    fresh = .false.
    lacks = .false.
    if (present(may_start_fresh)) fresh = may_start_fresh
    if (present(may_lack_disks)) lacks = may_lack_disks
    if (present(folder)) then
      call open_it(job, checkpoint, copies, trim(folder) // c_null_char, disk_every, error, fresh, lacks)
    else
      call open_it(job, checkpoint, copies, c_null_char, disk_every, error, fresh, lacks)
    end if
  end subroutine

  ! After a restore, copies a variable of an inherited part into an array of the same size.
  subroutine checkpoint_read_any(checkpoint, part, name, array, error)
    type(sennit_checkpoint), intent(in) :: checkpoint
    class(*), intent(in) :: part, name
    type(*), intent(inout) :: array(..)
    integer(c_int), intent(out), optional :: error
    integer(c_int) :: number
    if (.not. is_integer(part, number, error)) return
    select type (name)
    type is (character(*, c_char))
      if (is_exact(array, error)) call sennit_c_checkpoint_read(checkpoint, number, name, array, error)
    class default
      call sennit_c_refuse("a variable's name must be a text" // c_null_char, error)
    end select
  end subroutine

  ! Some procedures take an argument as `class(*)`, since gfortran would else find them ambiguous with those for scalars.
  logical function is_integer(given, number, error)
    class(*), intent(in) :: given
    integer(c_int), intent(out) :: number
    integer(c_int), intent(out), optional :: error
    is_integer = .false.
    select type (given)
    type is (integer(c_int))
      number = given
      is_integer = .true.
    class default
      call sennit_c_refuse("a rank, a tag or a part must be a default integer" // c_null_char, error)
    end select
  end function

  ! `select type` cannot name a type with `bind(c)`.
  logical function is_remote(given, remote, error)
    class(*), intent(in) :: given
    type(sennit_remote), intent(out) :: remote
    integer(c_int), intent(out), optional :: error
    is_remote = has_type_of(remote)
    if (is_remote) remote = transfer(given, remote)
    if (.not. is_remote) call sennit_c_refuse("`remote` must be a sennit_remote" // c_null_char, error)
  contains
    logical function has_type_of(other)
      class(*), intent(in) :: other
      has_type_of = same_type_as(given, other)
    end function
  end function

  ! Whether `data` describes the memory that the caller named. If not, the call fails. A section comes with its `array`.
  logical function is_exact(data, error, array)
    type(*), intent(in), optional, target :: data(..), array(..)
    integer(c_int), intent(out), optional :: error
    is_exact = .true.
    if (IS_GFORTRAN .and. present(data)) is_exact = sennit_gfortran_is_exact(data, error, array) /= 0
  end function

  include "specifics.inc"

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
