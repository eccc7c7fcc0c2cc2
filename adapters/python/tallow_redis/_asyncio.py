"""The adapter for redis.asyncio.Redis and redis.asyncio.RedisCluster."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Any, TypeVar

import redis.asyncio
from redis import exceptions
from redis.asyncio.cluster import ClusterNode
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from ._calls import Calls, PipelineCalls, with_callers_id
from ._connecting import limit_connecting, one_attempt, taking
from ._steps import Address, Exchange, PassOn, Steps
from ._verdict import LOST, shows_outage
from ._wait import SILENCE_LIMIT

T = TypeVar("T")
SHORT_SLEEP = 0.1
NO_RETRY = Retry(NoBackoff(), 0)
# By these a cluster client hands out its nodes, which take commands too.
NODE_FINDERS = (
    "get_node",
    "get_nodes",
    "get_primaries",
    "get_replicas",
    "get_random_node",
    "get_default_node",
    "get_node_from_key",
)


class Adapter(Calls):
    """Carries out the engine's steps on the event loop."""

    def __init__(self, client: Any) -> None:
        super().__init__(client, client.response_callbacks)
        self._nodes: dict[Address, ClusterNode] = {}
        self._must_initialize = self.is_cluster

    def install(self) -> None:
        """Put the adapter in the way of the client's calls."""
        client, close = self.client, self.client.aclose

        async def close_all(*args: Any, **options: Any) -> None:
            # A cluster client also closes itself to start over, while other tasks are using it.
            await close(*args, **options)
            for node in list(self._nodes.values()):
                for connection in list(node._free):
                    await connection.disconnect(nowait=True)

        def pipeline(
            transaction: Any = not self.is_cluster, shard_hint: Any = None
        ) -> Any:
            kind = ClusterPipeline if self.is_cluster else Pipeline
            return kind(self, transaction, shard_hint)

        client._tallow, client.pipeline, client.aclose = self, pipeline, close_all
        client.execute_command = self._execute
        if self.is_cluster:
            client._execute_pipeline_by_slot = self.run_parts
            self._adapt_nodes()
        else:
            limit_connecting(client.connection_pool, connect_in_time)
            client.client = partial(derive, client.client)

    def _execute(self, *args: Any, **options: Any) -> Any:
        return self.run(self.command((args, with_callers_id(options))))

    def _adapt_nodes(self) -> None:
        for_node = self.for_node

        class AdaptedNode(ClusterNode):
            __slots__ = ()

            def execute_command(self, *args: Any, **options: Any) -> Any:
                node = for_node(super().execute_command, self.response_callbacks)
                return node._execute(*args, **options)

        def adapt_found(find: Any, *args: Any, **options: Any) -> Any:
            found = find(*args, **options)
            for node in found if isinstance(found, list) else [found]:
                if type(node) is ClusterNode:
                    node.__class__ = AdaptedNode
            return found

        for name in NODE_FINDERS:
            setattr(self.client, name, partial(adapt_found, getattr(self.client, name)))

    async def run(self, steps: Steps[T]) -> T:
        """Carry out steps, and return their result."""
        if self._must_initialize:  # as the library does at its first command
            self._must_initialize = False
            with suppress(
                exceptions.RedisError, exceptions.RedisClusterException, TimeoutError
            ):
                async with asyncio.timeout(SILENCE_LIMIT):
                    await self.client.initialize()
        was_cancelled = False
        try:
            step = next(steps)
            while True:
                try:
                    if isinstance(step, PassOn):
                        step.result = await self.pass_on(*step.args, **step.options)
                    elif not isinstance(step, list):
                        await asyncio.sleep(step)
                    elif len(step) == 1:
                        await self._exchange(step[0])
                    else:
                        await asyncio.gather(*map(self._exchange, step))
                except BaseException as error:  # noqa: BLE001 - the steps raise it again
                    was_cancelled |= isinstance(error, asyncio.CancelledError)
                    step = steps.throw(error)
                else:
                    step = next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result
        except asyncio.CancelledError:
            was_cancelled = False
            raise
        finally:
            if was_cancelled and (task := asyncio.current_task()):
                task.get_loop().call_soon(cancel_again, task)

    async def _exchange(self, exchange: Exchange) -> None:
        try:
            async with self._connection(exchange) as connection:
                try:
                    with self._watching(connection, exchange):
                        await self._converse(connection, exchange)
                except BaseException:
                    # It may have replies that are unread.
                    await connection.disconnect(nowait=True)
                    raise
        except Exception as error:
            if exchange.sent and not isinstance(error, LOST):
                raise
            exchange.fail(error)

    @contextmanager
    def _watching(self, connection: Any, exchange: Exchange) -> Iterator[None]:
        """Have a reply that no timeout bounds awaited for as long as the server is alive, and the reply not overdue."""
        own_timeout, watchers = connection.socket_timeout, []
        if own_timeout and not exchange.patience:
            yield
            return

        def watch() -> None:
            watchers.append(asyncio.create_task(self._watch(connection, exchange)))

        timer = asyncio.get_running_loop().call_later(SILENCE_LIMIT, watch)
        connection.socket_timeout = None
        try:
            yield
        finally:
            connection.socket_timeout = own_timeout
            timer.cancel()
            for watcher in watchers:
                watcher.cancel()

    async def _watch(self, connection: Any, exchange: Exchange) -> None:
        pulses, server = self.engine.pulses, exchange.address
        since = time.monotonic() - SILENCE_LIMIT
        while True:
            if pulses.is_due(server):
                pulses.note(server, await self._ping(server))
            # redis-py sends under asyncio.wait_for, which can swallow a cancellation. The connection is then another call's.
            if (task := asyncio.current_task()) and task.cancelling():
                return
            is_alive = pulses.is_alive(server, since + SILENCE_LIMIT / 2)
            exchange.had_pulse |= bool(is_alive)
            is_overdue = time.monotonic() - since > (exchange.patience or math.inf)
            if (is_alive is False or is_overdue) and connection._writer:
                connection._writer.transport.abort()
            await asyncio.sleep(1)

    async def _ping(self, server: Address) -> bool:
        pool = self._nodes[server] if server else self.client.connection_pool
        connection = self.spare_connection(pool)
        try:
            await connection.send_command("PING")
            await connection.read_response()
        except Exception as error:  # noqa: BLE001 - a credential provider's must not end the wait
            return not shows_outage(error)
        finally:
            await connection.disconnect(nowait=True)
        return True

    @staticmethod
    async def _converse(connection: Any, exchange: Exchange) -> None:
        packed = connection.pack_commands(args for args, _ in exchange.commands)
        # What is sent to a server that has hung up would be in doubt for nothing.
        if connection.is_connected and connection._reader.at_eof():
            await connection.disconnect(nowait=True)
        if not connection.is_connected:
            await connection.connect()
        await connection.check_health()
        exchange.sent = True
        await connection.send_packed_command(packed, check_health=False)
        for _, undecoded in exchange.commands:
            try:
                exchange.replies.append(await connection.read_response(undecoded))
            except exceptions.ResponseError as error:
                exchange.replies.append(error)

    @asynccontextmanager
    async def _connection(self, exchange: Exchange) -> AsyncIterator[Any]:
        client = self.client
        if exchange.address:
            if exchange.address not in self._nodes:
                self._nodes[exchange.address] = ClusterNode(
                    *exchange.address, **self.node_options()
                )
            node = self._nodes[exchange.address]
            connection = node.acquire_connection()
            try:
                yield connection
            finally:
                node.release(connection)
        elif client.single_connection_client:
            with taking():
                await client.initialize()
            async with client._single_conn_lock:
                yield client.connection
        else:
            with taking():
                connection = await client.connection_pool.get_connection()
            try:
                yield connection
            finally:
                await client.connection_pool.release(connection)


