# Java, Go and Node.js

**Problem.** A new user could call servers from Go only with raw operation codes, and from Java and Node.js only through a Python child on a pipe, since the library was static.

| Option | Verdict |
|---|---|
| Serve the gateway's HTTP inside each process | It needs no native code, but every call would pass an emulated socket and a parser. It is also a second interface to keep exactly-once. Not built |
| A whole library for each language | Three more copies of the rules for timeouts, given-back messages and leases, which took Python's many fixes. Not built |
| **`libperdure.so`, and a binding of one generic call in each language** | Chosen. Each binding has about 100 to 150 lines, and reaches every operation |

- **Java uses JNA.** Its own foreign functions changed their interface between 17 and 22, so one example could not serve both.
- **Node.js uses an addon in C.** Node-API is stable, and Debian packages no general foreign-function module for it.
- **`pkg-config` now names `libperdure.a`.** Beside a shared library, `-lperdure` would have linked every existing C and C++ program to a file that its nodes may lack.

`test_languages.py` runs the page's own commands against an installed copy, kills the process, its node and the site, and checks each payment and result. The bindings' cost for a call was not measured.
