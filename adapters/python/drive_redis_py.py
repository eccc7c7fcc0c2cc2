"""Lets the Go tests drive redis-py. See order in ../drivers_test.go for the protocol."""

import asyncio
import contextlib
import inspect
import json
import os
import pickle
import signal
import sys
import time
from typing import Any

import redis
import redis.asyncio
import tallow_redis
from tallow_redis._verdict import wire_text

LIBRARY, MODE, SEED, PROXIES, TIMEOUT, USER, PASSWORD = sys.argv[1:]


class TimeLimit(Exception):
    """What ends a job in a worker of a queue."""


class TimeLimitAsTypeError(TimeLimit, TypeError):
    """One of a kind that the library raises too."""


def interrupt(number: int, frame: Any) -> None:
    """Handle a signal."""
    if number == signal.SIGUSR1:
        raise TimeLimitAsTypeError
    del frame  # an exception that another thread has sent shows none
    raise TimeLimit


def connect(**options: Any) -> Any:
    """Connect, reaching each node through its proxy if it has one."""

    def remap(address: tuple[str, int]) -> tuple[str, int]:
        direct = f"{address[0]}:{address[1]}".removeprefix("::ffff:")
        host, port = json.loads(PROXIES).get(direct, direct).split(":")
        return host, int(port)

    module: Any = redis.asyncio if LIBRARY.endswith("asyncio") else redis
    host, port = SEED.split(":")
    if USER:
        options |= {"username": USER, "password": PASSWORD}
    if MODE == "cluster":
        return module.RedisCluster(host, int(port), address_remap=remap, **options)
    return module.Redis(host=host, port=int(port), **options)


async def done(result: Any) -> Any:
    """Let one piece of code drive both kinds of client."""
    return await result if inspect.isawaitable(result) else result


async def caught(call: Any, *args: Any) -> Any:
    """Return a call's result, or its error."""
    try:
        return await done(call(*args))
    except (
        redis.RedisError,
        redis.exceptions.RedisClusterException,
        TimeLimit,
    ) as error:
        return error


async def tour(client: Any, key: str) -> str:
    """Run commands whose replies the library converts."""
    text, fields, board, items, count = (key + name for name in "abcde")
    await done(client.delete(text, fields, board, items, count))
    replies = [
        await done(client.set(text, "héllo", ex=600)),
        await done(client.set(text, "again", get=True)),
        await done(client.hset(fields, mapping={"level": 3})),
        await done(client.hgetall(fields)),
        await done(client.zadd(board, {"alice": 1.5, "bob": 2})),
        await done(client.zincrby(board, 1, "alice")),
        await done(client.zpopmax(board)),
        await done(client.zmpop(1, [board], min=True)),
        await caught(client.incr, fields),
        await done(client.lpop(items)),
        await done(client.mget([])) if MODE == "gateway" else None,
        await done(client.delete("spread:a", "spread:b")),
        await done(client.ping()),
    ]
    piped = client.pipeline(transaction=False).rpush(items, "a", "b").incr(items)
    replies += await done(piped.lrange(items, 0, -1).lpop(items).execute(False))
    bad = client.pipeline(transaction=False).incr(count).lrange(items, 0, -1)
    replies.append(await caught(bad.set(text, None).execute))
    if MODE == "cluster":
        crossed = await caught(client.rename, "spread:a", "spread:b")
        replies.append(isinstance(crossed, redis.exceptions.RedisClusterException))
    if MODE == "cluster" and LIBRARY.endswith("asyncio"):
        split = client.pipeline().mset_nonatomic({"spread:a": 1, "spread:b": 2})
        replies += await split.delete("spread:a", "spread:b").execute()
    block = client.pipeline(transaction=True)
    if MODE == "cluster":
        await done(block.incr(count).discard())
    block.incr(count).set(text, "last")
    return repr(replies + await done(block.hlen(fields).execute()))


async def queued(pipeline: Any, commands: list[list[str]], ids: list[str]) -> Any:
    """Run commands in a pipeline."""
    for command, own in zip(commands, ids, strict=False):
        with tallow_redis.request_id(own) if own else contextlib.nullcontext():
            pipeline.execute_command(*command)
    for command in commands[len(ids) :]:
        pipeline.execute_command(*command)
    return await done(pipeline.execute(raise_on_error=False))


async def cancel_worker(client: Any, key: str, commands: list[list[str]]) -> list[Any]:
    """Return what a worker has popped, once it has been cancelled. Several commands go as a pipeline."""
    jobs = []

    async def work() -> None:
        while True:
            pipeline = client.pipeline(transaction=False)
            for command in commands:
                pipeline.execute_command(*command)
            if len(commands) == 1:
                jobs.append(await client.execute_command(*commands[0]))
            else:
                jobs.append(await pipeline.execute())

    worker = asyncio.create_task(work())
    while await client.exists(key):
        await asyncio.sleep(0.01)
    worker.cancel()
    await asyncio.wait([worker])
    return jobs


async def connect_on_a_crowded_loop(client: Any, key: str) -> list[Any]:
    """Increment a key, and count the handshakes, each of which takes a slow event loop over 5 s."""
    await client.get(key)
    [connection] = client.connection_pool._available_connections
    await connection.disconnect()
    handshakes = []

    async def shake_hands(_: Any) -> None:
        handshakes.append(connection)
        for _ in range(8):
            time.sleep(0.8)  # noqa: ASYNC251 - it stands for thousands of other tasks
            await asyncio.sleep(0)
        await connection.on_connect()

    connection.redis_connect_func = shake_hands
    return [await client.incr(key), len(handshakes)]


