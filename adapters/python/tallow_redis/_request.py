"""A command or block on its way, and what its errors mean."""

import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from redis import exceptions

from ._table import Args

OUT_OF_TURN = "an earlier request was refused, so this one was not run"
MISDATED = re.compile(r"(?:IDEXPIRED|ERR this request ID) .*\(time (\d+), era (\d+)\)$")
# These refuse a sound command for its size.
WITHHELD = re.compile(r"OOM |ERR (the reply would exceed|.* can build)")
TRANSIENT = ("UNKNOWN", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MOVED")
# These are about one attempt, and say nothing of an earlier one.
NOT_STORED = (*TRANSIENT, "OOM", "IDEXPIRED", "NOPERM", "NOSCRIPT")

callers_id: ContextVar[str | None] = ContextVar("callers_id", default=None)
patience: ContextVar[float] = ContextVar("patience", default=30)


@contextmanager
def request_id(value: str) -> Iterator[None]:
    """Have the writes within carry this ID, for an event that may be handled twice.

    An ID serves one write or block for each key.
    """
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


class UnknownError(exceptions.ResponseError):
    """A write may have taken effect, or may yet. Repeat it under request_id to learn which."""

    def __init__(self, request_id: str | None, cause: BaseException) -> None:
        message = f"the write with request ID {request_id} may have run: {cause}"
        super().__init__(f"UNKNOWN {message}")
        self.request_id = request_id
        self.__cause__ = cause

    def __reduce__(self) -> tuple[Any, ...]:
        """Let it pass between processes, as the result of a task does."""
        return UnknownError, (self.request_id, self.__cause__)


def wire_text(error: Exception) -> str:
    """Return an error reply as it was sent. redis-py takes off the codes that it knows."""
    code = getattr(error, "status_code", None)
    return f"{code} {error}" if code else str(error)


def is_transient(error: Exception) -> bool:
    """Report whether the same request may fare better later."""
    if isinstance(error, exceptions.ResponseError):
        return wire_text(error).startswith(TRANSIENT)
    lasting = exceptions.AuthenticationError | exceptions.MaxConnectionsError
    return not isinstance(error, lasting)


@dataclass(eq=False, slots=True)
class Request:
    """A command or a block, which is sent and repeated as a whole."""

    commands: Sequence[Args]
    # The first slot routes the request. Without one, any server will do.
    slots: list[int] = field(default_factory=list)
    # A block has a list here, with an IFUNCHANGED for each watched key.
    guards: Sequence[Args] | None = None
    writes: bool = False
    blocking: bool = False
    # A brief read has a reply that is cheap to store under an ID.
    brief: bool = False
    undecoded: bool = False

    id: str | None = None
    has_callers_id: bool = False
    in_doubt: bool = False
    settled: bool = False
    # The reply, or an exception.
    result: Any = None

    def attempt(self) -> Sequence[Args]:
        """Return the commands that go on the wire."""
        commands = self.commands
        if self.id is not None:
            commands = [("ONCE", self.id, *commands[0]), *commands[1:]]
        if self.guards is None:
            return commands
        return [("MULTI",), *self.guards, *commands, ("EXEC",)]

    def take(self, replies: Sequence[Any]) -> None:
        """Take an attempt's replies. A block that was aborted fails with the reason."""
        self.result = replies[-1]
        if isinstance(self.result, exceptions.ExecAbortError):
            self.result = next(r for r in replies if isinstance(r, Exception))

    def may_redate(self, later: Sequence["Request"]) -> bool:
        """Report whether it can take a new ID, and still be in its place.

        A later write under the caller's ID has another date, and so may have run without it.
        """
        own = set(self.slots)
        passed = any(r.has_callers_id and not own.isdisjoint(r.slots) for r in later)
        return not (self.has_callers_id or self.in_doubt or passed)

    def give_up(self, error: Exception) -> None:
        """End with an error that says nothing of earlier attempts."""
        doubtful = self.in_doubt and self.writes
        self.result = UnknownError(self.id, error) if doubtful else error
        self.settled = True
