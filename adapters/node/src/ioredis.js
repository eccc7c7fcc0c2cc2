// The adapter for ioredis. It takes each command once the library has applied its options, such as keyPrefix.

import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { Command, Redis, ReplyError } from "ioredis";
import { callersId, noteId, queuedIds } from "./ids.js";
import { Batch } from "./request.js";
import { Session } from "./session.js";

export { withRequestId } from "./ids.js";
export { UnknownError } from "./verdict.js";

/** @import {Cluster} from "ioredis" */
/** @import {Address, Library, Link} from "./servers.js" */
/** @import {Args} from "./table.js" */

/** @typedef {(command: Command, stream?: object) => unknown} Send */
/** @typedef {Record<"pipeline" | "multi" | "duplicate", (...args: unknown[]) => object> & {sendCommand: Send}} Methods */
/** @typedef {{isCluster: boolean, _queue: Command[], sendCommand: Send}} Pipeline */
/** @typedef {{manuallyClosing: boolean, natMapper(address: Address): Address}} ClusterInternals */
/** @typedef {{setStatus(status: string, detail: unknown): void, prevCondition?: {subscriber: false | {channels(kind: string): string[]}} | null}} RedisInternals */

/** @type {new (text: string) => Error} */
const ErrorReply = ReplyError; // eslint-disable-line @typescript-eslint/no-unsafe-assignment -- ioredis gives it no type

/** @type {WeakSet<object>} */
const adapted = new WeakSet();
/** @type {WeakSet<object>} The clients that take no more calls, and still send their earlier writes. */
const disconnecting = new WeakSet();
/** @type {WeakSet<Command>} The commands that have been left to the library. */
const passedOn = new WeakSet();
/** @type {WeakMap<object, Batch>} A pipeline gives all its commands one stream. */
const batches = new WeakMap();

/** How long a disconnection waits for the writes before it. */
const longestFlush = 2000;
/** The options of a connection that the adapter opens. */
const ownOptions = { retryStrategy: null, enableOfflineQueue: true, enableReadyCheck: false, lazyConnect: false, disconnectTimeout: 0 };

/**
 * @template {Redis | Cluster} Client
 * @param {Client} client
 * @param {import("./index.js").Options} [options]
 * @returns {Client}
 */
export function adapt(client, options) {
  if (adapted.has(client)) return client;
  const library = client.isCluster ? clusterLibrary(/** @type {Cluster} */ (client)) : gatewayLibrary(/** @type {Redis} */ (client));
  const session = new Session(library, options);
  takeOver(client, session, (duplicate) => adapt(/** @type {Client} */ (duplicate), options));
  if (client.isCluster) adaptCluster(/** @type {Cluster} */ (client), session, options);
  return client;
}

/** @type {typeof takeCalls} This is for a client that owns its session. */
function takeOver(client, session, adaptDuplicate) {
  takeCalls(client, session, adaptDuplicate);
  flushBeforeDisconnect(client, session);
  client.on("end", () => session.close());
}

/** @type {(cluster: Cluster, session: Session, options?: import("./index.js").Options) => void} */
function adaptCluster(cluster, session, options) {
  const quit = /** @type {(callback: unknown) => Promise<"OK">} */ (cluster.quit.bind(cluster));
  cluster.quit = (/** @type {unknown} */ callback = undefined) => session.drain().then(() => quit(callback));

  /** @type {(node: Redis) => (duplicate: object) => Redis} A duplicate has its own options and connections, and may be given another server. */
  const adaptDuplicateOf = (node) => (made) => {
    const duplicate = /** @type {Redis} */ (made);
    if (!isDeepStrictEqual(addressOf(duplicate), addressOf(node))) return adapt(duplicate, options);
    takeOver(duplicate, new Session(nodeLibrary(duplicate, cluster), options), adaptDuplicateOf(duplicate));
    return duplicate;
  };
  /** @type {(node: Redis) => Redis} */
  const adaptNode = (node) => {
    if (!adapted.has(node)) takeCalls(node, new Session(session.library, undefined, session), adaptDuplicateOf(node));
    return node;
  };
  const nodes = cluster.nodes.bind(cluster);
  cluster.nodes = (role) => nodes(role).map(adaptNode);
}

/**
 * The library has written a command by the time that the next line disconnects, and the server then runs it.
 * @type {(client: Redis | Cluster, session: Session) => void}
 */
function flushBeforeDisconnect(client, session) {
  const disconnect = client.disconnect.bind(client);
  client.disconnect = (reconnect) => {
    if (!reconnect) session.rounds.endWaits();
    // The library's status says nothing here, since a cluster's writes take the adapter's own connections.
    const flushed = reconnect ? undefined : session.flush();
    if (!flushed) return disconnect(reconnect);
    disconnecting.add(client);
    void Promise.race([flushed, sleep(longestFlush, undefined, { ref: false })]).then(() => {
      disconnecting.delete(client);
      disconnect();
    });
  };
}

