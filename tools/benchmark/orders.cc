// Enqueues jobs through a gateway on loopback, under random keys: see gateway.py.
//
// Usage: orders PORT TOKEN SECONDS CLIENTS RATE. With a rate above 0, requests are due at even
// times, and each takes any idle connection. It prints a line for each: the milliseconds from when
// it was due, and those that the gateway says that its call took.

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Line {
  int socket = -1;
  double due_s = 0;
  std::string received;
};

void require(bool condition, const std::string& complaint) {
  if (condition) return;
  std::fputs(complaint.c_str(), stderr);
  std::_Exit(1);
}

void open(Line& line, int port, int poller) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
  line.socket = ::socket(AF_INET, SOCK_STREAM, 0);
  require(::connect(line.socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
          "cannot connect");
  epoll_event event{EPOLLIN, {&line}};
  ::epoll_ctl(poller, EPOLL_CTL_ADD, line.socket, &event);
}

/// Whether the answer is whole.
bool receive(Line& line) {
  std::array<char, 4096> buffer;
  const ssize_t got = ::recv(line.socket, buffer.data(), buffer.size(), 0);
  require(got > 0, "the gateway has hung up");
  if (!line.received.append(buffer.data(), got).ends_with("}\n")) return false;
  require(line.received.starts_with("HTTP/1.1 201"), line.received);
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  require(argc == 6, "usage: orders PORT TOKEN SECONDS CLIENTS RATE");
  const std::string head =
      std::string("POST /v1/queues/queue-0/jobs/jobs HTTP/1.1\r\nHost: x\r\n") +
      "Content-Length: 100\r\nAuthorization: Bearer " + argv[2] + "\r\nIdempotency-Key: ";
  const double seconds = std::stod(argv[3]);
  const double rate = std::stod(argv[5]);
  const int poller = ::epoll_create1(0);
  std::vector<Line> lines(std::stoi(argv[4]));
  std::vector<Line*> idle;
  for (Line& line : lines) open(*idle.emplace_back(&line), std::stoi(argv[1]), poller);

  std::mt19937_64 random(std::random_device{}());
  const auto now = [began = Clock::now()] { return Seconds(Clock::now() - began).count(); };
  std::vector<std::pair<double, double>> times;
  for (double due_s = 0; now() < seconds;) {
    for (; !idle.empty() && due_s <= now(); due_s += rate > 0 ? 1 / rate : 0) {
      Line& line = *idle.back();
      idle.pop_back();
      line.due_s = rate > 0 ? due_s : now();
      line.received.clear();
      const std::string request = head + std::to_string(random()) + std::to_string(random()) +
                                  "\r\n\r\n" + std::string(100, 'x');
      ::send(line.socket, request.data(), request.size(), 0);
    }
    const double wait_s = idle.empty() ? 0.1 : std::max(due_s - now(), 0.0);
    const timespec patience{0, static_cast<long>(std::min(wait_s, 0.1) * 1e9)};
    std::array<epoll_event, 64> events;
    for (int left = ::epoll_pwait2(poller, events.data(), events.size(), &patience, nullptr);
         left-- > 0;) {
      Line& line = *static_cast<Line*>(events[left].data.ptr);
      if (!receive(line)) continue;
      times.emplace_back((now() - line.due_s) * 1000,
                         std::stod(line.received.substr(line.received.find("dur=") + 4)));
      idle.push_back(&line);
    }
  }
  for (const auto& [whole_ms, call_ms] : times) std::printf("%.3f %.3f\n", whole_ms, call_ms);
}
