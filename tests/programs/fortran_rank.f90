! Two ranks try every procedure of the module. With the argument "unchecked" it makes a mistake that has no `error`,
! with "survive" rank 1 dies once, and with "disk" it counts its runs in the folder "saved". With "sum" and "parts" any
! number of ranks add to a total there, the first without asking for the parts. "components", "pointers",
! "derived", "expressions" and "text" try the arguments that the compiler passes in ways of its own.
program fortran_rank
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use sennit
  implicit none (type, external)
  type cell
    integer :: p, vx, vz
  end type
  type(sennit_job) :: job
  integer :: rank, other
  character(len=16) :: mode

  call get_command_argument(1, mode)
  call sennit_join(job, surviving=mode == "survive" .or. mode == "leave")
  rank = sennit_rank(job)
  other = 1 - rank
  if (mode == "unchecked") call sennit_send(job, 7, 1, rank)
  if (mode == "survive") then
    call survive
  else if (mode == "leave") then
    if (rank == 1) call execute_command_line("kill -KILL $PPID")  ! So the `finish` within `sennit_leave` fails.
  else if (mode == "disk") then
    call count_runs
  else if (mode == "sum" .or. mode == "parts") then
    call add_up
  else if (mode == "components") then
    call components
  else if (mode == "pointers") then
    call pointers
  else if (mode == "expressions") then
    call expressions
  else if (mode == "derived") then
    call derived_types
  else if (mode == "text") then
    call scalar_text
  else
    call messages
    call remote_memory
    call mistakes
  end if
  call sennit_leave(job)
  print "(a)", "ok"

