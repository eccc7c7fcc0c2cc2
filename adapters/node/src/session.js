// Takes a client's calls in their order. It keeps what a connection would: the watched keys and an open block.

import { callersId, noteId, queuedIds, Request } from "./request.js";
import { Rounds } from "./rounds.js";
import { lower, Table } from "./table.js";
import { Walker, walkNames } from "./walk.js";

/** @import {CallOptions} from "./request.js" */
/** @import {Library} from "./servers.js" */
/** @import {Args} from "./table.js" */

/**
 * A call that waits for its turn. passOn has the library run a command without a key in its own way.
 * @typedef {{request: Request, id: string | undefined, passOn?: () => unknown, watches?: Promise<Args[]>[], kept?: Args[]}} Call
 */

/** How often a busy client asks again for the commands and the time. */
const tableLife = 60_000;
/** How soon it does so for a name that it lacks, which an upgrade may have brought. */
const unknownNameDelay = 1000;
/** These are sent before the server's commands are known, as a server may demand. */
const handshake = new Set(["auth", "hello", "ping", "select", "client", "info", "cluster", "quit"]);

const crossSlot = "CROSSSLOT Keys in request don't hash to the same slot";

const ignore = () => undefined;

export class Session {
  /** @type {Call[]} */
  #calls = [];
  #isAdmitting = false;
  /** @type {Set<Promise<unknown>>} The calls that have been admitted, and have no answer. */
  #unanswered = new Set();

  /** @type {Table | undefined} */
  #table;
  #learnedAt = -Infinity;
  /** @type {Error | undefined} It fails the calls that were waiting too, which would each wait as long again. */
  #learningFailure;

  /** @type {Promise<Args[]>[]} The guards of each WATCH. They travel in the block, so it can be repeated on any connection. */
  #watches = [];
  /** @type {Args[]} The guards of refused blocks. Each awaits the next block on its own slot. UNWATCH replaces the array. */
  #kept = [];
  /** @type {{commands: Args[], takers: ((reply: unknown) => void)[]} | undefined} */
  #openBlock;

  /**
   * @param {Library} library
   * @param {import("./index.js").Options} [options]
   * @param {Session} [cluster] The session of a node's client sends through its cluster's, and leaves walks to that node.
   */
  constructor(library, { timeout = 30_000 } = {}, cluster) {
    this.library = library;
    /** @type {Rounds} */
    this.rounds = cluster?.rounds ?? new Rounds(library, timeout);
    this.walker = library.cluster && !cluster ? new Walker(this.rounds) : undefined;
  }

