"""`storage put`, `get` and `mkdir` open nothing to more users than the original was open to."""

import pytest


def write(path, mode):
    path.write_text("secret")
    path.chmod(mode)


@pytest.mark.parametrize("command", ["put", "get"])
def test_a_copy_is_as_private_as_its_original_and_as_what_it_replaces(lone, command):
    served = lone.dir / "storage-0/files"
    source, target = (lone.work, served) if command == "put" else (served, lone.work)
    for number, (original, replaced, umask, expected) in enumerate([
            (0o600, None, 0o022, 0o600), (0o755, None, 0o027, 0o750), (0o444, None, 0o022, 0o444),
            (0o600, 0o644, 0o022, 0o600), (0o644, 0o600, 0o022, 0o600),
            (0o644, 0o664, 0o022, 0o664), (0o755, 0o640, 0o022, 0o750)]):
        name = str(number)
        write(source / name, original)
        if replaced:
            write(target / name, replaced)
        lone.run("storage", command, name, name, umask=umask)
        assert (target / name).stat().st_mode & 0o777 == expected, number


def test_a_new_folder_and_standard_input_follow_the_umask(lone):
    lone.run("storage", "mkdir", "private", umask=0o077)
    lone.run("storage", "put", "-", "note", input="secret", umask=0o027)
    served = lone.dir / "storage-0/files"
    assert (served / "private").stat().st_mode & 0o777 == 0o700
    assert (served / "note").stat().st_mode & 0o777 == 0o640
