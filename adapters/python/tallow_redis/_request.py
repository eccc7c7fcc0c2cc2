"""A command or block on its way, and what its failure means for those behind it."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto
from typing import Any

from redis import exceptions

from ._ids import Stem, id_of_commands
from ._stages import DATA, NO_STAGE
from ._steps import SLOT_COUNT, Steps
from ._table import Args
from ._verdict import (
    FAULTS,
    OUT_OF_TURN,
    PASSED,
    READ_TOO_LATE,
    TOO_LONG,
    UnknownError,
    Verdict,
    verdict_of,
    wire_text,
)
from ._wait import SLOW_PIN, Wait

callers_id: ContextVar[str | None] = ContextVar("callers_id", default=None)
patience: ContextVar[float] = ContextVar("patience", default=30)


@contextmanager
def request_id(value: str) -> Iterator[None]:
    """Have the writes within carry this ID, for an event that may be handled twice.

    An ID serves one write or block for each key.
    """
    if value is None:  # a fresh ID in its place would let the event count twice
        raise TypeError("a request ID must be a string, not None")
    token = callers_id.set(value)
    try:
        yield
    finally:
        callers_id.reset(token)


@contextmanager
def timeout(seconds: float) -> Iterator[None]:
    """Have the calls within give up after failing for this long, instead of 30 s."""
    token = patience.set(seconds)
    try:
        yield
    finally:
        patience.reset(token)


class Stops(IntEnum):
    """What must not run behind a request, since its caller may send that again. Each includes the one before."""

    NOTHING = 0
    # Messages, and what hands over work that may need its data.
    HANDOVERS = 1
    # Its partitions, and the commands without a key.
    PARTITIONS = 2
    # At a gateway, which keeps some order across partitions, or if it has no key.
    EVERYTHING = 3


class Lookup(Enum):
    """What is known of a write whose reply was lost."""

    DUE = auto()
    RUN = auto()
    NOT_RUN = auto()


@dataclass(eq=False, slots=True)
class Request:
    """A command or a block, which is sent and repeated as a whole."""

    commands: Sequence[Args]
    # The slots of its keys, and the first key, to which its ID belongs.
    slots: list[int] = field(default_factory=list)
    key: Any = None
    # The slot whose primary gets a request without keys. None stands for any server.
    route: int | None = None
    # A block has a list here, with an IFUNCHANGED for each watched key.
    guards: Sequence[Args] | None = None
    # Publishing counts as writing.
    writes: bool = False
    is_message: bool = False
    # Its reply may be the only copy of what it removes.
    may_pop: bool = False
    # It only adds data, so a refusal for its size has withheld none.
    grows: bool = False
    # If a write of a stage up to awaits fails, this must not run behind it.
    stage: int = NO_STAGE
    awaits: int = NO_STAGE
    # A brief read has a reply that is cheap to store under an ID.
    brief: bool = False
    undecoded: bool = False
    wait: Wait | None = None
    # A repeat of a $ would skip the entries that came meanwhile. So each is first replaced with its stream's newest ID.
    pins: dict[int, Any] | None = None
    # When the call was made, or the commands before it in its pipeline were answered.
    began: float = 0
    # The command as it was, while it must look for what has overtaken its pins.
    unpinned: Args | None = None
    # This runs it in place of any round.
    run: Callable[[], Steps[Any]] | None = None

    stem: Stem = field(default_factory=Stem)
    number: int = 0
    id: str | None = None
    # What a brief read may have had when its pipeline, which its caller now repeats, was first sent.
    earlier_id: str | None = None
    takes_no_id: bool = False
    has_callers_id: bool = False
    in_doubt: bool = False
    # A fence is another command under its ID. Only one of the two can run, so either's answer ends the doubt.
    is_fencing: bool = False
    may_fence: bool = True
    # What it ends with if the fence shows that it has not run. Without this it starts afresh.
    if_not_run: Exception | None = None
    lookup: Lookup | None = None
    # The token of its latest look-up, or zero.
    watch: int = 0

    settled: bool = False
    answered: bool = False
    stops: Stops = Stops.NOTHING
    # The reply, or an exception.
    result: Any = None

    def attempt(self) -> Sequence[Args]:
        """Return the commands that go on the wire."""
        if self.unpinned:
            age = int((time.monotonic() - self.began) * 1e6)
            return [("TALLOW", "PARK", "POP", age, 0, *self.unpinned)]
        if self.pins:
            self.began = self.began or time.monotonic()
            return [
                ("XREVRANGE", key, "+", "-", "COUNT", 1) for key in self.pins.values()
            ]
        if self.is_fencing:
            return [("ONCE", self.id, "EXISTS", self.key)]
        if self.lookup is Lookup.DUE:
            return [("ONCE", self.id, "WATCHID", self.key, self.watch)]
        commands = [self.wait.apply(self.commands[0])] if self.wait else self.commands
        if self.id is not None:
            watched = ("IFWATCHED", self.watch) if self.is_watched() else ()
            commands = [("ONCE", self.id, *watched, *commands[0]), *commands[1:]]
        if self.guards is None:
            return commands
        return [("MULTI",), *self.guards, *commands, ("EXEC",)]

    def has_taken(self) -> bool:
        """Tell whether it has a reply that must not be dropped."""
        is_blank = self.result in (None, []) or isinstance(self.result, Exception)
        return self.may_pop and self.answered and not is_blank

    def is_watched(self) -> bool:
        """Tell whether its attempts go under IFWATCHED."""
        return (
            bool(self.watch) and self.in_doubt and not (self.settled or self.is_fencing)
        )

    def take(self, replies: Sequence[Any]) -> None:
        """Take an attempt's replies. A block that was aborted fails with the reason."""
        self.result = replies[-1]
        if self.pins:
            errors = (r for r in replies if isinstance(r, Exception))
            self.result = next((e for e in errors if verdict_of(e) in FAULTS), replies)
        elif isinstance(self.result, exceptions.ExecAbortError):
            self.result = next(r for r in replies if isinstance(r, Exception))

    def pin(self) -> None:
        """Take the newest entries. An error leaves its $ for the XREAD itself to judge."""
        args = list(self.commands[0])
        for at, newest in zip(self.pins or (), self.result, strict=True):
            if not isinstance(newest, Exception):
                args[at] = newest[0][0] if newest else "0"
        if time.monotonic() - self.began >= SLOW_PIN:
            self.unpinned = self.commands[0]
        self.commands, self.pins = [args], None

    def take_overtaking(self) -> None:
        """Take a reply that is no fault. Unless that has entries, or says that nobody knows them, the pinned read follows."""
        self.unpinned = None
        if isinstance(self.result, list | dict) or READ_TOO_LATE in str(self.result):
            self.answer(self.result)

    def may_redate(self, later: Sequence["Request"]) -> bool:
        """Report whether it can take a new ID, and still be in its place.

        A later write under the caller's ID has another date, and so may have run without it.
        """
        if self.id is None or self.has_callers_id or self.in_doubt:
            return False
        own = set(self.slots)
        return not any(r.has_callers_id and not own.isdisjoint(r.slots) for r in later)

    def fence(self) -> bool:
        """Have the next attempt end the doubt, if it can. A caller's ID must stay usable."""
        is_own = self.writes and self.id is not None and not self.has_callers_id
        self.is_fencing = self.in_doubt and is_own and self.may_fence
        return self.is_fencing

    def start_afresh(self) -> None:
        """Go on under a new ID, since nothing has changed or can change under this one."""
        self.in_doubt = self.is_fencing = self.stem.is_fixed = False
        self.may_fence, self.earlier_id = True, None

    def answer(self, result: Any) -> None:
        """End with what every attempt would get."""
        self.result, self.settled, self.answered = result, True, True

    def give_up(self, error: Exception, stops: Stops | None = None) -> None:
        """End with an error that says nothing of earlier attempts."""
        doubtful, verdict = self.in_doubt and self.writes, verdict_of(error)
        self.result = UnknownError(self.id, error) if doubtful else error
        self.settled = True
        if stops is not None:
            self.stops = stops
        elif doubtful or verdict in FAULTS:
            self.stops = Stops.EVERYTHING
        else:
            self.note_limit(error)

    def note_limit(self, error: Exception) -> None:
        """Take note of the error that ends it, if that is or may be for its size."""
        if verdict_of(error) is Verdict.TOO_LARGE:
            self.stops = Stops.HANDOVERS if self.grows else Stops.PARTITIONS
        elif str(error) == PASSED:
            self.stops = Stops.HANDOVERS
        elif TOO_LONG.match(wire_text(error)) and self.writes and not self.is_message:
            # It has that stage for the server too, which has not parsed it.
            self.stops, self.stage = Stops.HANDOVERS, DATA


