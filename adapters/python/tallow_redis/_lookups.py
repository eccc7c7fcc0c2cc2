"""Keeps a write whose refusal was lost from running out of turn.

A refusal such as OOM is not stored, and stops no later write. If it is lost with its connection, a repeat would run
the write behind those. So the writes of one partition that have lost their replies are first looked up, by WATCHID.
Their first attempt may still be on its way, so the repeats go under IFWATCHED, and are looked up again if they fail.
That keeps them from passing one that is refused. A first attempt has no such guard, so it is never in a round behind them.
"""

import secrets
from collections.abc import Iterable, Sequence

from redis import exceptions

from ._request import Lookup, Request, Stops
from ._steps import SLOT_COUNT
from ._verdict import PASSED, is_reply, wire_text


def lanes(requests: Iterable[Request], count: int) -> Iterable[list[Request]]:
    """Group the writes that a server keeps in order. The count of partitions may be unknown."""
    groups: dict[int, list[Request]] = {}
    for request in requests:
        if request.writes and request.id and len(set(request.slots)) == 1:
            lane = request.slots[0] * (count or SLOT_COUNT) // SLOT_COUNT
            groups.setdefault(lane, []).append(request)
    return groups.values()


def is_lost(result: object) -> bool:
    """Tell whether a failure says nothing of what became of the attempt."""
    if isinstance(result, Exception) and is_reply(result):
        return wire_text(result).startswith("UNKNOWN")
    return True


def order_lookups(batch: Sequence[Request], count: int) -> None:
    """Follow a round that was sent."""
    for request in batch:
        if request.is_watched() and not request.lookup:
            request.lookup, request.watch = Lookup.DUE, 0
    failed = (r for r in batch if not r.settled and isinstance(r.result, Exception))
    lost = (r for r in failed if r.in_doubt and not r.is_fencing and is_lost(r.result))
    for lane in lanes(lost, count):
        for request in lane if len(lane) > 1 else ():
            request.lookup, request.watch = Lookup.DUE, 0


def renew_watch(queue: Sequence[Request]) -> None:
    """Look all the watched requests up again if one must be, since one token must cover them."""
    if any(r.lookup is Lookup.DUE and not r.watch for r in queue):
        token = 1 + secrets.randbits(48)
        for request in queue:
            if request.lookup is Lookup.DUE or request.is_watched():
                request.lookup, request.watch = Lookup.DUE, token


def take_lookup(request: Request) -> None:
    """Take a reply that is no fault. Most errors tell nothing."""
    reply = request.result
    if not isinstance(reply, Exception):
        request.lookup = Lookup.NOT_RUN
    elif wire_text(reply).startswith("IDREUSED "):
        request.lookup = Lookup.RUN
    else:
        request.lookup, request.watch = None, 0


def due_lookups(queue: Sequence[Request], count: int) -> list[Request]:
    """Return those that go before anything else. Once there are none, withdraw the writes that have been passed.

    Their fences go with the writes that have run, and ahead of the rest, which may hand over work that needs their data.
    """
    renew_watch(queue)
    if due := [r for r in queue if r.lookup is Lookup.DUE]:
        return due
    for lane in lanes((r for r in queue if r.lookup), count):
        is_passed, has_withdrawn, first = False, False, []
        for request in reversed(lane):
            if is_passed and request.lookup is Lookup.NOT_RUN:
                request.if_not_run = exceptions.ResponseError(PASSED)
                has_withdrawn = True
                if not request.fence():
                    request.give_up(request.if_not_run, Stops.HANDOVERS)
            if request.is_fencing or request.lookup is Lookup.RUN:
                first.append(request)
            is_passed |= request.lookup is Lookup.RUN
            request.lookup = None
        if has_withdrawn:
            due += reversed(first)
    return due
