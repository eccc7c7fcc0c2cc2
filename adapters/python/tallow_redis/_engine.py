"""Sends requests in rounds until each has a definite answer.

It does no I/O. Its generators yield steps, which a blocking or an asyncio adapter carries out.
"""

import os
import random
import time
from collections.abc import Callable, Generator, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from redis import exceptions

from ._request import (
    MISDATED,
    NOT_STORED,
    OUT_OF_TURN,
    WITHHELD,
    Request,
    is_transient,
    patience,
    wire_text,
)
from ._table import Args, Table, text

SLOT_COUNT = 16384
# This keeps a round within the commands that a server takes before it has answered any.
LONGEST_ROUND = 4000
# How often a busy client asks again for the commands and the time, in seconds.
TABLE_LIFE = 60
# How soon it does so for a name that it lacks, which an upgrade may have brought.
UNKNOWN_NAME_DELAY = 1

# None stands for the gateway.
Address = tuple[str, int] | None


@dataclass(slots=True)
class Exchange:
    """Commands for one server, each with whether its reply stays undecoded."""

    address: Address
    commands: list[tuple[Args, bool]]
    blocking: bool = False
    replies: list[Any] = field(default_factory=list)
    sent: bool = False

    def fail(self, error: Exception) -> None:
        """Give an error to the commands that have no reply."""
        self.replies += [error] * (len(self.commands) - len(self.replies))


@dataclass(slots=True)
class PassOn:
    """A command for the library to run in its own way."""

    args: Args
    options: dict[str, Any]
    result: Any = None


T = TypeVar("T")
# A number is a pause, in seconds.
Steps = Generator[list[Exchange] | PassOn | float, None, T]


class Routes:
    """Where each slot is served. redis-py's own routes forget nodes, and wait for silent ones."""

    def __init__(
        self, seeds: Iterable[Address], remap: Callable[[str, int], Address]
    ) -> None:
        self._known = dict.fromkeys(seeds)
        self._remap = remap
        self._primaries: list[Address] = []
        self._fetched_at = 0.0

    def primary(self, slots: Sequence[int]) -> Address:
        """Return the node for a request with these slots."""
        if not self._primaries:
            return random.choice(list(self._known))
        return self._primaries[slots[0] if slots else random.randrange(SLOT_COUNT)]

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


