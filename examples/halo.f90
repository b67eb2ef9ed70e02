! Heat spreads through a periodic grid that is cut along x. A face of one x is strided, and travels as an array section.
! Every rank then adds the sums over its slab to rank 0's map. Any number of ranks gives the same: sennit run -n 4 halo
program halo
  use sennit
  implicit none (type, external)
  integer, parameter :: n = 48, steps = 40
  type(sennit_job) :: job
  type(sennit_request) :: requests(4)
  type(sennit_region) :: region
  type(sennit_remote) :: remote
  integer, allocatable, asynchronous :: u(:, :, :)
  integer, allocatable :: v(:, :, :)
  integer, asynchronous :: map(n, n)
  integer :: rank, ranks, left, right, first, last, step, x

  call sennit_join(job)
  rank = sennit_rank(job)
  ranks = sennit_size(job)
  if (ranks > n) error stop "there are more ranks than planes"
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  first = rank * n / ranks + 1
  last = (rank + 1) * n / ranks
  allocate (u(first - 1:last + 1, n, n), v(first:last, n, n), source=0)
  do x = first, last
    u(x, x, n / 2:) = 100000 * x
  end do

  do step = 1, steps
    call sennit_receive(job, left, 1, u(first - 1, :, :), requests(1))
    call sennit_receive(job, right, 2, u(last + 1, :, :), requests(2))
    call sennit_send(job, right, 1, u(last, :, :), requests(3))
    call sennit_send(job, left, 2, u(first, :, :), requests(4))
    call sennit_wait(requests)
    v(:, :, :) = u(first:last, :, :)
    u(first:last, :, :) = (2 * v + u(first - 1:last - 1, :, :) + u(first + 1:last + 1, :, :) &
                           + cshift(v, 1, 2) + cshift(v, -1, 2) + cshift(v, 1, 3) + cshift(v, -1, 3)) / 8
  end do

  map = 0
  if (rank == 0) call sennit_register(job, map, region, remote)
  call sennit_broadcast(job, remote, 0)
  call sennit_accumulate(job, 0, remote, sum(u(first:last, :, :), 1))
  call sennit_barrier(job)
  if (rank == 0) print "(a, i0, a, i0)", "the hottest column has ", maxval(map), ", and the coldest ", minval(map)
  call sennit_deregister(region)
  call sennit_leave(job)
end program
