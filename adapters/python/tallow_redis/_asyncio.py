"""The adapter for redis.asyncio.Redis and redis.asyncio.RedisCluster."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import redis.asyncio
from redis import exceptions
from redis.asyncio.cluster import ClusterNode

from ._calls import LOST, Calls, PipelineCalls, with_callers_id
from ._engine import Address, Exchange, PassOn, Steps

T = TypeVar("T")


class Adapter(Calls):
    """Carries out the engine's steps on the event loop."""

    def __init__(self, client: Any) -> None:
        super().__init__(client, client.response_callbacks)
        self._nodes: dict[tuple[Address, bool], ClusterNode] = {}

    def install(self) -> None:
        """Put the adapter in the way of the client's calls."""
        client, close = self.client, self.client.aclose

        def execute_command(*args: Any, **options: Any) -> Any:
            return self.run(self.command((args, with_callers_id(options))))

        async def close_all(*args: Any, **options: Any) -> None:
            # A cluster client also closes itself to start over, while other tasks are using it.
            await close(*args, **options)
            for node in list(self._nodes.values()):
                for connection in list(node._free):
                    await connection.disconnect(nowait=True)

        def pipeline(
            transaction: Any = not self.is_cluster, shard_hint: Any = None
        ) -> Any:
            return Pipeline(self, transaction, shard_hint)

        client._tallow, client.pipeline, client.aclose = self, pipeline, close_all
        client.execute_command = execute_command

    async def run(self, steps: Steps[T]) -> T:
        """Carry out steps, and return their result."""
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
                except exceptions.ResponseError as error:
                    step = steps.throw(error)
                else:
                    step = next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result

    async def _exchange(self, exchange: Exchange) -> None:
        try:
            async with self._connection(exchange) as connection:
                try:
                    await self._converse(connection, exchange)
                except BaseException:
                    # It may have replies that are unread.
                    await connection.disconnect(nowait=True)
                    raise
        except LOST as error:
            exchange.fail(error)

    @staticmethod
    async def _converse(connection: Any, exchange: Exchange) -> None:
        packed = connection.pack_commands(args for args, _ in exchange.commands)
        if not connection.is_connected:
            await connection.connect()
        exchange.sent = True
        await connection.send_packed_command(packed)
        for _, undecoded in exchange.commands:
            try:
                exchange.replies.append(await connection.read_response(undecoded))
            except exceptions.ResponseError as error:
                exchange.replies.append(error)

    @asynccontextmanager
    async def _connection(self, exchange: Exchange) -> AsyncIterator[Any]:
        client = self.client
        if exchange.address:
            key = (exchange.address, exchange.blocking)
            if key not in self._nodes:
                options = self.node_options(exchange.blocking)
                self._nodes[key] = ClusterNode(*exchange.address, **options)
            connection = self._nodes[key].acquire_connection()
            try:
                yield connection
            finally:
                self._nodes[key].release(connection)
        elif client.single_connection_client:
            await client.initialize()
            async with client._single_conn_lock:
                yield client.connection
        else:
            connection = await client.connection_pool.get_connection()
            try:
                yield connection
            finally:
                await client.connection_pool.release(connection)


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
            if self.scripts:
                await self.load_scripts()  # type: ignore[no-untyped-call]
            return await self.calls.run(self._execute(raise_on_error))
        finally:
            await self.reset()

    async def reset(self) -> None:
        self.guards = ()
        await super().reset()  # type: ignore[no-untyped-call]
