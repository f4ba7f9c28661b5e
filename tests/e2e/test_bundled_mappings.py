"""A bundled file is mapped from an archive, where other files follow it."""

PEEKER = """
import ctypes, os, sys
c = ctypes.CDLL(None)
c.mmap.restype = c.mremap.restype = word = ctypes.c_long
fd, size, (_, pipe) = os.open(sys.argv[1], os.O_RDONLY), 5 * 4096, os.pipe()
def reaches_past_the_end(start): return start != -1 and c.write(pipe, word(start + size), 1) == 1
def view(size): return c.mmap(word(0), size, 1, 2, fd, word(0))
print(reaches_past_the_end(view(2 * size)),
      reaches_past_the_end(c.mremap(word(view(size)), size, 2 * size, 1)))
"""


def test_no_mapping_shows_the_next_bundled_file(lone):
    tree = lone.work / "tree"
    tree.mkdir()
    for name in "abc":
        (tree / name).write_text(name * 5 * 4096)

    for name in "abc":
        done = lone.run("run", "--bundle", tree, "--",
                        "/usr/bin/python3", "-Sc", PEEKER, tree / name)
        assert done.stdout == "False False\n"