  /**
   * Runs one command, and returns its reply as the library's connection gives it.
   * @param {Args} args
   * @param {CallOptions | undefined} options
   * @param {(() => unknown) | undefined} passOn
   * @param {boolean} [isPipelined] Whether an EXEC will come without a wait for this reply.
   * @returns {Promise<unknown>}
   */
  send(args, options, passOn, isPipelined = false) {
    const [name, block] = [lower(args[0]), this.#openBlock];
    if (name === "exec" && block) {
      this.#openBlock = undefined;
      const request = this.block(block.commands, options);
      const tell = () => block.takers.forEach((take, i) => take(request.queueReplies[i] ?? this.library.status("QUEUED")));
      return request.promise.finally(tell);
    } else if (name === "discard" && block) {
      for (const take of block.takers) take(this.library.status("QUEUED"));
      [this.#openBlock, this.#watches, this.#kept] = [undefined, [], []];
    } else if (block) {
      block.commands.push(args);
      if (!isPipelined) {
        noteId(args, callersId.getStore());
        return Promise.resolve(this.library.status("QUEUED"));
      }
      return new Promise((resolve, reject) => {
        block.takers[block.commands.length - 1] = (reply) => (reply instanceof Error ? reject(reply) : resolve(reply));
      });
    } else if (name === "watch") {
      return this.#watch(args.slice(1));
    } else if (name === "multi") {
      this.#openBlock = { commands: [], takers: [] };
    } else if (name === "unwatch") {
      [this.#watches, this.#kept] = [[], []];
    } else {
      return this.#enqueue({ request: new Request([args], options), id: queuedIds.get(args) ?? callersId.getStore(), passOn });
    }
    return Promise.resolve(this.library.status("OK"));
  }

  /**
   * Runs a MULTI block. Its reply is null if a watched key has changed.
   * @param {Args[]} commands
   * @param {CallOptions | undefined} options
   */
  block(commands, options) {
    const request = new Request(commands, options, []);
    const [id = callersId.getStore(), otherId] = new Set(commands.flatMap((args) => queuedIds.get(args) ?? []));
    if (otherId === undefined) void this.#enqueue({ request, id, watches: this.#watches, kept: this.#kept });
    else request.settle(new Error("a block has one request ID, but its commands have several"));
    this.#watches = [];
    return request;
  }

  /** @param {Args} keys */
  async #watch(keys) {
    const asked = this.#enqueue({ request: new Request([["WATCHTOKEN", ...keys]], { bytes: true }), id: undefined });
    const guards = asked.then((tokens) => /** @type {unknown[]} */ (tokens).map((token, i) => ["IFUNCHANGED", keys[i] ?? "", String(token)]));
    this.#watches.push(guards);
    // If it fails, so does a block that was sent behind it, but not one that comes once its caller knows.
    await guards.catch((/** @type {Error} */ error) => {
      this.#watches = this.#watches.filter((each) => each !== guards);
      throw error;
    });
    return this.library.status("OK");
  }

  /** Waits until the calls so far have their answers, as a QUIT does. */
  drain() {
    return this.#enqueue({ request: new Request([["QUIT"]], undefined), id: undefined });
  }

  close() {
    this.rounds.servers.close();
  }

  /** @param {Call} call */
  #enqueue(call) {
    this.#calls.push(call);
    // A connection that is made in the scope of a caller's ID would hand it on to the program's event handlers.
    if (!this.#isAdmitting) void callersId.run(undefined, () => this.#admitAll());
    return call.request.promise;
  }

  async #admitAll() {
    this.#isAdmitting = true;
    while (this.#calls.length > 0) {
      this.#learningFailure = undefined;
      for (const call of this.#calls.splice(0)) {
        try {
          const waiting = this.#admit(call);
          if (waiting) await waiting;
        } catch (error) {
          call.request.settle(error);
        }
      }
    }
    this.#isAdmitting = false;
  }

  /** @type {(call: Call) => Promise<unknown> | undefined} Returns what later calls must wait for. */
  #admit(call) {
    const { request, watches = [], kept = [] } = call;
    const [args = []] = request.commands;
    if (!request.guards && handshake.has(lower(args[0]))) return this.#runKeyless(call, args);

    const [table, age] = [this.#table, performance.now() - this.#learnedAt];
    if (!table || (age > unknownNameDelay && !request.commands.every((command) => table.lookup(command)))) {
      if (this.#learningFailure) throw this.#learningFailure;
      return this.#learn().then(
        () => this.#admit(call),
        (/** @type {Error} */ error) => request.settle((this.#learningFailure = error)),
      );
    }
    if (age > tableLife) this.#learn().catch(ignore);
    if (watches.length > 0) {
      return Promise.all(watches).then((guards) => {
        request.guards = guards.flat();
        return this.#admit({ request, id: call.id, kept });
      });
    }
    request.classify(table, call.id);
    const isWalk = !request.guards && this.walker && walkNames.has(lower(args[0]));
    if (request.slots.length === 0 && (call.passOn || isWalk)) return this.#runKeyless(call, args);
    // A node would redirect some of its commands, and so would the next.
    if (request.guards && this.library.cluster && new Set(request.slots).size > 1) {
      // Such a block may be another caller's, and the watcher's own must not then run unguarded.
      kept.push(...request.guards);
      throw this.library.error(crossSlot);
    }
    request.takeGuards(kept);
    const answer = this.rounds.add(request);
    const forget = () => this.#unanswered.delete(answer);
    this.#unanswered.add(answer);
    answer.then(forget, forget);
    return undefined;
  }

  /**
   * A command without a key waits for the earlier ones if it could tell that it had not. Later ones wait for a walk.
   * @type {(call: Call, args: Args) => Promise<void>}
   */
  async #runKeyless({ request, passOn }, args) {
    const name = lower(args[0]);
    const walker = walkNames.has(name) ? this.walker : undefined;
    if (walker || this.library.gateway || name === "quit") await Promise.allSettled(this.#unanswered);
    request.settle(walker ? walker.walk(args, request.options) : passOn?.());
    if (walkNames.has(name)) await request.promise.catch(ignore);
  }

  async #learn() {
    this.#learnedAt = performance.now(); // so that no other call starts the same
    await this.rounds.servers.fetchRoutes();
    const [commands, time] = await Promise.all([this.rounds.ask("COMMAND"), this.rounds.ask("TALLOW", "TIME").catch(() => 0)]);
    if (Number(time) > 0) this.rounds.setTime(Number(time));
    [this.#table, this.#learnedAt] = [new Table(commands), performance.now()];
  }
}
