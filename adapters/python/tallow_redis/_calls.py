"""Turns redis-py's calls into requests, and replies into what redis-py would return."""

import time
from asyncio import CancelledError
from collections.abc import Mapping, Sequence
from copy import copy
from functools import partial
from typing import Any, Self

from redis import exceptions
from redis.client import EMPTY_RESPONSE, NEVER_DECODE
from redis.crc import key_slot

from ._engine import Engine
from ._ids import Stem, id_of_command, names_call, under_once
from ._request import Request, callers_id, doubt_of_call, effects_of, id_of_call
from ._routes import Routes
from ._stages import stages_of
from ._steps import PassOn, Steps
from ._table import Args, Table, changes_settings, may_pop, text
from ._wait import SILENCE_LIMIT, Wait, pins_of
from ._walk import WALKS, walk

# A call's arguments, and the options for its reply.
Call = tuple[Args, dict[str, Any]]

# A cluster client's SCAN and FLUSHALL return a value for each node. The adapter's have one, under this name.
NODE_NAME = "cluster"
# These are sent before the server's commands are known, as a server may demand.
HANDSHAKE = frozenset({"auth", "hello", "ping", "select", "cluster", "command"})
PUBLISHING = frozenset({"publish", "spublish"})
# redis-py 7 waits for a silent node for ever by default.
NODE_TIMEOUTS = {"socket_timeout": SILENCE_LIMIT, "socket_connect_timeout": 2}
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


def is_walk(command: Args) -> bool:
    """Tell whether a command covers all keys."""
    return text(command[0]).lower() in WALKS


class CrossSlotError(
    exceptions.RedisClusterException, exceptions.ClusterCrossSlotError
):
    """A command's keys span slots. redis-py raises the first kind, and a node's refusal is of the second."""


class NoRouteError(exceptions.RedisClusterException, exceptions.ResponseError):
    """redis-py knows no node for a command, and has sent nothing. A pipeline goes on, as after an error reply."""