async def connect_in_time(connection: Any, connect: Any) -> None:
    """Connect, unless the server is silent. Under a socket_timeout, redis-py could swallow a cancellation."""
    if connection.is_connected:
        return
    try:
        with one_attempt(connection, NO_RETRY):
            async with asyncio.timeout(None) as limit:
                seconds = SILENCE_LIMIT + (connection.socket_connect_timeout or 0)
                timer = asyncio.create_task(expire_after(limit, seconds))
                try:
                    await connect()
                finally:
                    timer.cancel()
    except TimeoutError:
        await connection.disconnect(nowait=True)
        raise exceptions.TimeoutError("the server is silent") from None


async def expire_after(limit: asyncio.Timeout, seconds: float) -> None:
    """Count the time in short sleeps, so that the delays of a crowded event loop don't pass for a server's silence."""
    for _ in range(round(seconds / SHORT_SLEEP)):
        await asyncio.sleep(SHORT_SLEEP)
    limit.reschedule(0)


def derive(make: Any) -> Any:
    """Return an adapted client."""
    client = make()
    Adapter(client).install()
    return client


def cancel_again(task: "asyncio.Task[Any]") -> None:
    """Deliver a cancellation that was put off for a result's sake, unless it was a timeout's and that has been left."""
    if not task.done() and task.cancelling():
        task.uncancel()
        task.cancel()


class Pipeline(PipelineCalls, redis.asyncio.client.Pipeline):  # type: ignore[misc]
    """redis-py's pipeline, which holds no connection of its own."""

    calls: Adapter

    def __init__(self, adapter: Adapter, transaction: Any, shard_hint: Any) -> None:
        pool: Any = getattr(adapter.client, "connection_pool", None)
        super().__init__(
            pool, adapter.client.response_callbacks, transaction, shard_hint
        )
        self.calls, self.atomic = adapter, bool(transaction)

    def get_encoder(self) -> Any:
        return self.calls.encoder

    async def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
        return await self.calls.run(self._immediate(args, options))

    async def execute(
        self, raise_on_error: bool = True, allow_redirections: bool = True
    ) -> list[Any]:
        try:
            return await self.calls.run(self._execute(raise_on_error))
        finally:
            await self.reset()

    async def reset(self) -> None:
        self.guards = ()
        await super().reset()  # type: ignore[no-untyped-call]


class ClusterPipeline(Pipeline):
    """As in redis-py's own, a command with keys in several slots is queued once for each slot."""

    def _split(self, name: str, keys: Any) -> Any:
        if self.watching and not self.explicit_transaction:
            return self.execute_command(name, *keys)
        for part in self.calls.client._partition_keys_by_slot(keys).values():
            self.execute_command(name, *part)
        return self

    def mset_nonatomic(self, mapping: Any) -> Any:
        for pairs in self.calls.client._partition_pairs_by_slot(mapping).values():
            self.execute_command("MSET", *pairs)
        return self

    def delete(self, *keys: Any) -> Any:
        return self._split("DEL", keys)

    def exists(self, *keys: Any) -> Any:
        return self._split("EXISTS", keys)

    def touch(self, *keys: Any) -> Any:
        return self._split("TOUCH", keys)

    def unlink(self, *keys: Any) -> Any:
        return self._split("UNLINK", keys)
