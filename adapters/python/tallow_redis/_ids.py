"""The request IDs of a call.

They share a stem, and end with their command's number in the call. So the stem
with EVERY_NUMBER names them all, and a whole pipeline can be repeated under that.
"""

import os
import re
import time

EVERY_NUMBER = ".*"
GENERATED = re.compile(r"\d+-~\d+~")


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
    return callers_id.endswith(EVERY_NUMBER) and bool(GENERATED.match(callers_id))


def id_of_command(callers_id: str, number: int) -> str:
    """Return what a caller's ID means for one command of its call."""
    if names_call(callers_id):
        return f"{callers_id.removesuffix(EVERY_NUMBER)}.{number}"
    return callers_id


def id_of_call(command_id: str | None, number: int) -> str | None:
    """Return the ID under which a call gives one of its commands this one."""
    if command_id and command_id.endswith(f".{number}") and GENERATED.match(command_id):
        return command_id.removesuffix(f".{number}") + EVERY_NUMBER
    return command_id