contains

  subroutine check(condition, what)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: what
    if (.not. condition) error stop what
  end subroutine

  function grid(owner)
    integer, intent(in) :: owner
    real(real64) :: grid(20, 30, 40)
    integer :: i
    grid = reshape([(i + 100000 * owner, i = 1, size(grid))], shape(grid))
  end function

  logical function same(a, b)
    real(real64), intent(in) :: a(:, :, :), b(:, :, :)
    same = maxval(abs(a - b)) <= 0
  end function

  subroutine messages
    real(real64), allocatable, asynchronous :: u(:, :, :), expected(:, :, :), theirs(:, :, :)
    type(sennit_request) :: requests(3)
    type(sennit_completion) :: done(3)
    character(len=5) :: words(3)
    allocate (u, expected, source=grid(rank))
    allocate (theirs, source=grid(other))
    call sennit_receive(job, SENNIT_ANY_PEER, 5, u(1:4, 30:1:-1, :), requests(1))
    call sennit_send(job, other, 5, u(13:19:2, :, :), requests(2))
    call sennit_wait(requests, done)
    expected(1:4, 30:1:-1, :) = theirs(13:19:2, :, :)
    call check(same(u, expected), "a section was not received")
    call check(done(1)%peer == other .and. done(1)%tag == 5 .and. done(1)%bytes == 4 * 30 * 40 * 8, "a wrong completion")

    words = ["one  ", "two  ", "three"]
    if (rank == 0) call sennit_c_send(job, 1, -1, words(3:1:-2))
    if (rank == 1) call sennit_c_receive(job, 0, -1, words(1:2), completion=done(1))
    if (rank == 1) call check(words(1) == "three" .and. words(2) == "one" .and. done(1)%tag == -1, "text was not received")
    call sennit_receive(job, other, 6, u(2:1, :, :), requests(1))
    call sennit_send(job, other, 6, u(:, :, 5:1))
    call sennit_wait(requests(1))
  end subroutine

  subroutine remote_memory
    real(real64), allocatable, asynchronous :: u(:, :, :), expected(:, :, :), theirs(:, :, :)
    integer(int64), asynchronous :: counters(3)
    complex, asynchronous :: z(2)
    type(sennit_region) :: regions(3)
    type(sennit_remote) :: own(3), all(3, 0:1), counter
    integer(int64) :: before
    integer :: i
    allocate (u, expected, source=grid(rank))
    allocate (theirs, source=grid(other))
    counters = [0, 10, 0]
    z = (1, 2)
    call sennit_register(job, u, regions(1), own(1))
    call sennit_register(job, counters, regions(2), own(2))
    call sennit_register(job, z, regions(3), own(3))
    call sennit_all_gather(job, own, all)
    call sennit_write(job, other, all(1, other), u(10, :, :), section=u(1, :, :), array=u)
    call sennit_read(job, other, all(1, other), u(2, :, :), section=u(11, :, :), array=u)
    do i = 1, 2
      call sennit_accumulate(job, other, all(1, other), u(12:13, 7, :), once=all(2, other), &
                             digest=sennit_remote(all(2, other)%key, 16), section=u(3:4, 1, :), array=u)
    end do
    call sennit_accumulate(job, other, all(1, other), u(12:13, 8, :), once=all(2, other), &
                           values_may_differ=.true., section=u(3:4, 1, :), array=u)
    call sennit_accumulate(job, other, all(1, other), u(12:13, 8, :), once=all(2, other), error=i)
    call check(i /= 0, "a tally without a digest was accepted")
    call sennit_accumulate(job, other, all(1, other), u(14, :, 1), SENNIT_MAX, section=u(5, :, 1), array=u)
    call sennit_accumulate(job, other, all(3, other), [(3, 4), (5, 6)])
    counter = sennit_remote(all(2, other)%key, 8)
    call sennit_fetch_add(job, other, counter, 5_int64, before)
    call sennit_barrier(job)
    expected(1:2, :, :) = theirs(10:11, :, :)
    expected(3:4, 1, :) = expected(3:4, 1, :) + theirs(12:13, 7, :)
    expected(5, :, 1) = max(expected(5, :, 1), theirs(14, :, 1))
    call check(same(u, expected), "remote memory is wrong")
    call check(counters(1) == 80 .and. counters(2) == 15 .and. before == 10, "the counters are wrong")
    call check(counters(3) /= 0, "the tally has no digest")
    call sennit_all_reduce(job, z, SENNIT_SUM)
    call check(maxval(abs(z - [(8, 12), (12, 16)])) <= 0, "the complex numbers are wrong")
    do i = 1, 3
      call sennit_deregister(regions(i))
    end do
  end subroutine

  subroutine mistakes
    integer :: a(10), b(10), error
    type(sennit_job) :: unjoined
    type(sennit_remote) :: nowhere
    a = 0
    b = 0
    call sennit_all_reduce(job, a(::2), SENNIT_SUM, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a section was reduced")
    call check(index(sennit_last_error(), "contiguous") > 0, "the cause is not given")
    call sennit_write(job, other, nowhere, a(1:2), section=b(1:2), array=a, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a foreign section was taken")
    call sennit_accumulate(job, other, nowhere, [.true.], error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "logicals were added")
    call sennit_write(job, other, nowhere, [1.0, 2.0], section=a(1:2), array=a, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "reals were written to integers")
    call sennit_all_gather(job, 1.0, a, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "reals were gathered in integers")
    call sennit_barrier(unjoined, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a job that was never joined had a barrier")
    call sennit_write(job, other, nowhere, a, error=error)
    call check(error == SENNIT_BAD_KEY .and. .not. sennit_is_peer_failure(error), "a write to nowhere was not refused")
    call sennit_barrier(job, error)
    call check(error == SENNIT_OK, "the barrier failed")
  end subroutine

  subroutine components
    type(cell), allocatable, asynchronous :: cells(:)
    type(sennit_request) :: request
    type(sennit_region) :: region
    type(sennit_remote) :: remote
    type(sennit_checkpoint) :: checkpoint
    integer :: i, error
    allocate (cells(4))
    cells(:) = [(cell(i, 10 * i * other, 100 * i), i = 1, 4)]
    do i = 1, 2
      if (rank == 0) call sennit_send(job, 1, 1, cells%vx)
      if (rank == 1) call sennit_receive(job, 0, 1, cells%vx)
    end do
    call sennit_all_reduce(job, cells%vz, SENNIT_SUM)
    call sennit_receive(job, other, 1, cells%vx, request, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a request would fill a component")
    call sennit_read(job, other, remote, cells%vx, request=request, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a read's request would fill a component")
    call sennit_register(job, cells%vx, region, remote, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a component was registered")
    call sennit_checkpoint_open(job, checkpoint, 1)
    call sennit_checkpoint_add(checkpoint, "vx", cells%vx, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a component was added to a checkpoint")
    call sennit_checkpoint_close(checkpoint)
    call check(all(transfer(cells, [0]) == [(i, 10 * i, 200 * i, i = 1, 4)]), "the cells are wrong")
  end subroutine

  subroutine pointers
    type(cell), target :: cells(5)
    integer, pointer :: speeds(:)
    type(sennit_request) :: request
    integer :: i, error
    cells = [(cell(i, 10 * i, 100 * i), i = 1, 5)]
    speeds => cells%vx
    if (rank == 0) call sennit_send(job, 1, 1, speeds(2:4))
    if (rank == 1) call sennit_receive(job, 0, 1, speeds(3:5))
    if (rank == 1) call check(all(cells%vx == [10, 20, 20, 30, 40]), "other elements were sent or received")
    call sennit_receive(job, other, 1, speeds(2:4), request, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a request would fill other elements")
    call send_section(speeds)
  end subroutine

  ! Here the compiler cannot see that this points to a component, and so makes no copy.
  subroutine send_section(speeds)
    integer, pointer, intent(in) :: speeds(:)
    type(sennit_request) :: request
    integer :: got(2), error
    call sennit_send(job, rank, 2, speeds(2:3), request, error)
    if (error == SENNIT_INVALID_ARGUMENT) return
    call sennit_receive(job, rank, 2, got)
    call sennit_wait(request)
    call check(got(1) == speeds(2) .and. got(2) == speeds(3), "a section of a dummy pointer sent other elements")
  end subroutine

  subroutine derived_types
    type box
      integer :: label
      type(cell) :: inner
    end type
    type(cell), volatile :: row(4)
    type(cell), allocatable, volatile :: grid(:, :)
    type(box), target :: boxes(4)
    type(cell), pointer :: inners(:)
    type(sennit_request) :: request
    type(sennit_region) :: region
    type(sennit_remote) :: remote, remotes(0:1)
    type(sennit_checkpoint) :: checkpoint
    integer :: i, error
    row = [(cell(i, rank, 0), i = 1, 4)]
    allocate (grid(0:1, 4), source=cell(0, 0, 0))
    call sennit_checkpoint_open(job, checkpoint, 1)
    call sennit_checkpoint_add(checkpoint, "row", row)
    call sennit_checkpoint_add(checkpoint, "grid", grid)
    call sennit_register(job, row, region, remote)
    call sennit_all_gather(job, remote, remotes)
    call sennit_read(job, other, remotes(other), grid(1, :), request=request)
    call sennit_wait(request)
    call sennit_receive(job, other, 1, grid(0, 4:1:-1), request)
    call sennit_send(job, other, 1, row)
    call sennit_wait(request)
    call sennit_deregister(region)
    call sennit_checkpoint_save(checkpoint)
    grid = cell(0, 0, 0)
    row = cell(0, 0, 0)
    call sennit_checkpoint_restore(checkpoint)
    call check(all(transfer(row, [0]) == [(i, rank, 0, i = 1, 4)]), "the row is wrong")
    call check(all(transfer(grid, [0]) == [(5 - i, other, 0, i, other, 0, i = 1, 4)]), "the grid is wrong")
    call sennit_checkpoint_add(checkpoint, "inner", boxes%inner, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a component of a derived type was added")
    inners => boxes%inner
    call sennit_checkpoint_add(checkpoint, "inner", inners, error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a pointer to a component was added")
    call sennit_receive(job, other, 1, inners(2:3), request, error=error)
    call check(error == SENNIT_INVALID_ARGUMENT, "a request would fill other elements")
    call sennit_checkpoint_close(checkpoint)
  end subroutine

  subroutine scalar_text
    character(len=6), asynchronous :: word
    character(kind=4, len=4), asynchronous :: wide, both(0:1)
    type(sennit_request) :: request
    type(sennit_completion) :: done
    type(sennit_region) :: region
    type(sennit_remote) :: remote, remotes(0:1)
    word = merge("abcdef", "------", rank == 0)
    wide = merge(4_"wxyz", 4_"----", rank == 0)
    call sennit_broadcast(job, wide, 0)
    call share(word)
    call sennit_c_all_gather(job, wide, both)
    call check(word == "abcdef" .and. all(both == 4_"wxyz"), "the text did not arrive")
    call sennit_receive(job, other, 1, wide(1:2), request)
    call sennit_send(job, other, 1, both(0)(3:4))
    call sennit_wait(request)
    call check(wide == 4_"yzyz", "a wide substring did not arrive")
    call sennit_send(job, other, 1, "", request)
    call sennit_receive(job, other, 1, word(2:1), completion=done)
    call sennit_wait(request)
    call check(done%bytes == 0, "an empty text has bytes")
    call sennit_send(job, other, 1, 65_1, request)
    call sennit_receive(job, other, 1, word)
    call sennit_wait(request)
    call sennit_register(job, word, region, remote)
    call sennit_all_gather(job, remote, remotes)
    call sennit_write(job, other, remotes(other), "CD", section=word(3:4), array=word)
    call sennit_barrier(job)
    call sennit_deregister(region)
    call check(word == "AbCDef", "a byte or a substring was not written")
  end subroutine

  subroutine share(values)
    type(*), intent(inout) :: values(..)
    call sennit_broadcast(job, values, 0)
  end subroutine

  subroutine expressions
    integer, allocatable :: a(:), got(:), reused(:)
    character(len=5), asynchronous :: words(3), word
    type(cell), asynchronous :: one
    type(sennit_request) :: requests(4)
    allocate (a(10000), got(10000), source=1)
    call sennit_send(job, other, 1, 2 * a, requests(1))
    allocate (reused(10000), source=-1)
    call sennit_broadcast(job, reused, 0)
    call sennit_barrier(job)
    call sennit_receive(job, other, 1, got)
    call check(all(got == 2), "freed memory was sent")
    call sennit_c_receive(job, other, 2, words(1:3:2), requests(2))
    call sennit_receive(job, other, 2, word, requests(3))
    call sennit_receive(job, other, 2, one, requests(4))
    call sennit_send(job, other, 2, "firstthird")
    call sennit_send(job, other, 2, "alone")
    call sennit_send(job, other, 2, cell(1, 2, 3))
    call sennit_wait(requests)
    call check(words(3) == "third" .and. word == "alone" .and. one%vz == 3, "text or a scalar was not received")
    if (rank == 0) call sennit_send(job, 1, 3, trim(words(1)(1:1)) // "x")
    if (rank == 1) call sennit_receive(job, 0, 3, word(2:3))
    call sennit_broadcast(job, word(1:2), 1)
    call check(word == merge("afxne", "afone", rank == 1), "a substring has the wrong length")
  end subroutine

  subroutine add_up
    type(sennit_checkpoint) :: checkpoint
    integer, volatile :: mine
    integer, allocatable :: inherited(:)
    integer :: error, part, i, total
    mine = 0
    call sennit_checkpoint_open(job, checkpoint, 1, folder="saved")
    call sennit_checkpoint_add(checkpoint, "mine", mine)
    if (mode == "parts") then
      call sennit_checkpoint_restore(checkpoint, part=part, inherited=inherited)
      do i = 1, size(inherited)
        call sennit_checkpoint_read(checkpoint, inherited(i), "mine", total)
        mine = mine + total
      end do
    else
      call sennit_checkpoint_restore(checkpoint, error=error)
      if (error == SENNIT_INVALID_ARGUMENT) print "(a)", "refused"
    end if
    mine = mine + 1
    call sennit_checkpoint_save(checkpoint, error=error)
    if (error == SENNIT_OK) call sennit_checkpoint_flush(checkpoint)
    total = mine
    call sennit_all_reduce(job, total, SENNIT_SUM)
    if (error == SENNIT_OK .and. rank == 0) print "(i0)", total
    call sennit_checkpoint_close(checkpoint)
  end subroutine

  subroutine count_runs
    type(sennit_checkpoint) :: checkpoint
    integer, volatile :: runs
    runs = 0
    call sennit_checkpoint_open(job, checkpoint, 1, folder="saved  ", may_start_fresh=.true.)
    call sennit_checkpoint_add(checkpoint, "runs", runs)
    call sennit_checkpoint_restore(checkpoint)
    runs = runs + 1
    call sennit_checkpoint_save(checkpoint)
    call sennit_checkpoint_flush(checkpoint)
    print "(a, i0)", "run ", runs
    call sennit_checkpoint_close(checkpoint)
  end subroutine

  subroutine survive
    type(sennit_checkpoint) :: checkpoint
    integer, volatile :: step, total
    integer :: error, part
    logical :: has_restored
    integer(int64) :: version
    step = 0
    total = 0
    call sennit_checkpoint_open(job, checkpoint, 1)
    call sennit_checkpoint_add(checkpoint, "step", step)
    call sennit_checkpoint_add(checkpoint, "total   ", total)
    do
      call sennit_checkpoint_restore(checkpoint, version, error)
      has_restored = version /= 0
      do while (error == SENNIT_OK .and. step < 6)
        if (rank == 1 .and. step == 3 .and. .not. has_restored) call execute_command_line("kill -KILL $PPID")
        part = step + rank
        call sennit_all_reduce(job, part, SENNIT_SUM, error)
        step = step + 1
        total = total + part
        if (error == SENNIT_OK) call sennit_checkpoint_save(checkpoint, error=error)
      end do
      if (error == SENNIT_OK) call sennit_finish(job, error)
      if (error == SENNIT_OK) exit
      call check(sennit_is_peer_failure(error), sennit_last_error())
      call sennit_recover(job, -1.0_real64)
    end do
    call check(total == 36 .and. has_restored, "the total is wrong")
    call sennit_checkpoint_close(checkpoint)
  end subroutine
end program
