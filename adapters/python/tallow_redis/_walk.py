"""SCAN and its kin, partition by partition, so that a move can't hide one."""

from collections.abc import Sequence
from typing import Any

from redis import exceptions

from ._engine import Engine
from ._request import Request
from ._steps import SLOT_COUNT, Steps
from ._table import Args, text
from ._verdict import UnknownError

WALKS = frozenset({"scan", "keys", "dbsize", "flushall", "flushdb"})
# A cursor holds a partition's number above that partition's own cursor, as at the gateway.
CURSOR_BITS = 32
LONGEST_SCAN_BATCH = 256


def walk(engine: Engine, args: Args) -> Steps[Any]:
    """Return the reply that one server with all the keys would give."""
    yield from engine.count_partitions()
    everywhere = range(engine.partition_count)
    match text(args[0]).lower():
        case "scan":
            return (yield from scan(engine, number(args[1]), args[2:]))
        case "keys":
            keys, cursor = [], 0
            while True:
                options = ("MATCH", args[1], "COUNT", 1000)
                cursor, page = yield from scan(engine, cursor, options)
                keys += page
                if not cursor:
                    return list(dict.fromkeys(keys))
        case "dbsize":
            return sum((yield from ask(engine, everywhere, args)))
    # Counting first finds a partition that is down while nothing has changed.
    yield from ask(engine, everywhere, ("DBSIZE",))
    try:
        return (yield from ask(engine, everywhere, args))[0]
    except UnknownError:
        raise
    except exceptions.RedisError as error:
        raise UnknownError(None, error) from error


def number(arg: Any) -> int:
    """Read an argument, and refuse a bad one as a server would."""
    try:
        return int(arg)
    except ValueError:
        raise exceptions.ResponseError("invalid cursor or count") from None


def scan(engine: Engine, cursor: int, options: Args) -> Steps[tuple[int, list[Any]]]:
    """Return the next cursor and some keys."""
    partition, inner = divmod(cursor, 1 << CURSOR_BITS)
    if not 0 <= partition < engine.partition_count:
        raise exceptions.ResponseError("invalid cursor")
    pairs = zip(options[::2], options[1::2], strict=False)
    wanted = next((number(n) for word, n in pairs if text(word).lower() == "count"), 10)
    keys: list[Any] = []
    batch = 1
    # A partition may have far fewer keys than are wanted, so ever more are asked at once.
    while partition < engine.partition_count:
        some = range(partition, min(partition + batch, engine.partition_count))
        for after, page in (yield from ask(engine, some, ("SCAN", inner, *options))):
            keys += page
            inner = int(after)
            partition += not inner
            if inner or len(keys) >= wanted:
                return (partition % engine.partition_count) << CURSOR_BITS | inner, keys
        batch = min(4 * batch, LONGEST_SCAN_BATCH)
    return 0, keys


def ask(engine: Engine, partitions: Sequence[int], args: Args) -> Steps[list[Any]]:
    """Return the reply of each partition."""
    requests = [
        Request(
            [("TALLOW", "PARTITION", partition, *args)],
            slots=[-(-partition * SLOT_COUNT // engine.partition_count)],
            writes=text(args[0]).lower().startswith("flush"),
            takes_no_id=True,
        )
        for partition in partitions
    ]
    yield from engine.settle(requests)
    for request in requests:
        if isinstance(request.result, Exception):
            raise request.result
    return [request.result for request in requests]