class Engine:
    """What the calls of one client share. Threads may use it at once."""

    def __init__(self, routes: Routes | None) -> None:
        self.routes = routes
        self.partition_count = 0
        self._table: Table | None = None
        self._learned_at = 0.0
        # The cluster's time less the monotonic clock, in seconds.
        self._offset = time.time() - time.monotonic()
        self._eras: dict[int, int] = {}

    def table(self, commands: Iterable[Args]) -> Steps[Table]:
        """Return the server's commands. Ask for them and the time if they are old."""
        table, now = self._table, time.monotonic()
        age = now - self._learned_at
        if table and age < UNKNOWN_NAME_DELAY:
            return table
        if table and age < TABLE_LIFE and all(table.lookup(c)[0] for c in commands):
            return table
        self._learned_at = now
        if self.routes:
            yield from self.routes.fetch(now, set())
        self._table = table = Table((yield from self.ask("COMMAND")))
        clock = Request([("TALLOW", "TIME")])
        yield from self.settle([clock])
        if isinstance(clock.result, int) and clock.result > 0:
            self._offset = clock.result / 1000 - time.monotonic()
        return table

    def ask(self, *args: Any) -> Steps[Any]:
        """Return any server's undecoded reply to a command."""
        request = Request([args], undecoded=True)
        yield from self.settle([request])
        if isinstance(request.result, Exception):
            raise request.result
        return request.result

    def settle(self, requests: list[Request]) -> Steps[None]:
        """Give each request its result."""
        deadline, pause = None, 0.01
        while requests:
            causes = yield from self._send_rounds(requests)
            requests = [r for r in requests if not r.settled]
            now = time.monotonic()
            if not causes:
                deadline, pause = None, 0.01
            elif now > (deadline := deadline or now + patience.get()):
                for request in requests:
                    request.give_up(next(iter(causes.values())))
                return
            else:
                yield random.uniform(pause / 2, pause)
                pause = min(2 * pause, 0.5)
                if self.routes:
                    yield from self.routes.fetch(now, set(causes))

    def _send_rounds(self, requests: list[Request]) -> Steps[dict[Address, Exception]]:
        """Send a round to each server. Return why some requests must be repeated."""
        queues: dict[Address, list[Request]] = {}
        # Another thread's fetch must not send one slot's requests two ways.
        by_slot: dict[int | None, Address] = {}
        for request in requests:
            slot = request.slots[0] if request.slots else None
            if slot not in by_slot:
                by_slot[slot] = (
                    self.routes.primary(request.slots) if self.routes else None
                )
            queues.setdefault(by_slot[slot], []).append(request)

        rounds = []
        for address, queue in queues.items():
            batch = self._plan(queue)
            exchange, spans = Exchange(address, []), []
            for request in batch:
                attempt = request.attempt()
                exchange.commands += [(args, request.undecoded) for args in attempt]
                exchange.blocking |= request.blocking
                spans.append(len(attempt))
            if len(batch) > 1:
                declaration = ("TALLOW", "PIPELINE", len(exchange.commands))
                exchange.commands.insert(0, (declaration, False))
            rounds.append((exchange, batch, spans))
        yield [exchange for exchange, _, _ in rounds]

        causes = {}
        for exchange, batch, spans in rounds:
            at = int(len(batch) > 1)
            for request, span in zip(batch, spans, strict=True):
                request.take(exchange.replies[at : at + span])
                at += span
            unsent = queues[exchange.address][len(batch) :]
            if cause := self._judge(batch, unsent, exchange.sent):
                causes[exchange.address] = cause
        return causes

    def _plan(self, queue: list[Request]) -> list[Request]:
        """Return the requests that go next, with their IDs.

        A read that is repeated must not see a write that was sent behind it.
        So a brief one gets an ID, and a longer one ends the round there.
        """
        batch = queue[:LONGEST_ROUND]
        long_reads: set[int] = set()
        for i, request in enumerate(batch):
            if request.writes and not long_reads.isdisjoint(request.slots):
                del batch[i:]
                break
            if not request.writes and not request.brief:
                long_reads.update(request.slots)
        # The name is drawn for each round, so that forked processes share none.
        name, written = os.urandom(10).hex(), set[int]()
        date = int((time.monotonic() + self._offset) * 1000)
        for i, request in enumerate(reversed(batch)):
            if request.writes:
                written.update(request.slots)
            if request.has_callers_id or (request.in_doubt and request.id):
                continue
            request.id = None
            if not written.isdisjoint(request.slots):
                request.id = f"{date}-~{self._eras.get(request.slots[0], 0)}~{name}{i}"
        return batch

    def _judge(
        self, batch: list[Request], unsent: list[Request], was_sent: bool
    ) -> Exception | None:
        """Settle the requests that have their answer. Return why others must be repeated."""
        cause, has_final_refusal = None, False
        repeated, withheld = set[int](), set[int]()
        for i, request in enumerate(batch):
            error = request.result
            if not isinstance(error, Exception):
                # A read must see the writes that were sent before it.
                request.settled = bool(request.id) or repeated.isdisjoint(request.slots)
                continue
            message = wire_text(error)
            is_reply = isinstance(error, exceptions.ResponseError)
            request.in_doubt |= message.startswith("UNKNOWN") if is_reply else was_sent
            if misdated := MISDATED.match(message):
                self._offset = int(misdated[1]) / 1000 - time.monotonic()
                self._eras[request.slots[0]] = int(misdated[2])
            may_redate = misdated and request.may_redate(batch[i + 1 :])
            follows_final = has_final_refusal and message.endswith(OUT_OF_TURN)
            may_repeat = not follows_final and withheld.isdisjoint(request.slots)
            if (may_repeat and is_transient(error)) or may_redate:
                cause = cause or error
                repeated.update(request.slots)
            elif is_reply and not misdated and not message.startswith(NOT_STORED):
                request.settled = True
            else:
                request.give_up(error)
            too_large = bool(WITHHELD.match(message))
            has_final_refusal |= too_large
            if follows_final or (too_large and not request.writes):
                withheld.update(request.slots)
        # The caller lacks what it meant to read, so the commands behind that must not destroy it.
        for request in unsent:
            if not withheld.isdisjoint(request.slots):
                request.give_up(exceptions.TryAgainError(OUT_OF_TURN))
        return cause
