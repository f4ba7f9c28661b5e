#!/usr/bin/python3
"""A C++ program holds the leases "payroll" and "audit" on one ledger, and "audit" on another, whose
token happens to equal that of "payroll". "payroll" runs out. Right: a transfer
under(payroll).under(audit) gives ENOLCK. In the control the two tokens differ by one."""

import glob

from known_case import (
    CONTROL,
    PREFIX,
    TMP,
    WORKER,
    ended,
    need,
    open_accounts,
    perdure,
    sh,
    start,
    verdict,
    write,
)

write(
    TMP + "/job.cc",
    r"""
#include <perdure/perdure.hpp>
#include <iostream>
#include <thread>
using namespace perdure; using namespace std::chrono_literals;
int main(int, char** words) {
  auto one = Ledger::open("ledger-0").value(), two = Ledger::open("ledger-1").value();
  // Each server counts up from its time of creation in microseconds, so ordinary use brings them level sooner or later.
  const auto use = [](const Ledger& ledger) { return Lease::acquire(ledger.handle(), "other", 1s).value().token(); };
  for (auto a = use(one), b = use(two); a != b;) a < b ? a = use(one) : b = use(two);
  if (*words[1] == '1') use(two), use(two);
  auto payroll = Lease::acquire(one.handle(), "payroll", 1s).value();
  auto audit = Lease::acquire(one.handle(), "audit", 60s).value();
  auto elsewhere = Lease::acquire(two.handle(), "audit", 60s).value();
  std::this_thread::sleep_for(3s);
  auto rival = Lease::acquire(Ledger::open("ledger-0")->handle(), "payroll", 60s).value();
  const auto paid = one.under(payroll).under(audit).transfer("firm", "carrier", 100);
  std::cout << (paid ? "paid" : paid.error().code == ENOLCK ? "refused" : paid.error().message) << "\n";
}""",
)
sh(
    "g++",
    "-std=c++23",
    TMP + "/job.cc",
    "-o",
    TMP + "/job",
    "-I" + PREFIX + "/include",
    *glob.glob(PREFIX + "/lib/**/libperdure.a", recursive=True),
)
perdure("up", "--nodes", 1, "--ledger", 2)
open_accounts()
start("job", [TMP + "/job", int(CONTROL)], *WORKER)
output = ended("job", 190)
need(output in ("paid", "refused"), output)
verdict(
    output == "refused",
    f"a transfer under a lease that had ended, and that another holder had, was {output}",
)