class Failures:
    """The requests that were given up, as seen by those behind them."""

    def __init__(self, partition_count: int, at_gateway: bool) -> None:
        self._count, self._at_gateway = partition_count, at_gateway
        self._stops = Stops.NOTHING
        self._partitions: set[int] = set()
        # The lowest of the writes that have failed in each lane.
        self._stages: dict[int, int] = {}

    def sweep(self, requests: Sequence[Request]) -> list[Request]:
        """Fail the requests that follow a failure, and return those that go on."""
        remaining = []
        for request in requests:
            if self._stops and not request.settled and self._precede(request):
                error = exceptions.TryAgainError(OUT_OF_TURN, status_code="TRYAGAIN")
                request.give_up(error, Stops.PARTITIONS)
            if request.stops:
                self._add(request)
            elif not request.settled:
                remaining.append(request)
        return remaining

    def _partitions_of(self, request: Request) -> set[int]:
        return {slot * self._count // SLOT_COUNT for slot in request.slots}

    def _lanes_of(self, request: Request) -> set[int]:
        """Return where a handover waits for earlier writes: in its partitions, or at a gateway in all."""
        return {0} if self._at_gateway else self._partitions_of(request)

    def _add(self, request: Request) -> None:
        if stage := request.stage:
            for lane in self._lanes_of(request):
                self._stages[lane] = min(self._stages.get(lane, stage), stage)
        stops = request.stops
        if request.slots and not self._at_gateway:
            stops = min(stops, Stops.PARTITIONS)
        self._stops = max(self._stops, stops)
        if stops >= Stops.PARTITIONS:
            self._partitions |= self._partitions_of(request)

    def _precede(self, request: Request) -> bool:
        if self._stops is Stops.EVERYTHING or request.is_message:
            return True
        if not request.slots:
            return bool(self._partitions)
        lanes = self._lanes_of(request) & self._stages.keys()
        if any(self._stages[lane] <= request.awaits for lane in lanes):
            return True
        return not self._partitions.isdisjoint(self._partitions_of(request))


def effects_of(requests: Sequence[Request]) -> list[Request]:
    """Return the writes that have or may have run."""
    return [r for r in requests if r.writes and (r.answered or r.in_doubt)]


def id_of_call(requests: Sequence[Request]) -> str | None:
    """Return the ID under which a repeat of the call runs none of its writes again, if there is one.

    A caller's ID can't serve unless all the call's writes have one, since the others would come to share it.
    """
    effects = effects_of(requests)
    lacks_id = any(r.writes and r.slots and not r.has_callers_id for r in requests)
    if lacks_id and any(r.has_callers_id for r in effects):
        return None
    return id_of_commands((r.id, r.number) for r in effects)


def doubt_of_call(
    requests: Sequence[Request], is_one_command: bool
) -> UnknownError | None:
    """Return the error of a whole call that a fault has cut short, unless it has changed nothing.

    A command that was split by slot is cut short by any error, if another part has run.
    """
    failed = [
        r.result
        for r in requests
        if r.stops is Stops.EVERYTHING or isinstance(r.result, UnknownError)
    ]
    if is_one_command and any(not isinstance(r.result, Exception) for r in requests):
        failed += [r.result for r in requests if isinstance(r.result, Exception)]
    if not failed or not effects_of(requests):
        return None
    cause = failed[0].__cause__ if isinstance(failed[0], UnknownError) else None
    return UnknownError(id_of_call(requests), cause or failed[0])
