"""Turns redis-py's calls into requests, and replies into what redis-py would return."""

from collections.abc import Mapping, Sequence
from typing import Any

from redis import exceptions
from redis.client import EMPTY_RESPONSE, NEVER_DECODE
from redis.crc import key_slot

from ._engine import Engine, PassOn, Routes, Steps
from ._request import Request, UnknownError, callers_id
from ._table import Args, Table, text
from ._walk import WALKS, walk

# A call's arguments, and the options for its reply.
Call = tuple[Args, dict[str, Any]]

# A cluster client's SCAN and FLUSHALL return a value for each node. The adapter's have one, under this name.
NODE_NAME = "cluster"
# These are sent before the server's commands are known, as a server may demand.
HANDSHAKE = frozenset({"auth", "hello", "ping", "select"})
# redis-py waits for a silent node for ever by default. A node holds a request for 4 s at most.
NODE_TIMEOUTS = {"socket_timeout": 5, "socket_connect_timeout": 2}
LOST = (exceptions.ConnectionError, exceptions.TimeoutError)
# The option that holds the ID in whose scope a call was made.
QUEUED_ID = "tallow_request_id"
PLAIN_TYPES = frozenset({str, bytes, int, float})


def with_callers_id(options: dict[str, Any]) -> dict[str, Any]:
    """Note the caller's ID in the options of a call that may be sent from another scope."""
    value = callers_id.get()
    return options if value is None else options | {QUEUED_ID: value}


def id_of(calls: Sequence[Call]) -> str | None:
    """Return the caller's own ID for a command or block."""
    ids = {options[QUEUED_ID] for _, options in calls if QUEUED_ID in options}
    if len(ids) > 1:
        raise exceptions.RedisError(
            "a block has one request ID, but its commands have several"
        )
    return ids.pop() if ids else callers_id.get()


def words(args: Args) -> Args:
    """Split a name such as "XGROUP CREATE", as redis-py does only at the start of a command."""
    name = text(args[0])
    return (*name.split(), *args[1:]) if " " in name else args


