"""What a sleeper keeps in memory. The judge works out from this what each answer must be."""

import hashlib
import random
from collections.abc import Iterable

PAGE, PAGES, PAGES_FOR_A_JOB = 4096, 4096, 8
LAST_KEY = "last"


def content(page: int, version: int) -> bytes:
    return hashlib.sha256(f"{page} {version}".encode()).digest() * (PAGE // 32)


def pages_of(body: str) -> list[int]:
    """Those that a job reads and then rewrites. A sleeper's last job has them all."""
    if body.split()[1].startswith(LAST_KEY):
        return list(range(PAGES))
    return random.Random(body).sample(range(PAGES), PAGES_FOR_A_JOB)


def digest(pages: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(pages)).hexdigest()[:16]
