// The adapter for node-redis. It takes each command once the library has applied its options, such as keyPrefix.

import { errorMonitor } from "node:events";
import { isDeepStrictEqual } from "node:util";
import { AbortError, ClientClosedError, ClientOfflineError, createClient, ErrorReply, RESP_TYPES, SimpleError, WatchError } from "redis";
import { doubtOfCall } from "./failures.js";
import { callersId, noteId } from "./ids.js";
import { Batch } from "./request.js";
import { Session } from "./session.js";
import { split } from "./split.js";

export { withRequestId } from "./ids.js";
export { UnknownError } from "./verdict.js";

/** @import {CallOptions} from "./request.js" */
/** @import {Address, Library, Link} from "./servers.js" */
/** @import {Args} from "./table.js" */

/**
 * The parts of the library that the adapter uses or replaces. Those with an underscore are not public.
 * @typedef {(args: Args, options?: object) => Promise<unknown>} Send
 * @typedef {{redisArgs: Args, keys: Args, preserve?: unknown}} Parser
 * @typedef {(reply: unknown, preserve: unknown, typeMapping: unknown) => unknown} Transform
 * @typedef {(client: object, options: CallOptions | undefined) => Promise<unknown>} Run
 * @typedef {(...params: unknown[]) => unknown} Method
 * @typedef {{addCommand: Method} & Record<string, Method>} Multi
 * @typedef {Record<string, {SHA1: string, SCRIPT: string}>} Scripts
 * @typedef {{args: Args}[]} Queue
 * @typedef {Address & {client?: {_self: Client}}} Node
 * @typedef {Record<"close" | "quit" | "QUIT" | "destroy" | "disconnect", (() => unknown) | undefined>} Closers
 * @typedef {Closers & {isOpen: boolean, _commandOptions?: CallOptions, _keyPrefix: unknown, duplicate: (this: object, overrides?: object) => object}} Common
 * @typedef {Common & {
 *   options: {commandsQueueMaxLength?: number, disableOfflineQueue?: boolean, scripts?: Scripts, socket?: object}, createPool(options: unknown): {_self: Pool},
 *   isReady: boolean, isWatching: boolean, UNWATCH(): Promise<unknown>, sendCommand: Send,
 *   _executeMulti(this: Common, commands: {args: Args}[]): Promise<unknown>,
 *   _executePipeline(this: Common, commands: {args: Args}[]): Promise<unknown>,
 *   _resetDesyncedConnection(error: Error): void, MULTI(this: Common): Multi, multi: Client["MULTI"],
 * }} Client
 * @typedef {Common & {
 *   _options: Omit<import("redis").RedisClusterOptions, "modules" | "functions" | "scripts"> & {scripts?: Scripts}, masters: Node[], replicas: Node[],
 *   Multi: new (...args: unknown[]) => Multi, MULTI(this: Cluster, routing: unknown): object, multi: Cluster["MULTI"],
 *   nodeClient(node: unknown): Promise<{_self: Client}>, getNodeClientForKey(...args: unknown[]): Promise<{_self: Client}>,
 *   emit(event: string, ...args: unknown[]): void, on(event: string, listener: () => void): void,
 *   _execute(parser: Parser, isReadonly: unknown, options: CallOptions | undefined, run: Run, ...rest: unknown[]): Promise<unknown>,
 *   _executeWithPolicies(parser: Parser, isReadonly: unknown, options: CallOptions | undefined, makeRun: (parser: Parser) => Run): Promise<unknown>,
 * }} Cluster
 * @typedef {{execute(work: (client: object) => unknown): Promise<unknown>, MULTI(this: object): Multi, multi: Pool["MULTI"], Multi: Cluster["Multi"]}} Pool
 * @typedef {import("redis").RedisClientType} Connection
 */

/** @type {WeakSet<object>} */
const adapted = new WeakSet();

