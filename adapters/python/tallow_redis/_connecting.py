"""A pool connects before it hands out a connection, and by default waits for a silent server for ever.

The pool is the caller's, and serves subscriptions too. So a limit holds only while the adapter takes a connection.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any

is_taking: ContextVar[bool] = ContextVar("is_taking", default=False)
# Where the kinds of pool keep their connections.
POOL_LISTS = ("_available_connections", "_in_use_connections", "_connections")


@contextmanager
def taking() -> Iterator[None]:
    """Mark the connections that are opened within as the adapter's."""
    token = is_taking.set(True)
    try:
        yield
    finally:
        is_taking.reset(token)


@contextmanager
def one_attempt(connection: Any, once: Any) -> Iterator[None]:
    """Leave the retries to the adapter, which knows when to give up."""
    own = connection.retry
    try:
        connection.retry = once
        yield
    finally:
        connection.retry = own


def limit_connecting(pool: Any, limited: Callable[[Any, Any], Any]) -> None:
    """Have limited(connection, connect) open the adapter's connections, unless those have a timeout of their own."""
    make = pool.make_connection
    if vars(pool).setdefault("_tallow_make", make) is not make:
        return

    def choose(connection: Any, connect: Any) -> Any:
        if is_taking.get() and not connection.socket_timeout:
            return limited(connection, connect)
        return connect()

    def prepare(connection: Any) -> Any:
        connection.connect = partial(choose, connection, connection.connect)
        return connection

    pool.make_connection = lambda: prepare(make())
    for name in POOL_LISTS:
        for connection in list(getattr(pool, name, ())):
            prepare(connection)
