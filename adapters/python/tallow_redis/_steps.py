"""The I/O that the engine asks for, and that a blocking or an asyncio adapter carries out."""

from collections.abc import Generator
from dataclasses import dataclass, field
from typing import Any, TypeVar

from redis import exceptions

from ._table import Args
from ._verdict import is_reply

SLOT_COUNT = 16384
# None stands for the gateway.
Address = tuple[str, int] | None


@dataclass(slots=True)
class Exchange:
    """Commands for one server, each with whether its reply stays undecoded."""

    address: Address
    commands: list[tuple[Args, bool]]
    # How long a blocking command may take. Others have the client's own timeout.
    patience: float | None = None
    replies: list[Any] = field(default_factory=list)
    sent: bool = False
    # Whether the server was seen alive while the reply was awaited.
    had_pulse: bool = False

    def fail(self, error: Exception) -> None:
        """Give an error to the commands that have no reply."""
        if self.sent and is_reply(
            error
        ):  # redis-py hangs up after some, such as LOADING
            self.replies.append(error)
            error = exceptions.ConnectionError(f"Connection closed after: {error}")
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