/**
 * @template {object} Adapted
 * @param {Adapted} client
 * @param {import("./index.js").Options} [options]
 * @returns {Adapted}
 */
export const adapt = (client, options) => adaptWithin(undefined, client, options);

/** @typedef {{address: Address, map: (address: Address) => Address}} Origin The node from whose client another has been made. */

/** @type {<Adapted extends object>(origin: Origin | undefined, client: Adapted, options?: import("./index.js").Options) => Adapted} */
function adaptWithin(origin, client, options) {
  // What withCommandOptions and its kin return inherits from this.
  const self = /** @type {{_self?: Client | Cluster}} */ (client)._self;
  if (!self || !("_executeMulti" in self || "masters" in self)) throw new TypeError("adapt takes what createClient or createCluster returns");
  if (adapted.has(self)) return client;
  const session = "masters" in self ? adaptCluster(self, options) : adaptClient(self, origin, options);
  adapted.add(self);
  adaptOffspring(self, origin, options);
  for (const name of /** @type {const} */ (["close", "quit", "QUIT", "destroy", "disconnect"])) {
    const end = self[name]?.bind(self);
    const endAll = () => {
      session.close();
      return end?.();
    };
    if (end) self[name] = name === "destroy" || name === "disconnect" ? endAll : () => session.drain().then(endAll);
  }
  return client;
}

/** @type {(self: Client | Cluster, origin: Origin | undefined, options?: import("./index.js").Options) => void} */
function adaptOffspring(self, origin, adapterOptions) {
  const { duplicate } = self;
  self.duplicate = function (overrides) {
    return adaptWithin(origin, duplicate.call(this, overrides), adapterOptions);
  };
  if ("masters" in self) return;
  const createPool = self.createPool.bind(self);
  self.createPool = (options) => {
    const pool = createPool(options);
    adaptPool(pool._self, self.options.scripts, (client) => adaptWithin(origin, client, adapterOptions));
    return pool;
  };
}

/** @type {(self: Client, origin: Origin | undefined, options?: import("./index.js").Options) => Session} */
function adaptClient(self, origin, adapterOptions) {
  if (self.options.commandsQueueMaxLength) throw new TypeError("commandsQueueMaxLength could cut a block short, so the adapter can't work with it");
  // A duplicate may have been given another server.
  const isNode = origin && isDeepStrictEqual(addressOf(self.options), origin.address);
  const servers = isNode ? { isNode, cluster: nodesFrom(origin, self) } : { gateway: gatewayOf(self) };
  const session = new Session({ ...replies, ...servers, isClosed: () => !self.isOpen }, adapterOptions);
  takeCalls(self, session);
  takeSubscriptions(self, session);
  return session;
}

/** @type {(self: object, session: Session) => void} The library queues these by another way than sendCommand, so they would pass earlier calls. */
function takeSubscriptions(self, session) {
  const methods = /** @type {Record<string, Method>} */ (self);
  for (const name of ["subscribe", "unsubscribe", "pSubscribe", "pUnsubscribe", "sSubscribe", "sUnsubscribe"]) {
    const change = methods[name]?.bind(self);
    methods[name] = methods[name.toUpperCase()] = (...params) => session.send([name], undefined, () => change?.(...params));
  }
}

/** @type {(origin: Origin, self: Client) => Library["cluster"]} */
const nodesFrom = ({ address, map }, { options }) => ({
  seeds: () => [address],
  map,
  connect: (node) => ownLink({ ...options, readonly: false, socket: { ...options.socket, ...node } }, () => undefined),
});

/** @type {(options: {url?: string, socket?: object}) => Address} */
function addressOf({ url, socket }) {
  const parsed = new URL(url ?? "redis://localhost");
  const { host, port } = { host: parsed.hostname.replace(/^\[|\]$/g, ""), port: Number(parsed.port || 6379), ...socket };
  return { host, port };
}

