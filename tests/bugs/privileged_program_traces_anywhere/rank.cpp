// A job of one, with the default settings.
#include <sennit/sennit.hpp>

int main() try { sennit::Job::join(); } catch (const sennit::Error&) {
  return 1;
}