/** @type {(client: object) => Methods} */
const methodsOf = (client) => /** @type {Methods} */ (client);

/** @type {(client: Redis | Cluster, session: Session, adaptDuplicate: (duplicate: object) => object) => void} */
function takeCalls(client, session, adaptDuplicate) {
  adapted.add(client);
  const methods = methodsOf(client);
  const sendCommand = methods.sendCommand.bind(client);

  // The adapter batches commands itself. The library's batches would all take the first caller's request ID.
  client.options.enableAutoPipelining = false;

  const isResubscription = watchResubscriptions(client);
  methods.sendCommand = (command, stream) => {
    // The library brings a command here again when it empties its offline queue.
    const isBack = command instanceof SingleAttempt || passedOn.has(command);
    if (isBack || isResubscription() || (client.status === "connect" && !stream && isHandshake(command))) return sendCommand(command);
    if (disconnecting.has(client)) {
      command.reject(session.library.closed());
      return command.promise;
    }
    // A defined script takes its text if it is written to a socket that is new to it. Without that it could fail in a block, or lose its turn.
    if (command.name === "evalsha") command.toWritable({});
    if (stream && !batches.has(stream)) batches.set(stream, new Batch(true));
    const passOn = () => {
      passedOn.add(command);
      sendCommand(command);
      return command.promise;
    };
    const args = [command.name, .../** @type {Args} */ (command.args)];
    noteId(args, queuedIds.get(command));
    session.send(args, undefined, passOn, stream && batches.get(stream)).then(
      (reply) => {
        if (passedOn.has(command)) return;
        command.setReplyContext(replyContextOf(client));
        command.resolve(reply);
      },
      (/** @type {Error} */ error) => passedOn.has(command) || command.reject(error),
    );
    return command.promise;
  };

  for (const name of /** @type {const} */ (["pipeline", "multi"])) {
    const make = methods[name].bind(client);
    methods[name] = (...args) => {
      const pipeline = make(...args);
      if ("isCluster" in pipeline) adaptPipeline(/** @type {Pipeline} */ (pipeline));
      return pipeline;
    };
  }

  const duplicate = methods.duplicate.bind(client);
  methods.duplicate = (...args) => adaptDuplicate(duplicate(...args));
}

/**
 * As it gets ready, the library first restores its subscriptions, ahead of all calls. The result tells whether the next command is for that.
 * @type {(client: Redis | Cluster) => () => boolean}
 */
function watchResubscriptions(client) {
  if (!(client instanceof Redis)) return () => false;
  const internals = /** @type {RedisInternals} */ (/** @type {unknown} */ (client));
  const setStatus = internals.setStatus.bind(client);
  let due = 0;
  internals.setStatus = (status, detail) => {
    const earlier = status === "ready" && client.options.autoResubscribe && internals.prevCondition?.subscriber;
    // Only shard channels take a command each.
    due = earlier ? Math.sign(earlier.channels("subscribe").length) + Math.sign(earlier.channels("psubscribe").length) + earlier.channels("ssubscribe").length : 0;
    setStatus(status, detail);
  };
  return () => due > 0 && due-- > 0;
}

/** @param {Pipeline} pipeline */
function adaptPipeline(pipeline) {
  // A cluster's pipeline would resend commands by itself, and refuse keys of several nodes.
  pipeline.isCluster = false;
  const queue = pipeline.sendCommand.bind(pipeline);
  for (const command of pipeline._queue) noteId(command, callersId.getStore());
  pipeline.sendCommand = (command) => {
    noteId(command, callersId.getStore());
    return queue(command);
  };
}

/** @type {(command: Command) => boolean} */
const isHandshake = (command) => Command.checkFlag("HANDSHAKE_COMMANDS", command.name);

/** @type {(client: Redis | Cluster) => Parameters<Command["setReplyContext"]>[0]} */
function replyContextOf(client) {
  if (client instanceof Redis) return client.condition ?? client.options;
  const { protocol = 3, replyMapping } = client.options.redisOptions ?? {};
  return { protocol, replyMapping };
}

const replies = {
  isReply: (/** @type {Error} */ error) => error.name === "ReplyError",
  isDeclined: (/** @type {Error} */ error) => /enableOfflineQueue|subscriber mode/.test(error.message),
  status: (/** @type {string} */ text) => Buffer.from(text),
  error: (/** @type {string} */ text) => new ErrorReply(text),
  closed: () => new Error("Connection is closed."),
  aborted: () => new Error("The command was aborted"),
};