/** @type {(self: Client) => Library["gateway"]} */
function gatewayOf(self) {
  const connection = /** @type {Connection} */ (/** @type {unknown} */ (self));
  const link = linkOver(connection, (isSilent) => {
    if (isSilent && self.isReady) self._resetDesyncedConnection(new Error("the server is silent"));
  });
  return { ...link, another: () => ownLink(self.options, () => undefined) };
}

/** @type {(self: Pool, scripts: Scripts | undefined, adaptMember: (client: object) => object) => void} */
function adaptPool(self, scripts, adaptMember) {
  const [execute, multi] = [self.execute.bind(self), self.multi];
  self.execute = (work) => {
    const id = callersId.getStore(); // work that has waited for a client starts in the scope of another's
    return callersId.run(undefined, () => execute((client) => callersId.run(id, () => work(adaptMember(client)))));
  };
  self.multi = self.MULTI = function () {
    return keepingIds(scripts, (prepare) => {
      /** @typedef {(queue: Queue) => unknown} Execute */
      const Multi = class extends self.Multi {
        /** @param {[Execute, Execute, ...unknown[]]} params */
        constructor(...[asBlock, asPipeline, ...rest]) {
          super((/** @type {Queue} */ queue) => asBlock(prepare(queue)), (/** @type {Queue} */ queue) => asPipeline(prepare(queue)), ...rest);
        }
      };
      const maker = { Multi };
      Object.setPrototypeOf(maker, this);
      return multi.call(maker);
    });
  };
}

/** @type {(self: Client, session: Session) => void} */
function takeCalls(self, session) {
  const [sendCommand, multi] = [self.sendCommand.bind(self), self.multi];
  self.multi = self.MULTI = function () {
    const batch = keepingIds(self.options.scripts, (withIds) => {
      const runners = {
        _executeMulti: (/** @type {Queue} */ queue) => self._executeMulti.call(this, withIds(queue)),
        _executePipeline: (/** @type {Queue} */ queue) => self._executePipeline.call(this, withIds(queue)),
      };
      Object.setPrototypeOf(runners, this);
      return multi.call(/** @type {Common & typeof runners} */ (runners));
    });
    return Object.assign(batch, { sendCommand: (/** @type {Args} */ args) => batch.addCommand([...args]) });
  };
  /** Whether an UNWATCH is only for the library's own record. In a cluster, a block may leave the watch for the next. */
  let keepsWatch = false;
  /** @this {Common} */
  self.sendCommand = function (args, options) {
    if (keepsWatch) return Promise.resolve("OK");
    const merged = { ...this._commandOptions, ...options };
    return send(session, args, merged, () => sendCommand(args, merged));
  };
  self._executePipeline = function (commands) {
    const options = { ...this._commandOptions };
    return sendAll(session, commands.map(({ args }) => args), options, { passOn: (args) => sendCommand(args, options) });
  };
  self._executeMulti = function (commands) {
    const replies = runBlock(session, commands, this._commandOptions);
    keepsWatch = session.library.cluster !== undefined;
    if (self.isWatching) void self.UNWATCH().catch(() => undefined);
    keepsWatch = false;
    return replies;
  };
}

/**
 * Makes a batch that notes the ID in whose scope each command is queued. `make` gets what gives the queue those IDs.
 * Its defined scripts go with their text, so that none can be missing in its turn.
 * @type {(scripts: Scripts | undefined, make: (withIds: (queue: Queue) => Queue) => Multi) => Multi}
 */
function keepingIds(scripts, make) {
  /** @type {(string | undefined)[]} */
  const ids = [];
  const batch = make((queue) =>
    queue.map(({ args }, i) => {
      const own = [...args]; // the caller may use its array again under another ID
      const script = Object.values(scripts ?? {}).find(({ SHA1 }) => SHA1 === own[1] && /^EVALSHA/.test(String(own[0])));
      if (script) own.splice(0, 2, String(own[0]).replace("SHA", ""), script.SCRIPT);
      noteId(own, ids[i]);
      return { args: own };
    }),
  );
  // A defined script reaches the queue without addCommand.
  for (const name of ["addCommand", ...Object.keys(scripts ?? {})]) {
    const add = batch[name]?.bind(batch);
    batch[name] = (...params) => {
      const result = add?.(...params);
      ids.push(callersId.getStore());
      return result;
    };
  }
  return batch;
}