class Calls:
    """The part of an adapter that does no I/O."""

    def __init__(self, client: Any, callbacks: Mapping[str, Any]) -> None:
        self.client = client
        self.pass_on = client.execute_command
        self.callbacks = self.block_callbacks = callbacks
        self.encoder = client.get_encoder()
        self.is_cluster = hasattr(client, "nodes_manager")
        self.walks = self.is_cluster
        if self.is_cluster:
            manager = client.nodes_manager
            nodes = [*manager.startup_nodes.values(), *client.get_nodes()]
            seeds = [(node.host, int(node.port)) for node in nodes]
            self.engine = Engine(Routes(seeds, manager.remap_host_port))
        else:
            # Programs often make a client for each task, around one pool.
            shared = vars(client.connection_pool)
            self.engine = shared.setdefault("_tallow_engine", Engine(None))

    def for_node(self, pass_on: Any, callbacks: Mapping[str, Any]) -> Self:
        """Return the adapter for the client of one node, which gets only the commands without a key."""
        node = copy(self)
        node.pass_on, node.walks = pass_on, False
        node.callbacks = node.block_callbacks = callbacks
        return node

    def node_options(self) -> dict[str, Any]:
        """Return the client's options for a connection to a node, with timeouts."""
        options = dict(self.client.nodes_manager.connection_kwargs)
        for name, seconds in NODE_TIMEOUTS.items():
            options[name] = options.get(name) or seconds
        return options

    @staticmethod
    def spare_connection(pool: Any) -> Any:
        """Return a connection that takes no place in a pool, and makes one attempt."""
        once: dict[str, Any] = {
            "retry": None,
            "retry_on_error": [],
            "retry_on_timeout": False,
        }
        timeouts = dict.fromkeys(NODE_TIMEOUTS, SILENCE_LIMIT)
        return pool.connection_class(**pool.connection_kwargs | timeouts | once)

    def command(self, call: Call) -> Steps[Any]:
        """Run one command."""
        if text(words(call[0])[0]).lower() in HANDSHAKE:
            return (yield from self._keyless(call))
        [result], _ = yield from self.pipeline([call])
        if isinstance(result, Exception):
            raise result
        return result

    def pipeline(self, calls: Sequence[Call]) -> Steps[tuple[list[Any], list[Request]]]:
        """Run commands in their order. Return a value or an exception for each, and their requests."""
        commands = [self._fixed(args) for args, _ in calls]
        if any(text(command[0]).lower() in ("multi", "watch") for command in commands):
            raise exceptions.RedisError("MULTI and WATCH need a pipeline's own methods")
        began = time.monotonic()
        table = yield from self.engine.table(commands)
        requests: list[Request] = []
        stem = Stem()
        for number, (call, command) in enumerate(zip(calls, commands, strict=True)):
            request = Request([command], stem=stem, number=number)
            request.began = 0 if requests else began
            request.undecoded = NEVER_DECODE in call[1]
            self._classify(table, request, id_of([call]))
            if self.walks and len(set(request.slots)) > 1:
                raise CrossSlotError(  # type: ignore[no-untyped-call]
                    f"{call[0][0]} - all keys must map to the same key slot"
                )
            if not request.slots and self._runs_apart(table, request, call[1]):
                request.run = partial(self._keyless, call)
            requests.append(request)
        yield from self._settle(requests)
        pairs = zip(calls, requests, strict=True)
        return [
            r.result if r.run else self._convert(call, r.result, self.callbacks)
            for call, r in pairs
        ], requests

    def _runs_apart(
        self, table: Table, request: Request, options: Mapping[str, Any]
    ) -> bool:
        """Tell whether a command without keys is left to the library or to a walk, and goes in no round."""
        [command] = request.commands
        # The library would fail to route it, with an error like that of an outage. A node says what is wrong with it.
        if self.walks and table.rejects(command) and "target_nodes" not in options:
            return False
        return not request.writes or (self.is_cluster and is_walk(command))

    def run_parts(self, name: str, parts: Mapping[int, Args]) -> Any:
        """Run a command that a cluster client has split by slot."""
        pipeline = self.client.pipeline(transaction=False)
        pipeline.is_one_command = True
        for args in parts.values():
            pipeline.execute_command(name, *args)
        return pipeline.execute()

    def watch(self, keys: Args) -> Steps[list[Args]]:
        """Return guards for a block. They travel in it, so it can be repeated on any connection."""
        tokens = yield from self.command((("WATCHTOKEN", *keys), {}))
        return [("IFUNCHANGED", *pair) for pair in zip(keys, tokens, strict=True)]

    def block(self, calls: Sequence[Call], guards: Sequence[Args]) -> Steps[list[Any]]:
        """Run commands in a MULTI block. Each result is a value or an exception."""
        commands = [
            self._fixed(a) for a, options in calls if EMPTY_RESPONSE not in options
        ]
        commands[:1] = map(under_once, commands[:1])
        table = yield from self.engine.table(commands)
        own_id = id_of(calls)
        first = tuple(map(text, commands[0][:2])) if commands else ("",)
        if not guards:
            repeated = (
                first[-1]
                if first[0].lower() == "once"
                else id_of_command(text(own_id), 0)
            )
            guards = self.engine.guards_kept_for((repeated, first))
        # Only a first command with a key can carry the ID.
        keys = [self._keys(table, command) for command in commands]
        keys += [guard[1:2] for guard in guards]
        opener: list[Args] = []
        if keys and not keys[0]:
            opener += [("EXISTS", k[0]) for k in keys if k][:1]
        if opener and first[0].lower() == "once":
            opener[0], commands[0] = (*first, *opener[0]), commands[0][2:]
        request = Request([*opener, *commands], guards=guards)
        self._classify(table, request, own_id)
        request.slots += [self._slot(key) for _, key, _ in guards]
        # A node would redirect some of its commands, and so would the next.
        if self.is_cluster and len(set(request.slots)) > 1:
            raise exceptions.CrossSlotTransactionError("a block's keys need one slot")  # type: ignore[no-untyped-call]
        try:
            yield from self._settle([request])
        finally:
            if guards and request.id and request.in_doubt and not request.answered:
                self.engine.keep_guards((request.id, first), guards)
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

    def _settle(self, requests: Sequence[Request]) -> Steps[None]:
        """A call that is cancelled still returns an element that it has taken. Any other interruption gets the call's ID."""
        try:
            try:
                yield from self.engine.settle(requests)
            except CancelledError:
                if not (yield from self.engine.withdraw(requests)):
                    raise
        except BaseException as interruption:
            if effects_of(requests):
                vars(interruption)["request_id"] = id_of_call(requests)
            raise

    def _fixed(self, args: Args) -> Args:
        """Return what every attempt sends. As with bare redis-py, a bad argument fails a call before any of it is sent."""
        encode = self.encoder.encode
        return [a if type(a) in PLAIN_TYPES else bytes(encode(a)) for a in words(args)]

    def _slot(self, key: Any) -> int:
        return key_slot(bytes(self.encoder.encode(key)))

    @staticmethod
    def _keys(table: Table, command: Args) -> Args:
        spec, args = table.lookup(command)
        return spec.keys(args) if spec else ()

    def _classify(self, table: Table, request: Request, own_id: str | None) -> None:
        """Take note of what a request's commands do."""
        is_block, has_write, request.grows = request.guards is not None, False, True
        staged, has_read = [], False
        for command in request.commands:
            spec, args = table.lookup(command)
            if not spec:
                continue
            request.grows &= "denyoom" in spec.flags and "blocking" not in spec.flags
            if keys := spec.keys(args):
                request.key = request.key if request.slots else keys[0]
                request.slots += map(self._slot, keys)
                if "readonly" not in spec.flags:
                    has_write = True
                    staged.append(text(args[0]).lower())
                    # A block may delete what it has read.
                    deletes = has_read and "denyoom" not in spec.flags
                    request.may_pop |= may_pop(args) or deletes
                has_read |= "readonly" in spec.flags
                request.brief = not is_block and "fast" in spec.flags and len(keys) == 1
                if not is_block and "blocking" in spec.flags:
                    request.wait = Wait.of(args)
                    request.pins = pins_of(args, keys) if request.wait else None
            elif text(args[0]).lower() in PUBLISHING and len(args) > 1:
                request.writes, request.is_message = True, not is_block
                request.route = self._slot(args[1])
                staged.append(text(args[0]).lower())
            elif changes_settings(args):
                request.writes = True
            elif "write" in spec.flags:
                request.writes = True
                has_write |= not is_walk(args)
        request.writes |= has_write
        request.stage, request.awaits = stages_of(staged)
        first, *rest = request.commands or [("",)]
        if request.slots and text(first[0]).lower() == "once":
            request.id, request.writes = text(first[1]), True
            request.commands = [first[2:], *rest]
        # The server refuses an ID for a script without keys, which it could not keep from running twice.
        elif own_id is not None and (has_write or (request.writes and request.slots)):
            request.id = id_of_command(text(own_id), request.number)
        elif request.brief and names_call(text(own_id)):
            request.earlier_id = id_of_command(text(own_id), request.number)
        request.has_callers_id = request.id is not None

    def _keyless(self, call: Call) -> Steps[Any]:
        args, options = call
        name, targets = text(args[0]).lower(), options.get("target_nodes")
        names_nodes = targets is not None and not isinstance(targets, str)
        if not self.walks or name not in WALKS or names_nodes:
            step = PassOn(args, {k: v for k, v in options.items() if k != QUEUED_ID})
            try:
                yield step
            except exceptions.RedisClusterException as error:
                # It raises that kind in an outage too, which must stop the rest of a pipeline.
                if str(error).startswith("No way to dispatch"):
                    raise NoRouteError(str(error)) from error  # type: ignore[no-untyped-call]
                raise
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
    is_one_command = False

    command_stack: Any
    explicit_transaction: bool
    watching: bool
    scripts: Any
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
        stack = self._with_texts()
        if not stack and not self.watching:
            return []
        if self.atomic or self.explicit_transaction:
            results = yield from self.calls.block(stack, self.guards)
        else:
            results, requests = yield from self.calls.pipeline(stack)
            doubt = doubt_of_call(requests, self.is_one_command)
            if raise_on_error and doubt:
                doubt.results = results
                raise doubt
            # Bare redis-py always raises these. Here that must not hide the outcome of another command.
            errors = (result for result in results if isinstance(result, Exception))
            lost = [e for e in errors if not isinstance(e, exceptions.ResponseError)]
            if lost and (
                raise_on_error
                or not any(r.answered or (r.writes and r.in_doubt) for r in requests)
            ):
                raise lost[0]
        if raise_on_error:
            self.raise_first_error(self.command_stack, results)
        return results

    def _with_texts(self) -> list[Call]:
        """Return the queued commands. Scripts go with their text, so that none can be missing in its turn."""
        texts = {script.sha: script.script for script in self.scripts}
        return [
            (("EVAL", texts[args[1]], *args[2:]), options)
            if args[0] == "EVALSHA" and args[1] in texts
            else (args, options)
            for args, options in self.command_stack
        ]
