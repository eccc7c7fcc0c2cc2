"""What an error says about the attempt that drew it."""

import re
import traceback
from enum import Enum, auto
from itertools import pairwise
from typing import Any

from redis import exceptions
from redis._parsers.base import BaseParser

OUT_OF_TURN = "an earlier request was refused, so this one was not run"
READ_TOO_LATE = "this read of $ has reached its primary too late"
PASSED = "the write was refused, and a later one has run"
PARTLY_APPLIED = "UNKNOWN the command was applied to only some of its slots: "
MISDATED = re.compile(r"(?:IDEXPIRED|ERR this request ID) .*\(time (\d+), era (\d+)\)$")


class UnknownError(exceptions.ResponseError):
    """A write may have taken effect, or may yet. Repeat the call under request_id to learn which.

    That is None if no ID makes a repeat safe. The error of a whole pipeline has each command's outcome in results.
    """

    def __init__(self, request_id: str | None, cause: BaseException) -> None:
        message = f"the write with request ID {request_id} may have run: {cause}"
        super().__init__(f"UNKNOWN {message}")
        self.request_id = request_id
        self.results: list[Any] | None = None
        self.__cause__ = cause

    def __reduce__(self) -> tuple[Any, ...]:
        """Let it pass between processes, as the result of a task does."""
        state = {"results": self.results}
        return UnknownError, (self.request_id, self.__cause__), state


class Verdict(Enum):
    """Only an answer says anything about earlier attempts."""

    ANSWER = auto()
    IN_DOUBT = auto()
    # A gateway has split the command, and another attempt would fail in the same part.
    PARTLY_APPLIED = auto()
    # The others did not run. This one may fare better later.
    BUSY = auto()
    MISDATED = auto()
    TOO_LARGE = auto()
    NO_SCRIPT = auto()
    REFUSED = auto()
    # The client has no connection that it may use.
    BARRED = auto()


REPLIES = [
    (re.compile(pattern), verdict)
    for pattern, verdict in {
        r"UNKNOWN( |$)": Verdict.IN_DOUBT,
        r"(TRYAGAIN|CLUSTERDOWN|LOADING|MOVED)( |$)|ERR max number of clients": Verdict.BUSY,
        rf"IDEXPIRED |{MISDATED.pattern}": Verdict.MISDATED,
        r"OOM |ERR (the reply would exceed|(this command|one command or block) can build|too many keys for one reply"
        r"|the strings are too long for LCS|internal error|command or MULTI block exceeds)": Verdict.TOO_LARGE,
        r"(CROSSSLOT a .*? may take|ERR a block (may (span|have)|across slots (may have|never locks))) ": Verdict.TOO_LARGE,
        r"ERR Protocol error: .* exceeds the limit of ": Verdict.TOO_LARGE,
        r"NOSCRIPT ": Verdict.NO_SCRIPT,
        r"(NOPERM|EXECABORT) ": Verdict.REFUSED,
        r"(NOAUTH|WRONGPASS) ": Verdict.BARRED,
    }.items()
]
# A refusal for the length of an argument or a value. That is an answer, since every attempt meets it.
TOO_LONG = re.compile(
    r"ERR (key|member or field|string|script) exceeds maximum allowed size "
)
LOST = (exceptions.ConnectionError, exceptions.TimeoutError)
FAULTS = (Verdict.IN_DOUBT, Verdict.BUSY, Verdict.BARRED)
# What redis-py raises, and what comes of arguments or replies that it can't make sense of.
LIBRARY_ERRORS = (
    exceptions.RedisError,
    exceptions.RedisClusterException,
    LookupError,
    TypeError,
    ValueError,
)


def is_interruption(error: Exception) -> bool:
    """Tell whether an error comes from outside the call, as from a signal handler. It must reach the caller as it is.

    A credential provider is part of the call, and may raise anything.
    """
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    # So may a signal handler, which alone is given the frame of its caller.
    for caller, frame in pairwise(frames):
        for value in list(frame.f_locals.values()):
            if any(v is caller for v in (value if type(value) is tuple else [value])):
                return True
    return not isinstance(error, LIBRARY_ERRORS) and not any(
        frame.f_code.co_name.startswith("get_credentials") for frame in frames
    )


def is_reply(error: Exception) -> bool:
    """Tell whether a server has sent the error. redis-py makes a ConnectionError of some."""
    has_code = getattr(error, "status_code", None) is not None
    return has_code or isinstance(error, exceptions.ResponseError)


def shows_outage(error: Exception) -> bool:
    """Tell whether a server has failed to answer."""
    return isinstance(error, LOST) and not is_reply(error)


def wire_text(error: Exception) -> str:
    """Return an error reply as it was sent. redis-py takes off the codes that it knows."""
    code = getattr(error, "status_code", None)
    return f"{code} {error}" if code in BaseParser.EXCEPTION_CLASSES else str(error)


def verdict_of(error: Exception, was_sent: bool = True) -> Verdict:
    """Classify an error. If nothing was sent it comes from connecting, and even a reply is then the login's."""
    if not was_sent:
        verdict = verdict_of(error)
        is_outage = isinstance(error, LOST) and verdict is Verdict.IN_DOUBT
        return Verdict.BUSY if is_outage or verdict is Verdict.BUSY else Verdict.BARRED
    if is_reply(error):
        message = wire_text(error)
        cause = message.removeprefix(PARTLY_APPLIED)
        if (
            cause != message
            and verdict_of(exceptions.ResponseError(cause)) not in FAULTS
        ):
            return Verdict.PARTLY_APPLIED
        return next((v for start, v in REPLIES if start.match(message)), Verdict.ANSWER)
    if isinstance(
        error, exceptions.AuthenticationError | exceptions.MaxConnectionsError
    ):
        return Verdict.BARRED
    return Verdict.IN_DOUBT