/**
 * Runs the commands of one call. That has only one error, which must not hide a write that has or may have run.
 * @type {(session: Session, commands: Args[], options: CallOptions | undefined, how?: {passOn?: (args: Args) => unknown, areParts?: boolean}) => Promise<unknown[]>}
 */
async function sendAll(session, commands, options, { passOn, areParts } = {}) {
  refuseBad(session, commands);
  const batch = new Batch();
  const calls = commands.map((args) => session.send(args, options, passOn && (() => passOn(args)), batch));
  const results = await Promise.all(calls.map((call) => call.catch((/** @type {unknown} */ error) => error)));
  const error = results.find((result) => result instanceof Error);
  if (!error) return results;
  const isPartial = areParts && results.some((result) => !(result instanceof Error));
  const doubt = doubtOfCall(batch.requests, isPartial ? error : undefined);
  throw doubt ? Object.assign(doubt, { results }) : error;
}

/** Its reason is thrown through the library's code for a command that the library must route itself. */
const keyless = { reason: new Error("the command has no key") };

/** @param {unknown} reply */
function unlessKeyless(reply) {
  if (reply === keyless) throw keyless.reason;
  return reply;
}

/** @type {(self: Cluster, options?: import("./index.js").Options) => Session} */
function adaptCluster(self, adapterOptions) {
  const session = new Session({ ...replies, cluster: nodesOf(self), isClosed: () => !self.isOpen }, adapterOptions);

  /** @type {Send} */
  const sendCommand = (args, options) => {
    const { parts = [], merge } = refusalOf(session, args) ? {} : (split(args) ?? {});
    return parts.length > 1 ? sendAll(session, parts, options, { areParts: true }).then(merge) : send(session, args, options, () => keyless).then(unlessKeyless);
  };
  /** It stands in for the client of a node. */
  const node = {
    sendCommand,
    /** @type {(command: unknown, parser: Parser, options: CallOptions | undefined, transform?: Transform) => Promise<unknown>} */
    async _executeCommand(_, parser, options, transform) {
      const reply = await sendCommand(parser.redisArgs, options);
      return transform ? transform(reply, parser.preserve, options?.typeMapping) : reply;
    },
    /** @type {(script: {IS_READ_ONLY?: boolean, SCRIPT: string}, parser: Parser, options: CallOptions | undefined, transform?: Transform) => Promise<unknown>} */
    _executeScript: (script, parser, options, transform) =>
      node._executeCommand(script, parser, options, transform).catch((/** @type {Error} */ error) => {
        if (!error.message.startsWith("NOSCRIPT")) throw error;
        const redisArgs = [script.IS_READ_ONLY ? "EVAL_RO" : "EVAL", script.SCRIPT, ...parser.redisArgs.slice(2)];
        return node._executeCommand(script, { redisArgs, keys: parser.keys, preserve: parser.preserve }, options, transform);
      }),
  };
  /** @type {(run: Run, options: CallOptions | undefined, otherwise: () => Promise<unknown>) => Promise<unknown>} */
  const runHere = (run, options, otherwise) =>
    run(node, options).catch((/** @type {unknown} */ error) => {
      if (error !== keyless.reason) throw error;
      return otherwise();
    });

  const [execute, executeWithPolicies] = [self._execute.bind(self), self._executeWithPolicies.bind(self)];
  self._executeWithPolicies = (parser, isReadonly, options, makeRun) =>
    runHere(makeRun(parser), options, () => executeWithPolicies(parser, isReadonly, options, makeRun));
  self._execute = (parser, isReadonly, options, run, ...rest) => {
    /** @type {Run} */
    const runBare = (client, ...params) => run(bareNodes.get(/** @type {{_self: object}} */ (client)._self) ?? client, ...params);
    const byLibrary = () => execute(parser, isReadonly, options, runBare, ...rest);
    return parser.keys.length === 0 ? byLibrary() : runHere(run, options, byLibrary);
  };

  self.multi = self.MULTI = function (routing) {
    const options = this._commandOptions;
    return keepingIds(self._options.scripts, (withIds) => {
      /** @typedef {(firstKey: unknown, isReadonly: unknown, queue: Queue) => Promise<unknown>} Execute */
      /** @type {Execute} */
      const asBlock = (_key, _isReadonly, queue) => runBlock(session, withIds(queue), options);
      /** @type {Execute} */
      const asPipeline = (_key, _isReadonly, queue) => sendAll(session, withIds(queue).map(({ args }) => args), options);
      return new this.Multi(asBlock, asPipeline, routing, options?.typeMapping, self._keyPrefix);
    });
  };

  adaptNodes(self, session, adapterOptions);
  return session;
}

