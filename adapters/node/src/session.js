// Takes a client's calls in their order. It keeps what a connection would: the watched keys and an open block.

import { Catalog } from "./catalog.js";
import { reach } from "./failures.js";
import { callersId, idOfCommand, noteId, queuedIds, underOnce } from "./ids.js";
import { fixed, Request } from "./request.js";
import { Rounds } from "./rounds.js";
import { lower, slotOf } from "./table.js";
import { UnknownError } from "./verdict.js";
import { Walker, walkNames } from "./walk.js";
import { concerns, Watches } from "./watches.js";

/** @import {Batch, CallOptions} from "./request.js" */
/** @import {Library} from "./servers.js" */
/** @import {Args, Table} from "./table.js" */
/** @import {Watch} from "./watches.js" */

/**
 * A call that waits for the server's commands. passOn has the library run a command without a key in its own way.
 * @typedef {{request: Request, id?: string, passOn?: () => unknown, watches?: readonly Watch[]}} Call
 */

/** These are sent before the server's commands are known, as a server may demand. So are subscriptions, which may leave no way to ask. */
const handshake = new Set(["auth", "hello", "ping", "select", "client", "info", "cluster", "quit", "reset"]);

const crossSlot = "CROSSSLOT Keys in request don't hash to the same slot";

export class Session {
  /** @type {Call[]} */
  #calls = [];
  /** @type {Promise<void> | undefined} */
  #admitting;
  /** @type {{commands: Args[], takers: ((reply: unknown) => void)[]} | undefined} */
  #openBlock;

  /**
   * @param {Library} library
   * @param {import("./index.js").Options} [options]
   * @param {Session} [cluster] A node's client that belongs to a cluster's sends through the session of that.
   */
  constructor(library, { timeout = 30_000 } = {}, cluster) {
    this.library = library;
    /** @type {Rounds} */
    this.rounds = cluster?.rounds ?? new Rounds(library, timeout);
    /** @type {Catalog} */
    this.catalog = cluster?.catalog ?? new Catalog(this.rounds);
    /** @type {Watches} */
    this.watches = cluster?.watches ?? new Watches();
    this.sharesRounds = cluster !== undefined;
    this.walker = library.cluster && !cluster && !library.isNode ? new Walker(this.catalog) : undefined;
  }

  /**
   * Runs one command, and returns its reply as the library's connection gives it.
   * @param {Args} args
   * @param {CallOptions | undefined} options
   * @param {(() => unknown) | undefined} passOn
   * @param {Batch} [batch]
   * @returns {Promise<unknown>}
   */
  send(args, options, passOn, batch) {
    const [name, block, id] = [lower(args[0]), this.#openBlock, queuedIds.get(args) ?? callersId.getStore()];
    if (name === "exec" && block) {
      this.#openBlock = undefined;
      const request = this.block(block.commands, options, batch);
      const tell = () => block.takers.forEach((take, i) => take(request.queueReplies[i] ?? this.library.status("QUEUED")));
      return request.promise.finally(tell);
    } else if (name === "discard" && block) {
      for (const take of block.takers) take(this.library.status("QUEUED"));
      this.#openBlock = undefined;
      this.#unwatch();
    } else if (block && batch?.endsBlocks) {
      block.commands.push(args);
      return new Promise((resolve, reject) => {
        block.takers[block.commands.length - 1] = (reply) => (reply instanceof Error ? reject(reply) : resolve(reply));
      });
    } else if (block) {
      const queued = fixed(args);
      noteId(queued, id);
      block.commands.push(queued);
      return Promise.resolve(this.library.status("QUEUED"));
    } else if (name === "watch") {
      return this.#watch(fixed(args.slice(1)), batch);
    } else if (name === "multi") {
      this.#openBlock = { commands: [], takers: [] };
    } else if (name === "unwatch") {
      this.#unwatch();
    } else {
      return this.#enqueue({ request: new Request([args], options, batch), id, passOn });
    }
    return Promise.resolve(this.library.status("OK"));
  }

  /**
   * Runs a MULTI block. Its reply is null if a watched key has changed.
   * @param {Args[]} commands
   * @param {CallOptions | undefined} options
   * @param {Batch} [batch]
   */
  block(commands, options, batch) {
    const request = new Request(commands, options, batch, []);
    const [id = callersId.getStore(), otherId] = new Set(commands.flatMap((args) => queuedIds.get(args) ?? []));
    if (otherId === undefined) void this.#enqueue({ request, id, watches: this.watches.current });
    else request.giveUp(new Error("a block has one request ID, but its commands have several"), "refused");
    return request;
  }

  /** @type {(keys: Args, batch: Batch | undefined) => Promise<unknown>} */
  async #watch(keys, batch) {
    const asked = this.#enqueue({ request: new Request([["WATCHTOKEN", ...keys]], { bytes: true }, batch) });
    const guards = asked.then((tokens) => /** @type {unknown[]} */ (tokens).map((token, i) => ["IFUNCHANGED", keys[i] ?? "", String(token)]));
    this.watches.add({ keys, guards, owner: this });
    // If it fails, so does a block that was sent behind it, but not one that comes once its caller knows.
    await guards.catch((/** @type {Error} */ error) => {
      this.watches.drop((watch) => watch.guards === guards);
      throw error;
    });
    return this.library.status("OK");
  }

