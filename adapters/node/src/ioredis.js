// The adapter for ioredis. It takes each command once the library has applied its options, such as keyPrefix.

import { Command, Redis, ReplyError } from "ioredis";
import { callersId, noteId, queuedIds } from "./request.js";
import { Session } from "./session.js";

export { UnknownError, withRequestId } from "./request.js";

/** @import {Cluster} from "ioredis" */
/** @import {Address, Library, Link} from "./servers.js" */
/** @import {Args} from "./table.js" */

/** @typedef {(command: Command, stream?: unknown) => unknown} Send */
/** @typedef {Record<"pipeline" | "multi" | "duplicate", (...args: unknown[]) => object> & {sendCommand: Send}} Methods */
/** @typedef {{isCluster: boolean, _queue: Command[], sendCommand: Send}} Pipeline */
/** @typedef {{manuallyClosing: boolean, natMapper(address: Address): Address}} ClusterInternals */

/** @type {new (text: string) => Error} */
const ErrorReply = ReplyError; // eslint-disable-line @typescript-eslint/no-unsafe-assignment -- ioredis gives it no type

/** @type {WeakSet<object>} */
const adapted = new WeakSet();
/** @type {WeakSet<Command>} The commands that have been left to the library. */
const passedOn = new WeakSet();

/**
 * @template {Redis | Cluster} Client
 * @param {Client} client
 * @param {import("./index.js").Options} [options]
 * @returns {Client}
 */
export function adapt(client, options) {
  if (adapted.has(client)) return client;
  adapted.add(client);
  const methods = /** @type {Methods} */ (/** @type {unknown} */ (client));
  const sendCommand = methods.sendCommand.bind(client);
  const library = client.isCluster ? clusterLibrary(/** @type {Cluster} */ (client)) : gatewayLibrary(/** @type {Redis} */ (client), sendCommand);
  const session = new Session(library, options);

  // The adapter batches commands itself. The library's batches would all take the first caller's request ID.
  client.options.enableAutoPipelining = false;

  methods.sendCommand = (command, stream) => {
    // The library brings a command here again when it empties its offline queue.
    const isBack = command instanceof SingleAttempt || passedOn.has(command);
    if (isBack || (client.status === "connect" && !stream && isHandshake(command))) return sendCommand(command);
    // A defined script chooses between EVAL and EVALSHA as it is written.
    if (command.name === "evalsha") command.toWritable(client);
    const passOn = () => {
      passedOn.add(command);
      sendCommand(command);
      return command.promise;
    };
    const args = [command.name, .../** @type {Args} */ (command.args)];
    noteId(args, queuedIds.get(command));
    session.send(args, undefined, passOn, stream !== undefined).then(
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
  methods.duplicate = (...args) => adapt(/** @type {Client} */ (duplicate(...args)), options);

  if (client.isCluster) {
    const quit = /** @type {(callback: unknown) => Promise<"OK">} */ (client.quit.bind(client));
    client.quit = (/** @type {unknown} */ callback = undefined) => session.drain().then(() => quit(callback));
    client.on("end", () => session.close());
  }
  return client;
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
};

/** @type {(client: Redis, sendCommand: Send) => Library} */
function gatewayLibrary(client, sendCommand) {
  const gateway = linkOver(client, sendCommand, (isSilent) => {
    if (isSilent && client.status === "ready") client.stream.destroy();
  });
  return { ...replies, gateway, isClosed: () => client.status === "end" };
}

/** @type {(client: Cluster) => Library} */
function clusterLibrary(client) {
  const internals = /** @type {ClusterInternals} */ (/** @type {unknown} */ (client));
  return {
    ...replies,
    isClosed: () => client.status === "end" || client.status === "disconnecting" && internals.manuallyClosing,
    cluster: {
      seeds() {
        if (client.status === "wait") client.connect().catch(() => undefined); // it reports that as an event
        return client.nodes().map(({ options: { host = "localhost", port = 6379 } }) => ({ host, port }));
      },
      map: (address) => internals.natMapper(address),
      connect(address) {
        // A seed's URL may have brought a password.
        const { username, password } = client.nodes().find(({ options }) => options.password)?.options ?? {};
        const own = { retryStrategy: null, enableOfflineQueue: true, enableReadyCheck: false, lazyConnect: false, disconnectTimeout: 0 };
        const node = new Redis({ username, password, ...client.options.redisOptions, ...address, ...own });
        node.on("error", (error) => client.emit("node error", error, `${address.host}:${String(address.port)}`));
        return linkOver(node, (command) => node.sendCommand(command), () => node.disconnect());
      },
    },
  };
}

/** @type {(connection: Redis, sendCommand: Send, drop: Link["drop"]) => Link} */
function linkOver(connection, sendCommand, drop) {
  let round = { isDropped: false };
  return {
    send(commands) {
      round = { isDropped: false };
      const socket = connection.status === "ready" ? connection.stream : undefined;
      socket?.cork(); // or each command costs a system call
      const replies = commands.map(([args]) => {
        const command = new SingleAttempt(args, round);
        sendCommand(command);
        return command.promise;
      });
      socket?.uncork();
      return replies;
    },
    drop(isSilent) {
      round.isDropped = true;
      drop(isSilent);
    },
  };
}

/** After a reconnection ioredis resends what had no reply, which may be the end of a round. This command goes only once. */
class SingleAttempt extends Command {
  #isWritten = false;

  /**
   * @param {Args} args
   * @param {{isDropped: boolean}} round
   */
  constructor(args, round) {
    // The library transforms the arguments of a name in lower case, and these have been through that.
    super(String(args[0]).toUpperCase(), args.slice(1));
    this.round = round;
  }

  /** @param {object} socket */
  toWritable(socket) {
    if (this.#isWritten || this.round.isDropped) {
      this.reject(new Error("Connection is closed."));
      return "*1\r\n$4\r\nPING\r\n";
    }
    this.#isWritten = true;
    return super.toWritable(socket);
  }

  /** @param {Buffer | Buffer[]} reply */
  transformReply(reply) {
    return reply;
  }
}
