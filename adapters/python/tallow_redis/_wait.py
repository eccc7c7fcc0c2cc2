"""Blocking commands, which may outlast a request ID, and whose server may fall silent meanwhile."""

import math
import re
import time
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any

from ._table import Args, option_at, text

# A server holds any other request for 4 s at most.
SILENCE_LIMIT = 5
# Pins that take longer may be a new primary's, and lie behind entries that it has taken since the call began.
# Only it knows those, by the call's age.
SLOW_PIN = 0.01
# The ID of a round with a timeout of its own ends with that, so that a repeat of the call can send the same command.
ROUND_LENGTH = re.compile(r"\d+-~\d+~.*\.\d+w(\d+)")


@dataclass(slots=True)
class Wait:
    """The time of a blocking command, which it spends in rounds."""

    # Where the timeout is, from the end of the command, and the milliseconds in its unit.
    position: int
    unit: int
    seconds: float
    ends_at: float | None = None
    # The present round's timeout in milliseconds, unless that is the caller's.
    length: int | None = None
    is_last: bool = True

    @staticmethod
    def of(args: Args) -> "Wait | None":
        """Return None for a command that will not wait, as for a mistake in its timeout."""
        name, at, unit = text(args[0]).lower(), len(args) - 1, 1000
        if name.startswith("xread"):
            at, unit = option_at(args, "block") + 1, 1
            if at >= option_at(args, "streams"):
                return None
        elif name.endswith("mpop"):
            at = 1
        try:
            seconds = float(text(args[at])) * unit / 1000
        except ValueError:
            return None
        if not 0 <= seconds < 1e12:
            return None
        return Wait(at - len(args), unit, seconds or math.inf)

    def resume(self, callers_id: str) -> None:
        """Wait in one round, since the ID can't be renewed."""
        self.ends_at = self.ends_at or time.monotonic() + self.seconds
        if match := ROUND_LENGTH.fullmatch(callers_id):
            self.length = int(match[1])

    def begin_round(self, longest: float) -> str:
        """Return the end of the round's ID."""
        now, is_first = time.monotonic(), self.ends_at is None
        self.ends_at = self.ends_at or now + self.seconds
        left = self.ends_at - now
        self.is_last = left <= longest
        if self.is_last and (is_first or left == math.inf):
            return ""
        self.length = max(math.ceil(min(left, longest) * 1000), 1)
        return f"w{self.length}"

    def apply(self, args: Args) -> Args:
        """Return the command for the present round."""
        if self.length is None:
            return args
        changed = list(args)
        changed[self.position] = self.length if self.unit == 1 else self.length / 1000
        return changed

    def patience(self) -> float:
        """Return how long the round's reply may take."""
        return SILENCE_LIMIT + (self.length / 1000 if self.length else self.seconds)

    def has_time(self) -> bool:
        """Tell whether the caller still means to wait."""
        return time.monotonic() < (self.ends_at or 0)


def pins_of(args: Args, keys: Args) -> dict[int, Any]:
    """Return the key for each $ of an XREAD, by its position from the end."""
    if text(args[0]).lower() != "xread":
        return {}
    return {at: keys[at] for at in range(-len(keys), 0) if text(args[at]) == "$"}


class Pulses:
    """Whether servers are alive, by a PING on a connection of its own. All who wait for one server share that."""

    def __init__(self) -> None:
        self._asked_at: dict[Hashable, float] = {}
        self._found: dict[Hashable, tuple[float, bool]] = {}

    def is_due(self, server: Hashable) -> bool:
        """Tell one caller in each period to ask."""
        now = time.monotonic()
        if now - self._asked_at.get(server, -math.inf) < SILENCE_LIMIT:
            return False
        self._asked_at[server] = now
        return True

    def note(self, server: Hashable, is_alive: bool) -> None:
        """Take the outcome of a PING."""
        self._found[server] = time.monotonic(), is_alive

    def is_alive(self, server: Hashable, since: float) -> bool | None:
        """Return the latest outcome, or None if there has been none since then."""
        found_at, is_alive = self._found.get(server, (-math.inf, True))
        return is_alive if found_at > since else None
