// A surviving job that ends at once, in good order.
#include <sennit/sennit.hpp>

int main() { sennit::Job::join({.survive = true}).finish(); }
