// A command or block on its way.

import { AsyncLocalStorage } from "node:async_hooks";
import { lower, slotOf } from "./table.js";

/** @import {Args, Table} from "./table.js" */

/**
 * How the caller wants a reply. An adapter's own requests have bytes.
 * @typedef {{typeMapping?: unknown, abortSignal?: AbortSignal, bytes?: true}} CallOptions
 */

/** @type {AsyncLocalStorage<string | undefined>} */
export const callersId = new AsyncLocalStorage();

/** @type {<Result>(id: string, work: () => Result) => Result} */
export const withRequestId = (id, work) => callersId.run(id, work);

/** @type {WeakMap<object, string>} The ID in whose scope a command was queued. Its batch may be sent from another. */
export const queuedIds = new WeakMap();

/** @type {(command: object, id: string | undefined) => void} */
export function noteId(command, id) {
  if (id !== undefined) queuedIds.set(command, id);
}

export class UnknownError extends Error {
  /**
   * @param {string | undefined} requestId
   * @param {Error} cause
   */
  constructor(requestId, cause) {
    super(`UNKNOWN the write with request ID ${String(requestId)} may have run: ${cause.message}`, { cause });
    this.name = "UnknownError";
    this.requestId = requestId;
  }
}

/** A command or a block, which is sent and repeated as a whole. */
export class Request {
  /** @type {number[]} The first routes the request. Without one, any server will do. */
  slots = [];
  writes = false;
  blocking = false;
  /** A brief read has a reply that is cheap to store under an ID. */
  brief = false;

  /** @type {string | undefined} */
  id;
  hasCallersId = false;
  inDoubt = false;
  /** When to stop repeating it. It is set at the first failure. */
  deadline = Infinity;
  settled = false;
  /** @type {unknown[]} The latest attempt's replies to the commands of a block. */
  queueReplies = [];

  /** @type {(reply: unknown) => void} */
  #resolve = () => undefined;
  /** @type {(error: Error) => void} */
  #reject = () => undefined;
  /** @type {Args[]} Stands before a block's first command if that has no key, and so can't carry the ID. */
  #opener = [];

  /**
   * @param {Args[]} commands
   * @param {CallOptions | undefined} options
   * @param {Args[]} [guards] A block has these: an IFUNCHANGED for each watched key.
   */
  constructor(commands, options, guards) {
    this.commands = commands;
    this.options = options;
    this.guards = guards;
    /** @type {Promise<unknown>} */
    this.promise = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
  }

  /**
   * Takes note of what the commands do.
   * @param {Table} table
   * @param {string | undefined} id The caller's own.
   */
  classify(table, id) {
    for (const [i, command] of this.commands.entries()) {
      const { flags, keys = [], waits = false } = table.lookup(command) ?? {};
      if (!flags || keys[0] === undefined) continue;
      if (i > 0 && this.slots.length === 0) this.#opener = [["EXISTS", keys[0]]];
      for (const key of keys) this.slots.push(slotOf(key));
      this.writes ||= !flags.has("readonly");
      this.blocking = !this.guards && waits;
      this.brief = !this.guards && flags.has("fast") && keys.length === 1;
    }
    const [first = []] = this.commands;
    if (this.slots.length > 0 && lower(first[0]) === "once") {
      [this.id, this.writes, this.commands[0]] = [String(first[1]), true, first.slice(2)];
    } else if (this.writes) {
      this.id = id;
    }
    this.hasCallersId = this.id !== undefined;
    for (const [, key = ""] of this.guards ?? []) this.slots.push(slotOf(key));
  }

  /** @param {Args[]} kept A block takes those that are on its slot. */
  takeGuards(kept) {
    if (!this.guards) return;
    for (const guard of kept.splice(0)) (slotOf(guard[1] ?? "") === this.slots[0] ? this.guards : kept).push(guard);
  }

  /** @returns {Args[]} The commands that go on the wire. */
  attempt() {
    const commands = this.#opener.concat(this.commands);
    if (this.id !== undefined) commands[0] = ["ONCE", this.id, ...(commands[0] ?? [])];
    return this.guards ? [["MULTI"], ...this.guards, ...commands, ["EXEC"]] : commands;
  }

  /** @param {Set<number>} slots */
  shares(slots) {
    return slots.size > 0 && this.slots.some((slot) => slots.has(slot));
  }

  /**
   * Reports whether a later write to its slot has an ID with another's date, and so may have run without it.
   * @param {Request[]} later
   */
  mayBePassedBy(later) {
    const own = new Set(this.slots);
    return later.some((other) => other.hasCallersId && other.shares(own));
  }

  /** @param {Set<number>} slots */
  mark(slots) {
    for (const slot of this.slots) slots.add(slot);
  }

  /** @param {unknown} reply The request's answer, which may be an error. */
  settle(reply) {
    this.settled = true;
    if (reply instanceof Error) this.#reject(reply);
    else this.#resolve(this.#opener.length > 0 && Array.isArray(reply) ? reply.slice(1) : reply);
  }

  /** @param {Error} error It says nothing of earlier attempts. */
  giveUp(error) {
    this.settle(this.inDoubt && this.writes ? new UnknownError(this.id, error) : error);
  }
}