class Calls:
    """The part of an adapter that does no I/O."""

    def __init__(self, client: Any, callbacks: Mapping[str, Any]) -> None:
        self.client = client
        self.pass_on = client.execute_command
        self.callbacks = self.block_callbacks = callbacks
        self.encoder = client.get_encoder()
        self.is_cluster = hasattr(client, "nodes_manager")
        if self.is_cluster:
            manager = client.nodes_manager
            nodes = [*manager.startup_nodes.values(), *client.get_nodes()]
            seeds = [(node.host, int(node.port)) for node in nodes]
            self.engine = Engine(Routes(seeds, manager.remap_host_port))
        else:
            # Programs often make a client for each task, around one pool.
            shared = vars(client.connection_pool)
            self.engine = shared.setdefault("_tallow_engine", Engine(None))

    def node_options(self, blocking: bool) -> dict[str, Any]:
        """Return the client's options for a connection to a node, with timeouts."""
        options = dict(self.client.nodes_manager.connection_kwargs)
        for name, seconds in NODE_TIMEOUTS.items():
            if not (blocking and name == "socket_timeout"):
                options[name] = options.get(name) or seconds
        return options

    def command(self, call: Call) -> Steps[Any]:
        """Run one command."""
        if text(call[0][0]).lower() in HANDSHAKE:
            return (yield from self._keyless(call))
        [result] = yield from self.pipeline([call])
        if isinstance(result, Exception):
            raise result
        return result

    def pipeline(self, calls: Sequence[Call]) -> Steps[list[Any]]:
        """Run commands in their order. Each result is a value or an exception."""
        commands = [words(args) for args, _ in calls]
        if any(text(command[0]).lower() in ("multi", "watch") for command in commands):
            raise exceptions.RedisError("MULTI and WATCH need a pipeline's own methods")
        # As with bare redis-py, a bad argument fails a pipeline before any of it is sent.
        for arg in (a for c in commands for a in c if type(a) not in PLAIN_TYPES):
            self.encoder.encode(arg)
        table = yield from self.engine.table(commands)
        results: list[Any] = []
        waiting: list[Request] = []

        def flush() -> Steps[None]:
            yield from self.engine.settle(waiting)
            for request in waiting:
                results.append(
                    self._convert(calls[len(results)], request.result, self.callbacks)
                )
            waiting.clear()

        for call, command in zip(calls, commands, strict=True):
            request = self._request(table, [command], id_of([call]))
            if request.slots:
                request.undecoded = NEVER_DECODE in call[1]
                waiting.append(request)
                continue
            yield from flush()
            try:
                results.append((yield from self._keyless(call)))
            except exceptions.ResponseError as error:
                results.append(error)
        yield from flush()
        return results

    def watch(self, keys: Args) -> Steps[list[Args]]:
        """Return guards for a block. They travel in it, so it can be repeated on any connection."""
        tokens = yield from self.command((("WATCHTOKEN", *keys), {}))
        return [("IFUNCHANGED", *pair) for pair in zip(keys, tokens, strict=True)]

    def block(self, calls: Sequence[Call], guards: Sequence[Args]) -> Steps[list[Any]]:
        """Run commands in a MULTI block. Each result is a value or an exception."""
        commands = [words(a) for a, options in calls if EMPTY_RESPONSE not in options]
        table = yield from self.engine.table(commands)
        # Only a first command with a key can carry the ID.
        keys = [self._keys(table, command) for command in commands]
        opener = (
            [("EXISTS", k[0]) for k in keys if k][:1] if keys and not keys[0] else []
        )
        request = self._request(table, [*opener, *commands], id_of(calls))
        request.guards, request.brief, request.blocking = guards, False, False
        request.slots += [self._slot(key) for _, key, _ in guards]
        # A node would redirect some of its commands, and so would the next.
        if self.is_cluster and len(set(request.slots)) > 1:
            raise exceptions.CrossSlotTransactionError("a block's keys need one slot")  # type: ignore[no-untyped-call]
        yield from self.engine.settle([request])
        if isinstance(request.result, Exception):
            raise request.result
        if request.result is None:
            raise exceptions.WatchError("Watched variable changed.")
        replies = iter(request.result[len(opener) :])
        return [
            options[EMPTY_RESPONSE]
            if EMPTY_RESPONSE in options
            else self._convert((args, options), next(replies), self.block_callbacks)
            for args, options in calls
        ]

    def _slot(self, key: Any) -> int:
        return key_slot(bytes(self.encoder.encode(key)))

    @staticmethod
    def _keys(table: Table, command: Args) -> Args:
        spec, args = table.lookup(command)
        return spec.keys(args) if spec else ()

    def _request(
        self, table: Table, commands: list[Args], own_id: str | None
    ) -> Request:
        request = Request(commands)
        for command in commands:
            spec, args = table.lookup(command)
            if spec and (keys := spec.keys(args)):
                request.slots += map(self._slot, keys)
                request.writes |= "readonly" not in spec.flags
                request.blocking = spec.waits(args)
                request.brief = "fast" in spec.flags and len(keys) == 1
        if request.slots and text(commands[0][0]).lower() == "once":
            request.id, request.writes = commands[0][1], True
            commands[0] = commands[0][2:]
        elif request.writes:
            request.id = own_id
        request.has_callers_id = request.id is not None
        return request

    def _keyless(self, call: Call) -> Steps[Any]:
        args, options = call
        name, targets = text(args[0]).lower(), options.get("target_nodes")
        names_nodes = targets is not None and not isinstance(targets, str)
        if not self.is_cluster or name not in WALKS or names_nodes:
            step = PassOn(args, {k: v for k, v in options.items() if k != QUEUED_ID})
            yield step
            return step.result
        reply = yield from walk(self.engine, args)
        if name == "scan":
            return {NODE_NAME: reply[0]}, reply[1]
        reply = self._convert(call, reply, self.callbacks)
        return {NODE_NAME: reply} if name.startswith("flush") else reply

    @staticmethod
    def _convert(call: Call, reply: Any, callbacks: Mapping[str, Any]) -> Any:
        args, options = call
        if isinstance(reply, Exception):
            return options.get(EMPTY_RESPONSE, reply)
        if callback := callbacks.get(args[0]):
            hints = ("keys", "target_nodes", NEVER_DECODE, EMPTY_RESPONSE, QUEUED_ID)
            return callback(
                reply, **{k: v for k, v in options.items() if k not in hints}
            )
        return reply


class PipelineCalls:
    """The part of an adapted pipeline that does no I/O. It is mixed into redis-py's class."""

    calls: Calls
    atomic: bool
    guards: Sequence[Args] = ()

    command_stack: Any
    explicit_transaction: bool
    watching: bool
    raise_first_error: Any

    def pipeline_execute_command(self, *args: Any, **options: Any) -> Any:
        """Queue a command."""
        if args[0] == "DISCARD" and self.calls.is_cluster:  # as a ClusterPipeline does
            self.command_stack, self.guards = [], ()
            self.watching = self.explicit_transaction = False
        else:
            self.command_stack.append((args, with_callers_id(options)))
        return self

    def _immediate(self, args: Args, options: dict[str, Any]) -> Steps[Any]:
        """Run a command at once, as redis-py does between WATCH and MULTI."""
        if args[0] == "WATCH":
            self.guards = [*self.guards, *(yield from self.calls.watch(args[1:]))]
        elif args[0] in ("UNWATCH", "DISCARD"):
            self.guards = ()
        else:
            return (yield from self.calls.command((args, options)))
        self.watching = bool(self.guards)
        return True

    def _execute(self, raise_on_error: bool) -> Steps[list[Any]]:
        stack = self.command_stack
        if not stack and not self.watching:
            return []
        if self.atomic or self.explicit_transaction:
            results = yield from self.calls.block(stack, self.guards)
        else:
            results = yield from self.calls.pipeline(stack)
        # Bare redis-py always raises these. Here that must not hide the outcome of another command.
        if results and all(isinstance(result, LOST) for result in results):
            raise results[0]
        if raise_on_error:
            for kind in UnknownError, LOST:
                for result in results:
                    if isinstance(result, kind):
                        raise result
            self.raise_first_error(stack, results)
        return results
