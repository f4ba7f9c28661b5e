"""Searches, edits and damages the files in a site's folder."""

import contextlib
import shutil
import struct


def files_with(site, *texts):
    found = set()
    for path in site.dir.rglob("*"):
        with contextlib.suppress(OSError):
            held = path.read_bytes()
            if any(text.encode() in held for text in texts):
                found.add(str(path.relative_to(site.dir)))
    return found


def edit(site, old, new):
    file = site.dir / "site.toml"
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


def flip_a_bit_of_every_blob(index):
    entries = struct.iter_unpack("<16sQQQ24x", index.read_bytes())
    offsets = {offset for _, serial, offset, _ in entries if serial}
    with index.with_suffix(".data").open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            first = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([first ^ 1]))
    return len(offsets)


def wipe(site, *names):
    site.kill(*names)
    for name in names:
        shutil.rmtree(site.dir / name)