/** @type {WeakMap<object, object>} Each node's client as it was. What the adapter leaves to a cluster has had its turn. */
const bareNodes = new WeakMap();

/** @type {(self: Cluster, session: Session, options?: import("./index.js").Options) => void} A node's client is the library's way to WATCH in a cluster. */
function adaptNodes(self, session, adapterOptions) {
  const nodes = nodesOf(self);
  /** @type {(node: Client | undefined) => void} */
  const adaptNode = (node) => {
    if (!node || adapted.has(node)) return;
    adapted.add(node);
    const bare = { sendCommand: node.sendCommand.bind(node) };
    Object.setPrototypeOf(bare, node);
    bareNodes.set(node, bare);
    takeCalls(node, new Session(session.library, adapterOptions, session));
    adaptOffspring(node, { address: addressOf(node.options), map: (address) => nodes.map(address) }, adapterOptions);
  };
  // A program can also take the clients out of the library's tables.
  const adaptAll = () => [...self.masters, ...self.replicas].forEach(({ client }) => adaptNode(client?._self));
  adaptAll();
  for (const event of ["node-connect", "node-error"]) self.on(event, adaptAll);
  for (const name of /** @type {const} */ (["getNodeClientForKey", "nodeClient"])) {
    const find = self[name].bind(self);
    self[name] = async (/** @type {[unknown]} */ ...args) => {
      const client = await find(...args);
      adaptNode(client._self);
      return client;
    };
  }
}

/** @type {(self: Cluster) => NonNullable<Library["cluster"]>} */
function nodesOf(self) {
  const { nodeAddressMap = {}, defaults, RESP, rootNodes } = self._options;
  /** @type {(address: Address) => Address} */
  const map = (address) => {
    const name = `${address.host}:${String(address.port)}`;
    return (typeof nodeAddressMap === "function" ? nodeAddressMap(name) : nodeAddressMap[name]) ?? { host: address.host, port: address.port };
  };
  return {
    seeds: () => [...rootNodes.map(addressOf), ...self.masters.map(map)],
    map,
    connect: ({ host, port }) =>
      ownLink({ ...defaults, RESP, socket: { ...defaults?.socket, host, port } }, (error) => self.emit("node-error", error, { host, port })),
  };
}

/** @type {(options: {socket?: object, RESP?: unknown, readonly?: boolean}, onError: (error: unknown) => void) => Link} */
function ownLink(options, onError) {
  const own = { socket: { ...options.socket, reconnectStrategy: false }, disableOfflineQueue: false, commandsQueueMaxLength: undefined };
  const connection = /** @type {Connection} */ (createClient(/** @type {object} */ ({ ...options, ...own })).on("error", onError));
  const connecting = connection.connect().catch(() => undefined); // its commands get the error
  const close = () => void (connection.isOpen && connection.destroy());
  return linkOver(connection, () => {
    close();
    void connecting.then(close);
  });
}

