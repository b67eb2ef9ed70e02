# after_start COMMAND...: the command logs a view, and says whether it has all ranks. The first such view may show
# mostly how they joined, so this goes on to the next.
after_start() { within 30 "$@" && within 30 "$@"; }
# view_of HOSTS RANKS PROGRAM...: starts a job, and logs a view that has all its ranks.
view_of() {
  lab $1 clean
  machines $1 7000 90 -n $2 -- "${@:3}"
  control after_start sees "$2 ranks on $1 machines"
}
sees() { logged netlab on 0 sennit top --once; (($(count "$1") == 1)); }
