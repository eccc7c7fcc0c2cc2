"""The adapter for redis.Redis and redis.RedisCluster."""

import math
import time
from collections import ChainMap, deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeVar

import redis
from redis import exceptions
from redis.backoff import NoBackoff
from redis.retry import Retry

from ._calls import Calls, PipelineCalls
from ._connecting import limit_connecting, one_attempt, taking
from ._steps import Address, Exchange, PassOn, Steps
from ._verdict import LOST, is_interruption, shows_outage
from ._wait import SILENCE_LIMIT

T = TypeVar("T")
NO_RETRY = Retry(NoBackoff(), 0)
# So many bytes fit in a socket's buffer, whether or not the server reads.
LONGEST_PROMPT_SEND = 16 << 10


class Adapter(Calls):
    """Carries out the engine's steps with blocking calls."""

    def __init__(self, client: Any) -> None:
        if isinstance(client, redis.RedisCluster):
            node = client.get_redis_connection(client.get_default_node())  # type: ignore[no-untyped-call]
            callbacks: Any = ChainMap(
                client.cluster_response_callbacks, node.response_callbacks
            )
        else:
            callbacks = client.response_callbacks
        super().__init__(client, callbacks)
        if self.is_cluster:  # redis-py leaves most replies in such a block unconverted
            self.block_callbacks = client.cluster_response_callbacks
            self._make_node = client.nodes_manager.create_redis_node
        self._nodes: dict[Address, Any] = {}

    def install(self) -> None:
        """Put the adapter in the way of the client's calls, and those of the clients that it makes."""
        client, close = self.client, self.client.close

        def close_all() -> None:
            close()
            for node in list(self._nodes.values()):
                node.connection_pool.disconnect()

        self._take_calls(client)
        client.close = close_all
        if self.is_cluster:
            client._execute_pipeline_by_slot = self.run_parts
            client.nodes_manager.create_redis_node = lambda *args, **options: (
                self._derive(self._make_node(*args, **options))
            )
            for node in client.get_nodes():
                if node.redis_connection:
                    self._derive(node.redis_connection)
        else:
            limit_connecting(client.connection_pool, connect_in_time)

    def _take_calls(self, client: Any) -> None:
        def pipeline(transaction: Any = not self.walks, shard_hint: Any = None) -> Any:
            return Pipeline(self, transaction, shard_hint)

        client._tallow, client.pipeline = self, pipeline
        client.execute_command = lambda *args, **options: self.run(
            self.command((args, options))
        )
        if isinstance(client, redis.Redis):
            make: Any = client.client
            vars(client)["client"] = lambda: self._derive(make())

    def _derive(self, client: Any) -> Any:
        if self.is_cluster:
            self.for_node(
                client.execute_command, client.response_callbacks
            )._take_calls(client)
        else:
            Adapter(client).install()
        return client

    def run(self, steps: Steps[T]) -> T:
        """Carry out steps, and return their result."""
        try:
            step = next(steps)
            while True:
                try:
                    if isinstance(step, list):
                        self._exchange(step)
                    elif isinstance(step, PassOn):
                        step.result = self.pass_on(*step.args, **step.options)
                    else:
                        time.sleep(step)
                except BaseException as error:  # noqa: BLE001 - the steps raise it again
                    step = steps.throw(error)
                else:
                    step = next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result

    def _exchange(self, exchanges: list[Exchange]) -> None:
        """Send to all servers before reading from any, so that they work at once."""
        with ExitStack() as stack:
            sent = []
            for exchange in exchanges:
                try:
                    connection = stack.enter_context(self._connection(exchange))
                    has_timeout = bool(connection.socket_timeout)
                    awaits = exchange.patience or not has_timeout
                    if not has_timeout:
                        stack.enter_context(limiting_silence(connection))
                    packed = connection.pack_commands(a for a, _ in exchange.commands)
                    connection.connect()
                    connection.check_health()
                    exchange.sent = True
                    if has_timeout or sum(map(len, packed)) <= LONGEST_PROMPT_SEND:
                        connection.send_packed_command(packed, check_health=False)
                    else:
                        self._send_while_alive(exchange, connection, packed)
                    sent.append((exchange, connection, awaits))
                except Exception as error:
                    if is_interruption(error) or (
                        exchange.sent and not isinstance(error, LOST)
                    ):
                        raise
                    exchange.fail(error)
            for exchange, connection, awaits in sent:
                for _, undecoded in exchange.commands:
                    try:
                        if awaits:
                            self._await(exchange, connection.can_read)
                        exchange.replies.append(connection.read_response(undecoded))
                    except exceptions.ResponseError as error:
                        exchange.replies.append(error)
                    except LOST as error:
                        connection.disconnect()
                        exchange.fail(error)
                        break

    def _send_while_alive(
        self, exchange: Exchange, connection: Any, packed: list[bytes]
    ) -> None:
        """A live server stops reading while it works through a pipeline, for longer than the socket's timeout."""
        socket = connection._sock
        unsent = deque(memoryview(item) for item in packed if item)

        def sends_some(_: float) -> bool:
            if not socket:  # another thread has closed the pool
                raise exceptions.ConnectionError("the connection was closed")
            try:
                rest = unsent[0][socket.send(unsent[0]) :]
            except TimeoutError:
                return False
            except OSError as error:
                raise exceptions.ConnectionError(str(error)) from error
            unsent.popleft()
            if rest:
                unsent.appendleft(rest)
            return True

        try:
            while unsent:
                self._await(exchange, sends_some)
        except BaseException:
            connection.disconnect()
            raise

    def _await(self, exchange: Exchange, is_ready: Callable[[float], Any]) -> None:
        """Wait for as long as the server is alive, and the reply not overdue."""
        pulses, server, since = self.engine.pulses, exchange.address, time.monotonic()
        pause = SILENCE_LIMIT
        while not is_ready(pause):
            if pulses.is_due(server):
                pulses.note(server, self._ping(exchange))
            pause, is_alive = 1, pulses.is_alive(server, since + SILENCE_LIMIT / 2)
            exchange.had_pulse |= bool(is_alive)
            if is_alive is False or time.monotonic() - since > (
                exchange.patience or math.inf
            ):
                raise exceptions.TimeoutError("the server is silent")

    def _ping(self, exchange: Exchange) -> bool:
        connection = self.spare_connection(self._server(exchange).connection_pool)
        try:
            connection.send_command("PING")
            connection.read_response()
        except Exception as error:  # a credential provider's must not end the wait
            if is_interruption(error):
                raise
            return not shows_outage(error)
        finally:
            connection.disconnect()
        return True

    @contextmanager
    def _connection(self, exchange: Exchange) -> Iterator[Any]:
        server = self._server(exchange)
        pinned = server.connection
        with taking():
            connection = pinned or server.connection_pool.get_connection()
        if pinned:
            server.single_connection_lock.acquire()
        try:
            yield connection
        except BaseException:
            connection.disconnect()  # it may have replies that are unread
            raise
        finally:
            if pinned:
                server.single_connection_lock.release()
            else:
                server.connection_pool.release(connection)

    def _server(self, exchange: Exchange) -> Any:
        if exchange.address is None:
            return self.client
        if exchange.address not in self._nodes:
            node = self._make_node(*exchange.address, **self.node_options())
            self._nodes.setdefault(exchange.address, node)
        return self._nodes[exchange.address]


