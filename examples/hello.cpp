// sennit run -n 2 -- hello
#include <iostream>
#include <sennit/sennit.hpp>

int main() {
  sennit::Job job = sennit::Job::join();
  const sennit::Tag tag = 42;
  std::string text = "hello, rank 1";

  if (job.rank() == 0) {
    job.endpoint().send(sennit::Peer(1), tag, text).check();
    job.queue().next()->check();  // the bytes are now in rank 1's buffer
  } else if (job.rank() == 1) {
    std::string buffer(64, ' ');
    job.endpoint().receive(sennit::Peer(0), tag, buffer).check();
    buffer.resize(job.queue().next()->check().size);
    std::cout << "rank 1 got: " << buffer << '\n';
  }
}
