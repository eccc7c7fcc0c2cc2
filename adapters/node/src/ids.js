// Request IDs. Those of one call share a stem, and end with their command's number in the call.
// So the stem with everyNumber names them all, and a whole pipeline can be repeated under that.

import { AsyncLocalStorage } from "node:async_hooks";
import { createHash, randomBytes } from "node:crypto";

import { lower } from "./table.js";

/** @import {Request} from "./request.js" */
/** @import {Args} from "./table.js" */

/** @typedef {{date?: string, name?: string}} Stem It is drawn when an ID is first needed, and again once it has lost its name. */

const everyNumber = ".*";

/** @type {AsyncLocalStorage<string | undefined>} */
export const callersId = new AsyncLocalStorage();

/** @type {<Result>(id: string, work: () => Result) => Result} */
export function withRequestId(id, work) {
  // A fresh ID in place of a missing one would let the event count twice.
  if (typeof id !== "string") throw new TypeError(`a request ID must be a string, not ${String(id)}`);
  return callersId.run(id, work);
}

const longestKeptName = 100;

/**
 * Writes the ONCEKEY that begins a block under ONCE, as the server does.
 * Any other command stays as it is, and so does one that the server is to refuse.
 * @type {(first: Args) => Args}
 */
export function underOnce(first) {
  const [command, , text = "", option, seconds] = first;
  if (lower(command) !== "oncekey") return first;
  if (first.length === 3) return ["ONCE", text, ...first.slice(0, 2)];
  if (first.length !== 5 || lower(option) !== "keep") return first;
  const bytes = Buffer.from(text);
  const isLong = bytes.length > longestKeptName;
  const name = isLong ? createHash("sha256").update(bytes).digest("hex") : String(bytes);
  const isText = isLong || bytes.equals(Buffer.from(name)); // as an adapter's ID must be
  return isText ? ["ONCE", `keep-${String(seconds)}-${name}`, ...first.slice(0, 2)] : first;
}

/** @type {WeakMap<object, string>} The ID in whose scope a command was queued. Its batch may be sent from another. */
export const queuedIds = new WeakMap();

/** @type {(command: object, id: string | undefined) => void} */
export function noteId(command, id) {
  if (id !== undefined) queuedIds.set(command, id);
}

// These take the ID of a command and that of a call apart. The first may end with the length of a wait's round.
// The second then lists the number and ending of each such command.
const commandId = /^(\d+-~\d+~.*)\.(\d+)(w\d+)?$/;
const callId = /^(\d+-~\d+~.*)\.\*((?:,\d+w\d+)*)$/;

/** @type {(id: string, number: number) => string} Returns what a caller's ID means for one command of its call. */
export function idOfCommand(id, number) {
  const [, stem, waits = ""] = callId.exec(id) ?? [];
  return stem === undefined ? id : `${stem}.${waits.split(",").find((wait) => wait.startsWith(`${String(number)}w`)) ?? String(number)}`;
}

/**
 * Returns the ID under which a repeat of the call gives these writes their IDs again, if there is one.
 * A caller's ID can't serve unless all the call's writes have one, since the others would come to share it.
 * @type {(effects: Request[], call: Request[]) => string | undefined}
 */
export function idOfCall(effects, call) {
  if (effects.some((each) => each.hasCallersId) && call.some((each) => each.writes && each.slots.length > 0 && !each.hasCallersId)) return undefined;
  /** @type {[Set<string | undefined>, string[]]} */
  const [ids, waits] = [new Set(), []];
  for (const { id, number } of effects) {
    const [, stem = "", own, ending] = commandId.exec(id ?? "") ?? [];
    ids.add(own === String(number) ? stem + everyNumber : id);
    if (own === String(number) && ending) waits.push(own + ending);
  }
  const [only] = ids;
  return ids.size === 1 && only !== undefined ? [only, ...waits].join(",") : undefined;
}

export class Ids {
  #name = randomBytes(10).toString("hex");
  #count = 0;
  /** The cluster's time less the monotonic clock. */
  #offset = Date.now() - performance.now();
  /** @type {Map<number | undefined, string>} By slot. */
  eras = new Map();

  /** @param {number} unixMilliseconds */
  setTime(unixMilliseconds) {
    this.#offset = unixMilliseconds - performance.now();
  }

  /** @type {(stem: Stem, slot: number | undefined, number: number) => string} */
  make(stem, slot, number) {
    if (stem.name === undefined) {
      stem.date = String(Math.floor(performance.now() + this.#offset));
      stem.name = this.#name + (this.#count++).toString(32);
    }
    return `${String(stem.date)}-~${this.eras.get(slot) ?? "0"}~${stem.name}.${String(number)}`;
  }
}
