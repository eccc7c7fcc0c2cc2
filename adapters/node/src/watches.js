// What a connection would keep for WATCH. The guards travel in the block, so it can be repeated on any connection.

import { slotOf } from "./table.js";

/** @import {Args} from "./table.js" */

/**
 * One WATCH. It is kept if a block on another slot was refused for it, and then awaits the next block on its own.
 * @typedef {{keys: Args, guards: Promise<Args[]>, owner: object, isKept?: boolean, hasEnded?: boolean}} Watch
 */

/** @type {(id: string, firstCommand: Args) => string} One ID may serve blocks on several keys. */
const blockName = (id, firstCommand) => `${id} ${String(firstCommand[1])}`;

/** The watches of a client, and of its nodes' clients, which are their owners. */
export class Watches {
  /** @type {readonly Watch[]} The array is replaced and never changed, so a block can hold those that came before it. */
  current = [];

  /** @type {Map<string, Watch[]>} */
  #inDoubt = new Map();

  /** @type {Map<string, Watch[]>} By the first key of their block. */
  #unused = new Map();

  /**
   * Keeps the watches of a block in doubt for as long as its ID may be accepted. Its caller repeats it without the WATCH.
   * @type {(id: string, firstCommand: Args, watches: Watch[], milliseconds: number) => void}
   */
  noteDoubt(id, firstCommand, watches, milliseconds) {
    const name = blockName(id, firstCommand);
    this.#inDoubt.set(name, watches);
    setTimeout(() => this.#inDoubt.delete(name), Math.min(milliseconds, 2 ** 31 - 1)).unref();
  }

  /** @type {(id: string, firstCommand: Args) => Watch[]} */
  ofBlockInDoubt(id, firstCommand) {
    return this.#inDoubt.get(blockName(id, firstCommand)) ?? [];
  }

  /** @param {Watch} watch */
  add(watch) {
    this.current = [...this.current.filter((each) => !each.hasEnded), watch];
  }

  /**
   * Keeps the watches of a block that a fault has kept from running. Its caller may send it again, without the WATCH.
   * @type {(firstKey: string, watches: Watch[]) => void}
   */
  noteUnused(firstKey, watches) {
    this.#unused.set(firstKey, watches);
    for (const { guards } of watches) guards.catch(() => this.#unused.delete(firstKey));
  }

  /** @type {(firstKey: string) => Watch[]} */
  takeUnused(firstKey) {
    const watches = this.#unused.get(firstKey) ?? [];
    this.#unused.delete(firstKey);
    return watches;
  }

  /** @param {(watch: Watch) => boolean} matches */
  drop(matches) {
    this.current = this.current.filter((each) => !each.hasEnded && !matches(each));
    for (const [firstKey, watches] of this.#unused) if (watches.some(matches)) this.#unused.delete(firstKey);
  }
}

/**
 * Reports whether a block must respect a watch. The library gives a cluster's client and a node's one connection to that node.
 * @type {(watch: Watch, owner: object, slot: number | undefined, serverOf: (slot: number) => string) => boolean}
 */
export function concerns(watch, owner, slot, serverOf) {
  const own = slotOf(watch.keys[0] ?? "");
  if (watch.isKept) return own === slot;
  return watch.owner === owner || (slot !== undefined && serverOf(own) === serverOf(slot));
}
