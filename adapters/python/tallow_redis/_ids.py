"""The request IDs of a call.

They share a stem, and end with their command's number in the call. So the stem
with EVERY_NUMBER names them all, and a whole pipeline can be repeated under that.
"""

import hashlib
import os
import re
import time
from collections.abc import Iterable

from ._table import Args, text

EVERY_NUMBER = ".*"
# These take the ID of a command and that of a call apart. The first may end with the length of a wait's round.
# The second then lists the number and ending of each such command.
COMMAND_ID = re.compile(r"(\d+-~\d+~.*)\.(\d+)(w\d+)?")
CALL_ID = re.compile(r"(\d+-~\d+~.*)\.\*((?:,\d+w\d+)*)")


class Clock:
    """Estimates the cluster's time from a server's last word."""

    def __init__(self) -> None:
        self.eras: dict[int, int] = {}
        self.set(int(time.time() * 1000))

    def set(self, unix_milliseconds: int) -> None:
        """Take a server's word."""
        self._offset = unix_milliseconds - time.monotonic() * 1000

    def now(self) -> int:
        """Return the time in Unix milliseconds."""
        return int(time.monotonic() * 1000 + self._offset)


class Stem:
    """What the IDs of one call share. It is drawn anew for each round until one of them may have been used."""

    __slots__ = ("_date", "_name", "is_fixed")

    def __init__(self) -> None:
        self._date, self._name, self.is_fixed = 0, "", False

    def refresh(self, clock: Clock) -> None:
        """Begin a round."""
        if not self.is_fixed:
            self._date, self._name = clock.now(), os.urandom(10).hex()

    def id(self, era: int, number: int) -> str:
        """Return the ID of one command."""
        return f"{self._date}-~{era}~{self._name}.{number}"


def names_call(callers_id: str) -> bool:
    """Tell whether an ID stands for all those of an earlier call."""
    return bool(CALL_ID.fullmatch(callers_id))


def id_of_command(callers_id: str, number: int) -> str:
    """Return what a caller's ID means for one command of its call."""
    if not (parts := CALL_ID.fullmatch(callers_id)):
        return callers_id
    waits = (wait for wait in parts[2].split(",") if wait.startswith(f"{number}w"))
    return f"{parts[1]}.{next(waits, number)}"


def id_of_commands(commands: Iterable[tuple[str | None, int]]) -> str | None:
    """Return the ID under which a call gives each of these numbers its ID, if there is one."""
    ids: set[str | None] = set()
    waits = []
    for command_id, number in commands:
        parts = COMMAND_ID.fullmatch(command_id or "")
        if parts and parts[2] == str(number):
            ids.add(parts[1] + EVERY_NUMBER)
            if parts[3]:
                waits.append(parts[2] + parts[3])
        else:
            ids.add(command_id)
    only = ids.pop() if len(ids) == 1 else None
    return only and ",".join([only, *waits])


LONGEST_KEPT_NAME = 100


def under_once(first: Args) -> Args:
    """Write the ONCEKEY that begins a block under ONCE, as the server does.

    Any other command stays as it is, and so does one that the server is to refuse.
    """
    words = [text(word).lower() for word in first[:4]]
    if words[:1] != ["oncekey"]:
        return first
    if len(first) == 3:
        return ("ONCE", first[2], *first[:2])
    if len(first) != 5 or words[3] != "keep":
        return first
    name = first[2] if isinstance(first[2], bytes) else text(first[2]).encode()
    if len(name) > LONGEST_KEPT_NAME:
        name = hashlib.sha256(name).hexdigest().encode()
    if text(name).encode() != name:  # an adapter's ID is text
        return first
    return ("ONCE", f"keep-{text(first[4])}-{text(name)}", *first[:2])
