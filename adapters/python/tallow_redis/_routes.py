"""Which node serves which slot."""

import random
import time
from collections.abc import Callable, Iterable

from ._steps import SLOT_COUNT, Address, Exchange, Steps
from ._table import text


class Routes:
    """Where each slot is served. redis-py's own routes forget nodes, and wait for silent ones."""

    def __init__(
        self, seeds: Iterable[Address], remap: Callable[[str, int], Address]
    ) -> None:
        self._known = dict.fromkeys(seeds)
        self._remap = remap
        self._primaries: list[Address] = []
        self._fetched_at = 0.0

    def primaries(self) -> list[Address]:
        """Return each slot's node. Another thread's fetch leaves the list as it is."""
        return self._primaries or [random.choice(list(self._known))] * SLOT_COUNT

    def fetch(self, stale_at: float, suspects: set[Address]) -> Steps[None]:
        """Ask one node after another, the suspects last, unless another thread has since stale_at."""
        known = list(self._known)
        for address in sorted(known, key=lambda a: (a in suspects, random.random())):
            if self._primaries and self._fetched_at >= stale_at:
                return
            asked_at = time.monotonic()
            exchange = Exchange(address, [(("CLUSTER", "SLOTS"), False)])
            yield [exchange]
            if not isinstance(ranges := exchange.replies[0], Exception):
                primaries = [address] * SLOT_COUNT
                for first, last, (host, port, *_), *_ in ranges:
                    primary = self._remap(text(host), port)
                    primaries[first : last + 1] = [primary] * (last + 1 - first)
                self._known = self._known | dict.fromkeys(primaries)
                self._primaries, self._fetched_at = primaries, asked_at
                return


def partition_count_in(routes: bytes) -> int:
    """Return the fifth varint of the reply to TALLOW ROUTES."""
    ended = count = shift = 0
    for byte in routes:
        if ended == 4:
            count, shift = count | (byte & 0x7F) << shift, shift + 7
        ended += byte < 0x80
        if ended == 5:
            break
    return count
