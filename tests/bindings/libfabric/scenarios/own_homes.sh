# Two hosts that are given no key. A program that is compiled with own_home.c has no key file either.

. "$here/mpi.sh"
lab 2 clean
unset SENNIT_KEY
mkdir -m 700 home
export HOME=$tmp/home OMPI_MCA_mpi_yield_when_idle=1
as_by_ssh=1
cat >own_home.c <<END
#include <stdlib.h>
__attribute__((constructor)) static void move(void) { setenv("HOME", "$tmp", 1); }
END

# drop_udp PORTS: the second host takes no datagram at those ports.
drop_udp() {
  control netlab on 1 nft "table inet wall { chain in { type filter hook input priority 0; udp dport $1 drop; }; }"
}