/** @type {(session: Session, args: Args, options: CallOptions | undefined, passOn?: () => unknown) => Promise<unknown>} */
function send(session, args, options, passOn) {
  const refusal = refusalOf(session, args);
  return refusal ? Promise.reject(refusal) : session.send(args, options, passOn);
}

/** @type {(session: Session, commands: {args: Args}[], options: CallOptions | undefined) => Promise<unknown>} */
async function runBlock(session, commands, options) {
  refuseBad(session, commands.map(({ args }) => args));
  const request = session.block(commands.map(({ args }) => args), options);
  const replies = await request.promise.catch((/** @type {Error} */ error) => {
    throw (error.message.startsWith("EXECABORT") && request.queueReplies.find((reply) => reply instanceof Error)) || error;
  });
  if (replies === null) throw new WatchError();
  return replies;
}

/** @type {(session: Session, commands: Args[]) => void} */
function refuseBad(session, commands) {
  for (const args of commands) {
    const refusal = refusalOf(session, args);
    if (refusal) throw refusal;
  }
}

/**
 * The library finds a bad argument only as it writes it, and would then send the rest of the round.
 * @type {(session: Session, args: Args) => Error | undefined}
 */
function refusalOf(session, args) {
  if (session.library.isClosed()) return new ClientClosedError();
  const bad = args.findIndex((arg) => typeof arg !== "string" && !Buffer.isBuffer(arg));
  return bad < 0 ? undefined : new TypeError(`"arguments[${String(bad)}]" must be of type "string | Buffer", got ${typeof args[bad]} instead.`);
}

const replies = {
  isReply: (/** @type {Error} */ error) => error instanceof ErrorReply,
  isDeclined: (/** @type {Error} */ error) => error instanceof ClientOfflineError,
  status: (/** @type {string} */ text) => text,
  error: (/** @type {string} */ text) => new SimpleError(text),
  closed: () => new ClientClosedError(),
  aborted: () => new AbortError(),
};

const asBytes = { [RESP_TYPES.BLOB_STRING]: Buffer, [RESP_TYPES.NUMBER]: String };

/**
 * A round waits for the connection here. In the library's queue it would be sent even after its callers had given up.
 * @type {(connection: Connection, drop: Link["drop"]) => Link}
 */
function linkOver(connection, drop) {
  const sendCommand = /** @type {Send} */ (connection.sendCommand.bind(connection));
  let wasSent = false;
  /** @type {{start: () => void, fail: (error: unknown) => void} | undefined} */
  let waiting;
  connection.on("ready", () => waiting?.start());
  connection.on("end", () => waiting?.fail(new ClientClosedError()));
  connection.on(errorMonitor, (error) => connection.isOpen || waiting?.fail(error));
  /** @type {Link["send"]} */
  const sendNow = (commands) => {
    [wasSent, waiting] = [connection.isReady, undefined];
    // When a connection fails, the library drops the rest of a chain. Nothing else may take a command out of it.
    const chainId = Symbol("round");
    return commands.map(([args, options]) =>
      sendCommand(args, { chainId, typeMapping: options?.bytes ? asBytes : options?.typeMapping, timeout: undefined, abortSignal: undefined, asap: false }),
    );
  };
  return {
    send(commands) {
      if (connection.isReady || !connection.isOpen || connection.options.disableOfflineQueue) return sendNow(commands);
      wasSent = false;
      /** @type {Promise<Promise<unknown>[]>} */
      const sent = new Promise((resolve, fail) => (waiting = { start: () => resolve(sendNow(commands)), fail }));
      return commands.map((_, i) => sent.then((replies) => replies[i]));
    },
    wasSent: () => wasSent,
    drop(isSilent) {
      waiting?.fail(new ClientClosedError());
      waiting = undefined;
      drop(isSilent);
    },
  };
}
