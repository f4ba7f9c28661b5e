// quitter [FILE]: takes a job and leaves without an ack. With FILE, it first writes the job to a
// stream that is flushed only after the queue has closed.

#include <fstream>
#include <perdure/perdure.hpp>

int main(int argc, char** argv) {
  std::ofstream log;
  if (argc > 1) log.open(argv[1], std::ios::app);
  const auto jobs = perdure::Queue::open("queue-0", "jobs").value();
  log << jobs.take().value().body();
  return 1;
}
