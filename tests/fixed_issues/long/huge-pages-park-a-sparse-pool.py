#!/usr/bin/python3
"""`--memory` limits the pages that a program really touches, and MADV_HUGEPAGE "reaches the host
only while the program maps at most half of its --memory". So a pool of five numpy workers, which
touch 3 MiB of their sparse arrays in all, must end well under `--memory 1GiB`, as it does under
0.3.1. No part is killed. It needs numpy, and transparent huge pages set to madvise. CONTROL=1 tells
numpy to give no such advice."""


from process_case import CONTROL, PYTHON, finish, give_up, needs_huge_pages, racks, same, start

needs_huge_pages()
program = """
import multiprocessing, numpy, time
def work(i):
    table = numpy.empty(300 << 17)
    table[::1 << 18] = i + 1
    time.sleep(12)
    return int(table[::1 << 18].sum())
with multiprocessing.Pool(5) as pool: print("sums", pool.map(work, range(5), 1))
"""
racks(1)
start(
    "case",
    [PYTHON, "-c", program],
    "--memory",
    "1GiB",
    "-e",
    "OPENBLAS_NUM_THREADS=1",
    "-e",
    f"NUMPY_MADVISE_HUGEPAGE={int(not CONTROL)}",
)
text = finish("case", 90)
if "No module named" in text:
    give_up("numpy is missing")
same("sums [150, 300, 450, 600, 750]", text)
