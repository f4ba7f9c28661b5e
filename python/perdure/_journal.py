from dataclasses import dataclass

from . import _library
from ._calls import Call, Data, checked, encode, encode_name, first_number


@dataclass(frozen=True)
class Journal:
    """One of this process's journals. `perdure journal` reads it, even if the process is gone."""

    stream: str

    def append(self, data: Data) -> int:
        """Appends whole or not at all, and gives the journal's new end once that is durable."""
        return self.start_append(data).wait()

    def start_append(self, data: Data) -> Call[int]:
        raw = encode(data)
        number = _library.journal_start(encode_name(self.stream), raw, len(raw))
        return Call(checked(number), first_number)

    def trim(self, offset: int) -> None:
        """Gives up the bytes before `offset`. Offsets do not shift."""
        if not 0 <= offset < 2**63:
            raise ValueError(f"{offset} is not an offset in a journal")
        checked(_library.journal_trim(encode_name(self.stream), offset))


def journal(stream: str) -> Journal:
    return Journal(stream)