@contextmanager
def limiting_silence(connection: Any) -> Iterator[None]:
    """Lend timeouts to a connection that has none."""
    own, own_for_connecting = (
        connection.socket_timeout,
        connection.socket_connect_timeout,
    )
    try:
        connection.socket_connect_timeout = own_for_connecting or SILENCE_LIMIT
        set_timeout(connection, SILENCE_LIMIT)
        with one_attempt(connection, NO_RETRY):
            yield
    finally:
        connection.socket_connect_timeout = own_for_connecting
        set_timeout(connection, own)


def set_timeout(connection: Any, seconds: float | None) -> None:
    """Change the copies too, from which each kind of parser restores the socket's after a poll."""
    connection.socket_timeout = connection._parser._socket_timeout = seconds
    if hasattr(
        buffer := getattr(connection._parser, "_buffer", None), "socket_timeout"
    ):
        vars(buffer)["socket_timeout"] = seconds
    if socket := connection._sock:
        with suppress(OSError):  # another thread may close the pool
            socket.settimeout(seconds)


def connect_in_time(connection: Any, connect: Any) -> None:
    """Connect, unless the server is silent."""
    if not connection._sock:
        with limiting_silence(connection):
            connect()


class Pipeline(PipelineCalls, redis.client.Pipeline):
    """redis-py's pipeline, which holds no connection of its own."""

    calls: Adapter

    def __init__(self, adapter: Adapter, transaction: Any, shard_hint: Any) -> None:
        pool: Any = getattr(adapter.client, "connection_pool", None)
        super().__init__(pool, adapter.callbacks, transaction, shard_hint)
        self.calls, self.atomic = adapter, bool(transaction)

    def get_encoder(self) -> Any:
        return self.calls.encoder

    def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
        return self.calls.run(self._immediate(args, options))

    def execute(self, raise_on_error: bool = True) -> list[Any]:
        try:
            return self.calls.run(self._execute(raise_on_error))
        finally:
            self.reset()

    def reset(self) -> None:
        self.guards = ()
        super().reset()
