// Request IDs. Those of one call share a stem, and end with their command's number in the call.
// So the stem with everyNumber names them all, and a whole pipeline can be repeated under that.

import { AsyncLocalStorage } from "node:async_hooks";
import { randomBytes } from "node:crypto";

/** @typedef {{date?: string, name?: string}} Stem It is drawn when an ID is first needed, and again once it has lost its name. */

const everyNumber = ".*";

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

/** @type {(id: string, ending: string, replacement: string) => string} */
const replaceEnding = (id, ending, replacement) => (/^\d+-~\d+~/.test(id) && id.endsWith(ending) ? id.slice(0, -ending.length) + replacement : id);

/** @type {(id: string, number: number) => string} Returns what a caller's ID means for one command of its call. */
export const idOfCommand = (id, number) => replaceEnding(id, everyNumber, `.${String(number)}`);

/** @type {(id: string, number: number) => string} Returns the ID under which a call gives one of its commands this one. */
export const idOfCall = (id, number) => replaceEnding(id, `.${String(number)}`, everyNumber);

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