/** @type {(client: Redis) => Library} */
function gatewayLibrary(client) {
  const duplicate = client.duplicate.bind(client);
  // A reply that is still due would hold up the next round.
  const link = linkOver(client, (socket) => socket === client.stream && client.status === "ready" && client.stream.destroy());
  const another = () => ownLink(duplicate(ownOptions).on("error", () => undefined));
  return { ...replies, gateway: { ...link, another }, isClosed: () => client.status === "end" };
}

/** @type {(client: Redis) => Address} */
const addressOf = ({ options: { host = "localhost", port = 6379 } }) => ({ host, port });

/** @type {(cluster: unknown) => ClusterInternals} */
const internalsOf = (cluster) => /** @type {ClusterInternals} */ (cluster);

/** @type {(client: Redis, cluster: Cluster) => Library} */
function nodeLibrary(client, cluster) {
  const duplicate = client.duplicate.bind(client);
  return {
    ...replies,
    isNode: true,
    isClosed: () => client.status === "end",
    cluster: {
      seeds() {
        if (client.status === "wait") client.connect().catch(() => undefined); // it reports that as an event
        return [addressOf(client)];
      },
      map: (address) => internalsOf(cluster).natMapper(address),
      connect: (address) => ownLink(duplicate({ ...address, ...ownOptions, readOnly: false }).on("error", () => undefined)),
    },
  };
}

/** @type {(client: Cluster) => Library} */
function clusterLibrary(client) {
  const internals = internalsOf(client);
  const nodes = client.nodes.bind(client);
  return {
    ...replies,
    isClosed: () => client.status === "end" || client.status === "disconnecting" && internals.manuallyClosing,
    cluster: {
      seeds() {
        if (client.status === "wait") client.connect().catch(() => undefined); // it reports that as an event
        return nodes().map(addressOf);
      },
      map: (address) => internals.natMapper(address),
      connect(address) {
        // A seed's URL may have brought a password.
        const { username, password } = nodes().find(({ options }) => options.password)?.options ?? {};
        const node = new Redis({ username, password, ...client.options.redisOptions, ...address, ...ownOptions });
        node.on("error", (error) => client.emit("node error", error, `${address.host}:${String(address.port)}`));
        return ownLink(node);
      },
    },
  };
}

/** @type {(connection: Redis) => Link} As with the library's own connections, replies that are due may still come after the end. */
const ownLink = (connection) =>
  linkOver(connection, (_, isSilent) => {
    if (isSilent || connection.status !== "ready") return connection.disconnect();
    const { stream } = connection;
    stream.end().setTimeout(longestFlush, () => stream.destroy());
  });

/** @typedef {{isDropped: boolean, socket?: object}} Round It has a socket once some of it has been written. */

/** @type {(connection: Redis, drop: (socket: object | undefined, isSilent: boolean) => unknown) => Link} */
function linkOver(connection, drop) {
  const sendCommand = methodsOf(connection).sendCommand.bind(connection);
  /** @type {Round} */
  let round = { isDropped: false };
  // Until it is ready, the library lets single commands such as MULTI and EXEC pass those in its queue. It holds back a pipeline's.
  const pipeline = { isPipeline: true, destination: { redis: connection }, write: (/** @type {string | Buffer} */ bytes) => connection.stream.write(bytes) };
  return {
    send(commands) {
      round = { isDropped: false };
      const socket = connection.status === "ready" ? connection.stream : undefined;
      socket?.cork(); // or each command costs a system call
      const replies = commands.map(([args]) => {
        const command = new SingleAttempt(args, round);
        sendCommand(command, pipeline);
        return command.promise;
      });
      socket?.uncork();
      return replies;
    },
    wasSent: () => round.socket !== undefined,
    drop(isSilent) {
      round.isDropped = true;
      drop(round.socket, isSilent);
    },
  };
}

/**
 * After a reconnection ioredis sends what had no reply or was still queued, which may be the end of a round.
 * This command goes only once, and only on the socket that had the start of its round.
 */
class SingleAttempt extends Command {
  #isWritten = false;

  /**
   * @param {Args} args
   * @param {Round} round
   */
  constructor(args, round) {
    // The library transforms the arguments of a name in lower case, and these have been through that.
    super(String(args[0]).toUpperCase(), args.slice(1));
    this.round = round;
  }

  /** @param {object} socket */
  toWritable(socket) {
    if (this.#isWritten || this.round.isDropped || (this.round.socket ?? socket) !== socket) {
      this.reject(replies.closed());
      return "*1\r\n$4\r\nPING\r\n";
    }
    [this.#isWritten, this.round.socket] = [true, socket];
    return super.toWritable(socket);
  }

  /** @param {Buffer | Buffer[]} reply */
  transformReply(reply) {
    return reply;
  }
}