async def end_wait_during_ping(client: Any, key: str) -> list[int]:
    """Count the tasks that outlive a wait, if its PING swallows a cancellation as asyncio.wait_for may."""
    pingers = []

    async def ping(_: Any) -> bool:
        pingers.append(asyncio.current_task())
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.shield(client.rpush(key, "job"))
            await asyncio.Event().wait()
        return True

    client._tallow._ping = ping
    await client.blpop(key)
    _, alive = await asyncio.wait(list(filter(None, pingers)), timeout=30)
    return [len(alive)]


async def timeouts_of_subscriber(client: Any, key: str) -> list[Any]:
    """Return those of the connection that a subscription gets from the pool."""
    subscriber = client.pubsub()
    await done(subscriber.subscribe(key))
    await done(subscriber.get_message(timeout=60))
    connection = subscriber.connection
    socket = getattr(connection, "_sock", None)
    own = [connection.socket_timeout, connection.socket_connect_timeout]
    return [*own, socket and socket.gettimeout(), connection.retry.get_retries()]


async def obey(client: Any, order: dict[str, Any]) -> Any:
    """Carry out one order."""
    kind, key, commands = order["Kind"], order["Key"], order["Commands"]
    match kind:
        case "calls":
            return [await caught(client.execute_command, *c) for c in commands]
        case "pipeline" | "block":
            return await queued(
                client.pipeline(transaction=kind == "block"),
                commands,
                order["IDs"] or [],
            )
        case "watched":
            pipeline = client.pipeline(transaction=True)
            await done(pipeline.watch(key))
            await done(client.execute_command(*commands[0]))
            pipeline.multi()
            return await queued(pipeline, commands[1:], [])
        case "walk":
            scan = client.scan_iter(count=7)
            keys = {k async for k in scan} if inspect.isasyncgen(scan) else set(scan)
            listed = await done(client.keys())
            return [len(keys), len(listed), await done(client.dbsize())]
        case "scripts":
            script = client.register_script(commands[0][1])
            alone, pipeline = await done(script([key])), client.pipeline(False)
            twice = [["EVALSHA", script.sha, "1", key]] * 2
            return [alone, *await queued(pipeline, twice, order["IDs"])]
        case "script":
            return [await done(client.register_script(commands[0][1])([key]))]
        case "scriptInBlock":
            block = client.pipeline(transaction=True)
            await done(client.register_script(commands[0][1])([key], client=block))
            return await done(block.execute())
        case "wholePipeline":
            pipeline = client.pipeline(transaction=False)
            for command in commands:
                pipeline.execute_command(*command)
            return await done(pipeline.execute())
        case "delete":
            return [await done(client.delete(*commands[0]))]
        case "derived":
            derived = (
                client.client() if MODE == "gateway" else client.get_node_from_key(key)
            )
            derived = getattr(derived, "redis_connection", derived)
            return [await done(derived.execute_command("INCR", key))]
        case "burst":
            return [max(await asyncio.gather(*[client.incr(key) for _ in range(50)]))]
        case "crowded":
            return await connect_on_a_crowded_loop(client, key)
        case "endDuringPing":
            return await end_wait_during_ping(client, key)
        case "pid":
            return [os.getpid()]
        case "timeouts":
            return await timeouts_of_subscriber(client, key)
        case "cancel":
            return await cancel_worker(client, key, commands)
        case "flush":
            flushed = await done(client.flushall())
            return list(flushed.values()) if MODE == "cluster" else [flushed]
    variants: list[dict[str, Any]] = [
        {},
        {"decode_responses": True, "encoding": "latin-1"},
        {"protocol": 3},
    ]
    tours = []
    for options in variants:
        for each in connect(**options), tallow_redis.adapt(connect(**options)):
            tours.append(await tour(each, key))
            await done(getattr(each, "aclose", each.close)())
    return tours


def show(reply: Any) -> str:
    """Return a reply as the Go tests expect it."""
    if isinstance(reply, tallow_redis.UnknownError):
        print(reply, file=sys.stderr)
        return f"unknown {pickle.loads(pickle.dumps(reply)).request_id}"
    if isinstance(reply, TimeLimit):
        return f"interrupted {getattr(reply, 'request_id', None)}"
    if isinstance(reply, redis.WatchError):
        return "conflict"
    if isinstance(reply, Exception):
        return f"-{wire_text(reply)}"
    if isinstance(reply, list):
        return ",".join(map(show, reply))
    return "OK" if reply is True else str(reply)


async def main() -> None:
    """Answer each line of standard input."""
    signal.signal(signal.SIGALRM, interrupt)
    signal.signal(signal.SIGUSR1, interrupt)
    real_time = time.time
    time.time = lambda: real_time() - 3600  # this program's clock is an hour behind
    client = tallow_redis.adapt(connect(decode_responses=True))
    while line := await asyncio.to_thread(sys.stdin.readline):
        order = json.loads(line)
        with contextlib.ExitStack() as scope:
            scope.enter_context(tallow_redis.timeout(int(TIMEOUT) / 1000))
            if order["ID"]:
                scope.enter_context(tallow_redis.request_id(order["ID"]))
            replies = await caught(obey, client, order)
        replies = replies if isinstance(replies, list) else [replies]
        print(json.dumps([show(reply) for reply in replies]), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
