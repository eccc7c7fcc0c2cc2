"""Sends a call's requests in rounds until each has a definite answer. It does no I/O."""

import math
import random
import re
import time
from collections.abc import Hashable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any

from redis import exceptions

from ._ids import Clock
from ._judge import Judge
from ._lookups import due_lookups, order_lookups
from ._request import Failures, Request, Stops, patience
from ._routes import Routes, partition_count_in
from ._steps import SLOT_COUNT, Address, Exchange, Steps
from ._table import Args, Table, text
from ._verdict import UnknownError, Verdict, is_interruption, verdict_of
from ._wait import SILENCE_LIMIT, Pulses

# This keeps a round within the commands that a server takes before it has answered any.
LONGEST_ROUND = 4000
# How often a busy client asks again for the commands and the time, in seconds.
TABLE_LIFE = 60
# How soon it does so for a name that it lacks, which an upgrade may have brought.
UNKNOWN_NAME_DELAY = 1
# A wait's ID must outlast its round and an outage.
ROUNDS_PER_RETENTION = 4


class Engine:
    """What the calls of one client share. Threads may use it at once."""

    def __init__(self, routes: Routes | None) -> None:
        self.routes = routes
        self.pulses = Pulses()
        self.partition_count = 0
        self._retention = 600.0
        self._table: Table | None = None
        self._learned_at = 0.0
        self._first_answer_due = 0.0
        self._clock = Clock()
        self._kept_guards: dict[Hashable, tuple[float, Sequence[Args]]] = {}

    def table(self, commands: Iterable[Args]) -> Steps[Table]:
        """Return the server's commands. Ask for them and the time if they are old."""
        # The first calls share one answer, unless that is slow to come.
        due = self._first_answer_due
        while not self._table and time.monotonic() < min(due, self._first_answer_due):
            yield 0.02
        table, now = self._table, time.monotonic()
        age = now - self._learned_at
        if table and age < UNKNOWN_NAME_DELAY:
            return table
        if table and age < TABLE_LIFE and all(table.lookup(c)[0] for c in commands):
            return table
        self._learned_at = now
        self._first_answer_due = self._first_answer_due or now + SILENCE_LIMIT
        try:
            return (yield from self._learn(now))
        finally:
            self._first_answer_due = 0

    def _learn(self, now: float) -> Steps[Table]:
        if self.routes:
            yield from self.routes.fetch(now, set())
        table = Table((yield from self.ask("COMMAND")))
        # A user may lack the right to ask these.
        with suppress(exceptions.RedisError):
            if told := (yield from self.ask("TALLOW", "TIME")):
                self._clock.set(told)
        with suppress(exceptions.RedisError):
            self._take_info(text((yield from self.ask("INFO", "tallow", "gateway"))))
        if self.routes:
            with suppress(exceptions.RedisError):
                yield from self.count_partitions()
        self._table = table
        return table

    def _take_info(self, info: str) -> None:
        if found := re.search(r"cluster_id_retention_milliseconds:([1-9]\d*)", info):
            self._retention = int(found[1]) / 1000
        if found := re.search(r"cluster_partitions:([1-9]\d*)", info):
            self.partition_count = int(found[1])

    def count_partitions(self) -> Steps[None]:
        """Ask a node once, since the count never changes."""
        if not self.partition_count:
            routes = yield from self.ask("TALLOW", "ROUTES", 0)
            self.partition_count = partition_count_in(routes)

    def keep_guards(self, block: Hashable, guards: Sequence[Args]) -> None:
        """Keep those of a block in doubt for as long as its ID may be accepted. Its caller repeats it without the WATCH."""
        now = time.monotonic()
        for name, (expiry, _) in list(self._kept_guards.items()):
            if expiry < now:
                self._kept_guards.pop(name, None)
        self._kept_guards[block] = now + 2 * self._retention, guards

    def guards_kept_for(self, block: Hashable) -> Sequence[Args]:
        """Return the guards that keep_guards was given, if any."""
        return self._kept_guards.get(block, (0, ()))[1]

    def ask(self, *args: Any) -> Steps[Any]:
        """Return any server's undecoded reply to a command."""
        request = Request([args], undecoded=True)
        yield from self.settle([request])
        if isinstance(request.result, Exception):
            raise request.result
        return request.result

    def settle(self, requests: Sequence[Request]) -> Steps[None]:
        """Give each request of a call its result."""
        failures, judge = self._failures(), Judge(self._clock)
        for stage in stages(requests):
            pending = failures.sweep(stage)
            if pending and pending[0].run:
                yield from run_apart(pending[0], pending[0].run())
            else:
                yield from self._settle_stage(pending, judge, patience.get())
            failures.sweep(stage)

    def withdraw(self, requests: Sequence[Request]) -> Steps[bool]:
        """End a call that was cancelled. Tell whether it has taken something, and must return that.

        A wait is fenced. If any other pop may have run, the call is finished, which fetches the replies of its IDs.
        """
        error = exceptions.ConnectionError("the call was cancelled")
        failures, judge = self._failures(), Judge(self._clock, has_begun=True)
        has_taken = False
        for stage in stages(requests):
            pending = failures.sweep(stage)
            if pending and (first := pending[0]).wait:
                if first.fence():
                    first.if_not_run = error
                    yield from self._settle_stage(pending, judge, SILENCE_LIMIT)
                # Its error would hide what the pipeline has taken, so it times out instead.
                if has_taken and not (first.answered or first.in_doubt):
                    first.answer(None)
                    first.stops = Stops.NOTHING
            elif has_taken or any(
                r.may_pop and (r.in_doubt or r.answered) for r in stage
            ):
                if pending and pending[0].run:
                    yield from run_apart(pending[0], pending[0].run())
                else:
                    yield from self._settle_stage(pending, judge, SILENCE_LIMIT)
            for request in stage:
                if not request.settled:
                    request.give_up(error)
            failures.sweep(stage)
            has_taken |= any(request.has_taken() for request in stage)
        return has_taken

    def _failures(self) -> Failures:
        """While the partitions are unknown, any two keys may share one."""
        return Failures(self.partition_count or 1, at_gateway=not self.routes)

    def _settle_stage(
        self, pending: list[Request], judge: Judge, timeout: float
    ) -> Steps[None]:
        deadline, pause = None, 0.01
        while pending:
            causes = yield from self._send_rounds(pending, judge)
            pending = self._failures().sweep(pending)
            now = time.monotonic()
            if judge.made_progress:
                deadline, pause = None, 0.01
            if not causes:
                continue
            if now > (deadline := deadline or now + timeout):
                for request in pending:
                    request.give_up(next(iter(causes.values())))
                return
            yield random.uniform(pause / 2, pause)
            pause = min(2 * pause, 0.5)
            if self.routes:
                yield from self.routes.fetch(now, set(causes))

    def _queues(self, requests: list[Request]) -> dict[Address, list[Request]]:
        if not self.routes:
            return {None: requests}
        primaries, route = self.routes.primaries(), requests[0].route
        # Messages go to one node, which keeps their order.
        route = random.randrange(SLOT_COUNT) if route is None else route
        queues: dict[Address, list[Request]] = {}
        # So does each partition, although the table may have two nodes for one with edges.
        nodes: dict[int, Address] = {}
        count = self.partition_count or SLOT_COUNT
        for request in requests:
            slot = request.slots[0] if request.slots else route
            address = nodes.setdefault(slot * count // SLOT_COUNT, primaries[slot])
            queues.setdefault(address, []).append(request)
        return queues

    def _send_rounds(
        self, requests: list[Request], judge: Judge
    ) -> Steps[dict[Address, Exception]]:
        """Send a round to each server. Return why some requests must be repeated."""
        requests[0].stem.refresh(self._clock)
        rounds = []
        for address, queue in self._queues(requests).items():
            batch = self._plan(queue)
            exchange, spans = Exchange(address, []), []
            for request in batch:
                attempt = request.attempt()
                exchange.commands += [
                    (args, request.undecoded or bool(request.pins)) for args in attempt
                ]
                only_asks = request.is_fencing or request.pins or request.unpinned
                if request.wait and not only_asks:
                    exchange.patience = request.wait.patience()
                spans.append(len(attempt))
            if len(batch) > 1:
                declaration = ("TALLOW", "PIPELINE", len(exchange.commands))
                exchange.commands.insert(0, (declaration, False))
            rounds.append((exchange, batch, spans))
        try:
            yield [exchange for exchange, _, _ in rounds]
        except BaseException:
            for exchange, _, _ in rounds:
                exchange.fail(exceptions.ConnectionError("the call was interrupted"))
            raise
        finally:
            for exchange, batch, spans in rounds:
                at = int(len(batch) > 1)
                for request, span in zip(batch, spans, strict=True):
                    request.take(exchange.replies[at : at + span])
                    at += span
            causes = judge.rounds([(exchange, batch) for exchange, batch, _ in rounds])
        for exchange, batch, _ in rounds:
            if exchange.sent and causes:
                order_lookups(batch, self.partition_count)
        return causes

    def _plan(self, queue: list[Request]) -> list[Request]:
        """Return the requests that go next, with their IDs.

        A read that is repeated must not see a write that was sent behind it.
        So a brief one gets an ID, and a longer one ends the round there.
        So does a write's first attempt behind a repeated one: see _lookups.
        """
        if due := due_lookups(queue, self.partition_count):
            return due[: LONGEST_ROUND // 4] if due[0].lookup else due
        batch = [request for request in queue[:LONGEST_ROUND] if not request.settled]
        long_reads: set[int] = set()
        follows_repeat = False
        for i, request in enumerate(batch):
            is_unguarded = follows_repeat and not request.in_doubt
            if request.writes and (
                is_unguarded or not long_reads.isdisjoint(request.slots)
            ):
                del batch[i:]
                break
            follows_repeat |= request.writes and request.in_doubt
            if not request.writes and not request.brief:
                long_reads.update(request.slots)
        written: set[int] = set()
        for request in reversed(batch):
            if request.writes and not request.takes_no_id:
                written.update(request.slots)
            if request.has_callers_id:
                if request.wait:
                    request.wait.resume(request.id or "")
            elif not (request.in_doubt and request.id):
                self._identify(request, needs_id=not written.isdisjoint(request.slots))
        return batch

    def _identify(self, request: Request, needs_id: bool) -> None:
        longest = self._retention / ROUNDS_PER_RETENTION if needs_id else math.inf
        ending = request.wait.begin_round(longest) if request.wait else ""
        request.id = None
        if needs_id:
            era = self._clock.eras.get(request.slots[0], 0)
            fresh = request.stem.id(era, request.number) + ending
            request.id = request.earlier_id or fresh


def stages(requests: Sequence[Request]) -> Iterator[list[Request]]:
    """Divide a call into runs of requests that may share rounds.

    What has no key can't be repeated, so it goes once those before it have their answers. A wait would hold theirs up.
    """

    def kind(request: Request) -> object:
        if request.slots and not request.wait:
            return "keys"
        return "messages" if request.is_message else request

    return (list(stage) for _, stage in groupby(requests, kind))


def run_apart(request: Request, steps: Steps[Any]) -> Steps[None]:
    """Settle a request that goes in no round."""
    try:
        request.answer((yield from steps))
    except UnknownError as error:
        request.answer(error)
        request.stops = Stops.EVERYTHING
    except Exception as error:
        request.in_doubt = verdict_of(error) is Verdict.IN_DOUBT
        if is_interruption(error):
            raise
        # Raised here, it would hide the outcomes of its pipeline's writes.
        request.give_up(error)