  #unwatch() {
    this.watches.drop((watch) => watch.owner === this);
  }

  /** Waits until the calls so far have their answers, as a QUIT does. */
  drain() {
    return this.#enqueue({ request: new Request([["QUIT"]], undefined), passOn: () => undefined });
  }

  /** Returns what to wait for so that the writes so far are sent, or nothing if there are none. */
  flush() {
    if (!this.#admitting && this.rounds.promptWrites().length === 0) return undefined;
    return Promise.resolve(this.#admitting).then(() => Promise.allSettled(this.rounds.promptWrites()));
  }

  close() {
    this.rounds.servers.close();
  }

  /** @param {Call} call */
  #enqueue(call) {
    this.#calls.push(call);
    // A connection that is made in the scope of a caller's ID would hand it on to the program's event handlers.
    this.#admitting ??= callersId.run(undefined, () => this.#admitAll());
    return call.request.promise;
  }

  /** The calls of a pipeline are admitted together, so that none can miss the failure of an earlier one. */
  async #admitAll() {
    await Promise.resolve();
    while (this.#calls.length > 0) {
      const calls = this.#calls.splice(0);
      const first = calls.findIndex(({ request }) => needsTable(request));
      for (const call of calls.splice(0, first < 0 ? calls.length : first)) this.#admit(call);
      if (calls.length === 0) continue;
      try {
        const table = await this.catalog.table(calls.flatMap(({ request }) => request.commands));
        for (const call of calls) this.#classify(call, table);
      } catch (error) {
        // The calls that have come meanwhile follow these, and would each wait as long again.
        calls.push(...this.#calls.splice(0));
        for (const { request } of calls) if (needsTable(request)) request.giveUp(/** @type {Error} */ (error), "refused");
      }
      for (const call of calls) this.#admit(call);
    }
    this.#admitting = undefined;
  }

  /** @type {(call: Call, table: Table) => void} */
  #classify({ request, id, watches = [] }, table) {
    if (!request.guards) return request.classify(table, id, []);
    if (request.commands[0]) request.commands[0] = underOnce(request.commands[0]);
    const [key] = request.commands.flatMap((command) => table.lookup(command)?.keys ?? []);
    const slot = key === undefined ? undefined : slotOf(key);
    const taken = watches.filter((watch) => !watch.hasEnded && concerns(watch, this, slot, (each) => this.rounds.servers.primary(each)));
    const [first = []] = request.commands;
    const repeated = lower(first[0]) === "once" ? String(first[1]) : id && idOfCommand(id, request.number);
    const unused = this.watches.takeUnused(String(key));
    if (taken.length === 0) taken.push(...unused);
    const watched = [...taken];
    if (taken.length === 0 && repeated) taken.push(...this.watches.ofBlockInDoubt(repeated, first));
    request.classify(table, id, taken.flatMap((watch) => watch.keys));
    // A node would redirect some of its commands, and so would the next.
    if (this.library.cluster && new Set(request.slots).size > 1) {
      // Such a block may be another caller's, and the watcher's own must not then run unguarded.
      for (const watch of taken) watch.isKept = true;
      return request.giveUp(this.library.error(crossSlot), "refused");
    }
    if (taken.length === 0) return;
    for (const watch of taken) watch.hasEnded = true;
    request.isReady = false;
    request.promise.catch((/** @type {unknown} */ error) => {
      if (error instanceof UnknownError && error.requestId) this.watches.noteDoubt(error.requestId, first, taken, 2 * this.rounds.retention);
      else if (request.stops === reach.everything || request.follows) this.watches.noteUnused(String(key), watched);
    });
    void Promise.all(taken.map((watch) => watch.guards))
      .then(
        (guards) => Object.assign(request, { guards: guards.flat(), isReady: true }),
        (/** @type {Error} */ error) => request.settled || request.giveUp(error, "refused"),
      )
      .then(() => this.rounds.schedule());
  }

  /** @param {Call} call */
  #admit({ request, passOn }) {
    if (request.settled) return;
    if (!request.guards && request.slots.length === 0) {
      const [{ walker }, name] = [this, nameOf(request)];
      const isWalk = walkNames.has(name);
      if (!request.writes || (isWalk && this.library.cluster)) {
        request.run = isWalk && walker ? () => walker.walk(request.commands[0] ?? [], request.options) : passOn;
      }
      // The client of one node leaves its cluster's other calls alone.
      request.isBarrier = request.run !== undefined && (isWalk || name === "quit") && !this.sharesRounds;
    }
    this.rounds.add(request);
  }
}

/** @type {(request: Request) => string} */
const nameOf = (request) => lower(request.commands[0]?.[0]);

/** @type {(request: Request) => boolean} */
const needsTable = (request) => request.guards !== undefined || !(handshake.has(nameOf(request)) || nameOf(request).endsWith("subscribe"));
